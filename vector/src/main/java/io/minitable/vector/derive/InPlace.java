package io.minitable.vector.derive;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.pattern.ByteAutomaton;
import io.minitable.sql.text.PatternTest;
import io.minitable.sql.text.Term;
import io.minitable.sql.text.Terms;
import io.minitable.sql.text.TextMatcher;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Form;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.Nulls;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.block.SymbolStrings;
import io.minitable.vector.heap.Heap;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes an expression in this process, from the bytes of its input columns. One thread uses it. */
final class InPlace {
    /** A declined row costs about as much here as it then does in the engine, so past these and a quarter of all, the rest go there too. */
    private static final int FREE_DECLINES = 64;

    private static final int MIN_SEARCHED_ROWS = 64;

    private final Derivation derivation;
    private final List<BlockColumn> columns;
    private final int[] rows;

    /** The current row, and its place among those. */
    private int row;

    private int position;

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
        RepeatedParts parts = outcomes.keepsPlain() ? null : repeatedParts();
        int declines = 0;
        for (position = 0; position < rows.length && declines <= FREE_DECLINES + position / 4; position++) {
            checkpoint.run();
            row = rows[position];
            int earlier = parts == null ? RepeatedParts.NONE : parts.positionLike(row);
            if (earlier != RepeatedParts.NONE) {
                outcomes.copy(earlier, position);
            } else if (!compute(term, givesText, outcomes)) {
                declined.set(position);
                declines++;
            } else if (parts != null) {
                parts.note(position);
            }
        }
        outcomes.codePending();
        declined.set(position, rows.length);
        return declined.stream().toArray();
    }

    /** Returns false if the current row is declined. */
    private boolean compute(Term term, boolean givesText, Outcomes outcomes) {
        try {
            if (!term.evaluate()) {
                outcomes.setNull(position);
            } else if (givesText) {
                outcomes.setString(position, term.bytes, term.start, term.length());
            } else {
                outcomes.words[position] = term.number;
            }
            return true;
        } catch (Declined rare) {
            return false;
        }
    }

    private @Nullable RepeatedParts repeatedParts() {
        ByteAutomaton finder = derivation.partFinder;
        SymbolStrings symbols = finder == null ? null : symbolsOf(derivation.variables.getFirst());
        return finder == null || symbols == null
                ? null
                : new RepeatedParts(finder, symbols, columns.getFirst().nulls(), rows);
    }

    private @Nullable Term leaf(Scalar part, Terms terms) {
        if (isInput(part)) {
            BlockColumn column = columnOf(part);
            return switch (column) {
                case CodedColumn coded -> new Entries(coded);
                case BytesColumn texts -> new Texts(texts);
                default -> new Integers((IntegerColumn) column, column.nulls());
            };
        }
        PatternTest test = PatternTest.of(part);
        Scalar text = test != null ? test.text() : Terms.measuredBy(part);
        SymbolStrings symbols = text == null ? null : symbolsOf(text);
        if (text == null || symbols == null) {
            return ElementLists.term(part, terms);
        }
        var column = (BytesColumn) columnOf(text);
        return test != null
                ? new Search(test.matcher(), column, symbols)
                : new Integers(symbols.characterCounts(), column.nulls());
    }

    private BlockColumn columnOf(Scalar variable) {
        return columns.get(derivation.variables.indexOf(variable));
    }

    /** Null unless it is a column of symbols, and enough rows are wanted to pay for working on those. */
    private @Nullable SymbolStrings symbolsOf(Scalar text) {
        return rows.length >= MIN_SEARCHED_ROWS
                        && isInput(text)
                        && columnOf(text) instanceof PlainColumn plain
                        && plain.stored() instanceof SymbolStrings symbols
                ? symbols
                : null;
    }

    private final class Texts extends Term {
        private final RowNulls nulls;
        private final BytesColumn.Reader cells;

        Texts(BytesColumn column) {
            this.nulls = new RowNulls(column.nulls());
            this.cells = column.reader();
        }

        @Override
        public boolean evaluate() {
            if (nulls.has(row)) {
                return false;
            }
            cells.seek(row);
            return set(cells.bytes(), cells.offset(), cells.offset() + cells.length());
        }
    }

    /** A pattern's test of a column that is not decoded for it. */
    private final class Search extends Term {
        private final TextMatcher matcher;
        private final SymbolSearch search;
        private final Texts texts;

        Search(TextMatcher matcher, BytesColumn column, SymbolStrings symbols) {
            this.matcher = matcher;
            this.search = new SymbolSearch(matcher.automaton(), symbols, rows);
            this.texts = new Texts(column);
        }

        @Override
        public boolean evaluate() {
            if (texts.nulls.has(row)) {
                return false;
            }
            int finding = search.search(row);
            return finding == SymbolSearch.UNKNOWN
                    ? texts.evaluate() && set(matcher.matches(texts.bytes, texts.start, texts.end))
                    : set(finding / SymbolSearch.FOUND);
        }
    }

    /** It reads the next rows' numbers together. */
    private final class Integers extends Term {
        private final RowNulls nulls;
        private final IntegerColumn column;
        private final long[] batch = Heap.longs(Math.min(rows.length, Words.BATCH));
        private int batchStart;
        private int batchEnd;

        Integers(IntegerColumn column, Nulls nulls) {
            this.nulls = new RowNulls(nulls);
            this.column = column;
        }

        @Override
        public boolean evaluate() {
            if (position >= batchEnd) {
                batchStart = position;
                batchEnd = Math.min(rows.length, position + batch.length);
                column.gather(rows, batchStart, batchEnd - batchStart, batch);
            }
            return !nulls.has(row) && set(batch[position - batchStart]);
        }
    }

    /** Each entry of a large dictionary is two misses of the cache, so those of the next rows are fetched together. */
    private final class Entries extends Term {
        private static final int FETCHED = 128;

        /** Terms read a text by whole words. */
        private static final int SPARE_BYTES = 3 * Long.BYTES;

        private final Integers codes;
        private final Dictionary dictionary;
        private final long[] fetched = Heap.longs(Math.min(rows.length, FETCHED));
        private int fetchedEnd;
        private byte[] entry = {};

        Entries(CodedColumn column) {
            this.codes = new Integers(column.codes(), column.nulls());
            this.dictionary = column.dictionary();
        }

        @Override
        public boolean evaluate() {
            if (!codes.evaluate()) {
                return false;
            }
            if (position >= fetchedEnd) {
                fetchedEnd = Math.min(codes.batchEnd, position + fetched.length);
                System.arraycopy(codes.batch, position - codes.batchStart, fetched, 0, fetchedEnd - position);
                dictionary.prefetch(fetched, fetchedEnd - position);
            }
            int length = dictionary.length((int) codes.number);
            entry = length + SPARE_BYTES <= entry.length ? entry : Heap.bytes(length + length / 2 + SPARE_BYTES);
            dictionary.copy((int) codes.number, entry, 0);
            return set(entry, 0, length);
        }
    }
}
