package io.minitable.vector.derive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Bytes;
import io.minitable.vector.block.BytesColumn;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * A {@code split_part} of a column by constants, cut in UTF-8 bytes. It is how unique texts such as addresses are mostly
 * taken apart, and its results mostly repeat, so that a function of them is then computed once for each.
 */
final class SplitPart {
    private static final long ONES = 0x0101_0101_0101_0101L;

    final Call call;
    private final byte[] delimiter;
    private final int position;

    /** Is given the part of a row's text. */
    interface Parts {
        void add(int position, byte[] source, int offset, int length);
    }

    private SplitPart(Call call, byte[] delimiter, int position) {
        this.call = call;
        this.delimiter = delimiter;
        this.position = position;
    }

    /** The one call through which an expression uses its variables, if there is such. It may be the whole. */
    static Optional<SplitPart> in(Scalar expression) {
        Set<Scalar> uses = new HashSet<>();
        addUses(expression, uses);
        return uses.size() == 1
                        && uses.iterator().next() instanceof Call call
                        && call.arguments().get(1) instanceof Constant(String delimiter, var _)
                        && !delimiter.isEmpty()
                        && call.arguments().get(2) instanceof Constant(Integer position, var _)
                        && position > 0
                ? Optional.of(new SplitPart(call, delimiter.getBytes(UTF_8), position))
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

    /** An expression with the call's text in the call's place. */
    Scalar without(Scalar expression) {
        return expression.equals(call) ? call.arguments().getFirst() : expression.map(this::without);
    }

    /** Cuts the texts of those rows that are not NULL. */
    void cut(BytesColumn texts, int[] rows, Parts parts) {
        BytesColumn.Reader cells = texts.reader();
        for (int i = 0; i < rows.length; i++) {
            if (!texts.nulls().get(rows[i])) {
                cells.seek(rows[i]);
                byte[] text = cells.bytes();
                int end = cells.offset() + cells.length();
                int start = cells.offset();
                for (int part = 1; part < position && start < end; part++) {
                    start = Math.min(end, next(text, start, end) + delimiter.length);
                }
                parts.add(i, text, start, next(text, start, end) - start);
            }
        }
    }

    /** Where the next delimiter starts, or else the end. */
    private int next(byte[] text, int from, int end) {
        for (int at = indexOf(delimiter[0], text, from, end);
                at <= end - delimiter.length;
                at = indexOf(delimiter[0], text, at + 1, end)) {
            if (delimiter.length == 1
                    || Arrays.equals(text, at, at + delimiter.length, delimiter, 0, delimiter.length)) {
                return at;
            }
        }
        return end;
    }

    /** The first place of a byte, or one that is not before the end. It tests eight at a time. */
    private static int indexOf(byte sought, byte[] text, int from, int end) {
        int at = from;
        for (; at < end && at + Long.BYTES <= text.length; at += Long.BYTES) {
            long differences = Bytes.longAt(text, at) ^ ((sought & 0xFF) * ONES);
            long zeros = (differences - ONES) & ~differences & (ONES << 7);
            if (zeros != 0) {
                return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
            }
        }
        while (at < end && text[at] != sought) {
            at++;
        }
        return at;
    }
}
