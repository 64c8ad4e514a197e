package io.minitable.vector.derive;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.text.Declined;
import io.minitable.sql.text.PatternTest;
import io.minitable.sql.text.Term;
import io.minitable.sql.text.Terms;
import io.minitable.sql.text.TextMatcher;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.Form;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.Nulls;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.block.SymbolStrings;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes an expression in this process, from the bytes of its input columns. One thread uses it. */
final class InPlace {
    /** A declined row costs about as much here as it then does in the engine, so past these and a quarter of all, the rest go there too. */
    private static final int FREE_DECLINES = 64;

    private final Derivation derivation;
    private final List<BlockColumn> columns;
    private final int[] rows;
    private int row;

    /** The columns are the derivation's variables. */
    InPlace(Derivation derivation, List<BlockColumn> columns, int[] rows) {
        this.derivation = derivation;
        this.columns = columns;
        this.rows = rows;
    }

    static boolean computes(Scalar expression) {
        return Terms.compile(
                        expression,
                        (part, terms) -> isInput(part) ? terms.strict(_ -> false) : ElementLists.term(part, terms))
                != null;
    }

    private static boolean isInput(Scalar part) {
        return part instanceof Variable && (Terms.isHeldAsText(part.type()) || Terms.isWhole(part.type()));
    }

    /** Gives each row its outcome, except those whose positions it returns. The checkpoint is run before each row. */
    int[] run(Outcomes outcomes, Runnable checkpoint) {
        Term term = requireNonNull(Terms.compile(derivation.expression, this::leaf));
        boolean givesText = derivation.result.form() == Form.BYTES;
        var declined = new BitSet();
        for (int i = 0, declines = 0; i < rows.length; i++) {
            checkpoint.run();
            row = rows[i];
            try {
                if (!term.evaluate()) {
                    outcomes.nulls.set(i);
                } else if (givesText) {
                    outcomes.setString(i, term.bytes, term.start, term.length());
                } else {
                    outcomes.words[i] = term.number;
                }
            } catch (Declined rare) {
                if (++declines > FREE_DECLINES + i / 4) {
                    declined.set(i, rows.length);
                    break;
                }
                declined.set(i);
            }
        }
        return declined.stream().toArray();
    }

    private @Nullable Term leaf(Scalar part, Terms terms) {
        PatternTest test = SymbolSearch.suits(rows) ? PatternTest.of(part) : null;
        if (test != null
                && isInput(test.text())
                && columnOf(test.text()) instanceof PlainColumn plain
                && plain.stored() instanceof SymbolStrings symbols) {
            return new Search(test.matcher(), plain, symbols);
        } else if (!isInput(part)) {
            return ElementLists.term(part, terms);
        }
        BlockColumn column = columnOf(part);
        return column instanceof BytesColumn texts ? new Texts(texts) : new Integers((IntegerColumn) column);
    }

    private BlockColumn columnOf(Scalar variable) {
        return columns.get(derivation.variables.indexOf(variable));
    }

    /** A column at the current row. It keeps a word of the NULLs, since reading a stored one means checking it. */
    private abstract class Input extends Term {
        private final Nulls nulls;
        private int wordIndex = -1;
        private long word;

        Input(BlockColumn column) {
            this.nulls = column.nulls();
        }

        final boolean isPresent() {
            if (row >>> 6 != wordIndex) {
                wordIndex = row >>> 6;
                word = nulls.word(wordIndex);
            }
            return (word & (1L << row)) == 0;
        }
    }

    private final class Texts extends Input {
        private final BytesColumn.Reader cells;

        Texts(BytesColumn column) {
            super(column);
            this.cells = column.reader();
        }

        @Override
        public boolean evaluate() {
            if (!isPresent()) {
                return false;
            }
            cells.seek(row);
            return set(cells.bytes(), cells.offset(), cells.offset() + cells.length());
        }
    }

    /** A pattern's test of a column that is not decoded for it. */
    private final class Search extends Input {
        private final TextMatcher matcher;
        private final SymbolSearch search;
        private final Texts texts;

        Search(TextMatcher matcher, PlainColumn column, SymbolStrings symbols) {
            super(column);
            this.matcher = matcher;
            this.search = new SymbolSearch(matcher.automaton(), symbols);
            this.texts = new Texts(column);
        }

        @Override
        public boolean evaluate() {
            if (!isPresent()) {
                return false;
            }
            SymbolSearch.Verdict verdict = search.verdictOf(row);
            return verdict == SymbolSearch.Verdict.UNKNOWN
                    ? texts.evaluate() && set(matcher.matches(texts.bytes, texts.start, texts.end))
                    : set(verdict == SymbolSearch.Verdict.MATCHES);
        }
    }

    private final class Integers extends Input {
        private final IntegerColumn column;

        Integers(IntegerColumn column) {
            super(column);
            this.column = column;
        }

        @Override
        public boolean evaluate() {
            return isPresent() && set(column.get(row));
        }
    }
}
