package io.minitable.vector.relational;

import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.scan.Tally;
import java.util.Arrays;
import java.util.Optional;

/**
 * Counts, and sums and extremes of exact numbers that fit 64 bits, in one word a group. Merging a group's four hash parts is most of a
 * check's work, and a {@link Tally}, which can also give rows back, takes up to ten words a group to set up.
 */
final class NarrowTotals {
    private NarrowTotals() {}

    /** The total of each group, given a value for each member. Empty if it takes a {@link Tally}. */
    static Optional<Column> of(Tally.Kind kind, GroupNumbers.Members members, Column values, SqlType type) {
        if (kind != Tally.Kind.COUNT && (Encoding.of(values.type()) == Encoding.FLOAT || values.highs() != null)) {
            return Optional.empty();
        }
        long[] totals = Heap.longs(members.groupCount());
        Arrays.fill(totals, kind == Tally.Kind.MIN ? Long.MAX_VALUE : kind == Tally.Kind.MAX ? Long.MIN_VALUE : 0);
        boolean[] hasValue = Heap.booleans(totals.length);
        try {
            fold(kind, members.places(), values, totals, hasValue);
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
        long[] nulls = null;
        for (int group = 0; kind != Tally.Kind.COUNT && group < totals.length; group++) {
            if (!hasValue[group]) {
                nulls = nulls == null ? Bitmaps.none(totals.length) : nulls;
                Bitmaps.set(nulls, group);
                totals[group] = 0;
            }
        }
        return Optional.of(Column.ofNumbers(type, totals.length, totals, nulls));
    }

    private static void fold(Tally.Kind kind, int[] groups, Column values, long[] totals, boolean[] hasValue) {
        long[] numbers = values.values();
        for (int row = 0; row < groups.length; row++) {
            if (!values.isNull(row)) {
                int group = groups[row];
                hasValue[group] = true;
                totals[group] = switch (kind) {
                    case COUNT -> totals[group] + 1;
                    case SUM -> Math.addExact(totals[group], numbers[row]);
                    case MIN -> Math.min(totals[group], numbers[row]);
                    case MAX -> Math.max(totals[group], numbers[row]);
                };
            }
        }
    }
}
