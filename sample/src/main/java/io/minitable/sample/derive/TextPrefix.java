package io.minitable.sample.derive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.sample.block.Bitmaps;
import io.minitable.sample.block.BytesColumn;
import io.minitable.sample.block.CodedColumn;
import io.minitable.sample.block.Dictionary;
import io.minitable.sample.block.IntegerColumn;
import io.minitable.sample.block.Memory;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * What a {@link Grain} is to a time: the start of a text, after which nothing matters to an expression. One that uses its
 * text only as {@code split_part(url, '/', 2)} needs it up to the second slash. Unique texts often have few such starts,
 * and only those go to the engine.
 */
final class TextPrefix {
    /** Fewer rows than this do not show whether values repeat. */
    static final int MIN_ROWS_TO_JUDGE = 4096;

    private final byte[] delimiter;
    private final int occurrences;
    private volatile boolean repeats = true;

    /** A column of the distinct prefixes, which ends with a NULL, and each position's row in it. */
    @SuppressWarnings("ArrayRecordComponent")
    record Distinct(CodedColumn prefixes, int[] rows) {}

    private TextPrefix(byte[] delimiter, int occurrences) {
        this.delimiter = delimiter;
        this.occurrences = occurrences;
    }

    static Optional<TextPrefix> of(Scalar expression) {
        Set<Scalar> uses = new HashSet<>();
        addUses(expression, uses);
        return uses.size() == 1
                        && uses.iterator().next() instanceof Call(var _, List<Scalar> arguments, var _)
                        && arguments.get(1) instanceof Constant(String delimiter, var _)
                        && !delimiter.isEmpty()
                        && arguments.get(2) instanceof Constant(Integer part, var _)
                        && part > 0
                ? Optional.of(new TextPrefix(delimiter.getBytes(UTF_8), part))
                : Optional.empty();
    }

    /** Adds each variable, or the {@code split_part} of it. */
    private static void addUses(Scalar part, Set<Scalar> uses) {
        if (part instanceof Variable
                || (part instanceof Call call
                        && call.name().equals("split_part")
                        && LikePattern.isColumn(call.arguments().getFirst()))) {
            uses.add(part);
        } else {
            part.children().forEach(child -> addUses(child, uses));
        }
    }

    /** False once most rows of a block have had a prefix of their own. */
    boolean repeats() {
        return repeats;
    }

    Distinct distinct(BytesColumn texts, int[] rows) {
        var prefixes = new Dictionary(Memory.HEAP);
        BytesColumn.Reader cells = texts.reader();
        int[] codes = new int[rows.length];
        for (int i = 0; i < rows.length; i++) {
            if (texts.nulls().get(rows[i])) {
                codes[i] = -1;
            } else {
                cells.seek(rows[i]);
                codes[i] = prefixes.add(
                        cells.bytes(), cells.offset(), lengthIn(cells.bytes(), cells.offset(), cells.length()));
            }
        }
        if (rows.length >= MIN_ROWS_TO_JUDGE && 2 * prefixes.size() > rows.length) {
            repeats = false;
        }
        int nullRow = prefixes.size();
        Arrays.setAll(codes, i -> codes[i] < 0 ? nullRow : codes[i]);
        long[] nulls = Bitmaps.none(nullRow + 1);
        Bitmaps.set(nulls, nullRow);
        var all = IntegerColumn.of(LongStream.rangeClosed(0, nullRow).toArray(), nulls, nullRow + 1);
        return new Distinct(new CodedColumn(all, prefixes), codes);
    }

    private int lengthIn(byte[] text, int offset, int length) {
        int left = occurrences;
        for (int at = offset; at + delimiter.length <= offset + length; ) {
            if (text[at] == delimiter[0]
                    && Arrays.equals(text, at, at + delimiter.length, delimiter, 0, delimiter.length)) {
                at += delimiter.length;
                if (--left == 0) {
                    return at - offset;
                }
            } else {
                at++;
            }
        }
        return length;
    }
}
