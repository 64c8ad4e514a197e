package io.minitable.sql.fragment;

import io.minitable.types.batch.RowBatches;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the rows of two versions of a join's side, whatever their order. */
record SideRows(Broadcast side) {
    /** A side is like another if no more than one row in this many differs. */
    private static final int FEW = 8;

    Stream<@Nullable Object[]> rows() {
        return side.batches().stream().flatMap(batch -> RowBatches.rows(batch).stream());
    }

    /** Whether the rows all differ in their first so many columns. */
    boolean areUniqueIn(int columns) {
        return rows().map(row -> new Row(Arrays.copyOf(row, columns)))
                        .distinct()
                        .count()
                == side.rowCount();
    }

    long leastDifference(SideRows other) {
        return equals(other) ? 0 : 1L + Math.abs(side.rowCount() - other.side.rowCount());
    }

    boolean isLike(SideRows other) {
        return equals(other)
                || (leastDifference(other) * FEW <= side.rowCount()
                        && differingFrom(other).size() * FEW <= side.rowCount());
    }

    /** The rows that one of the two has more often than the other. */
    List<@Nullable Object[]> differingFrom(SideRows other) {
        Map<Row, Integer> surplus = HashMap.newHashMap(side.rowCount());
        rows().forEach(row -> surplus.merge(new Row(row), 1, Integer::sum));
        other.rows().forEach(row -> surplus.merge(new Row(row), -1, Integer::sum));
        surplus.values().removeIf(count -> count == 0);
        return surplus.keySet().stream().<@Nullable Object[]>map(Row::cells).toList();
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Row(@Nullable Object[] cells) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Row row && Arrays.deepEquals(cells, row.cells);
        }

        @Override
        public int hashCode() {
            return Arrays.deepHashCode(cells);
        }
    }
}
