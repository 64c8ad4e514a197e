package io.minitable.sql.fragment;

import io.minitable.types.batch.CellCursor;
import io.minitable.types.batch.EncodedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares the rows of two versions of a join's side, whatever their order. */
record SideRows(Broadcast side) {
    /** A side is like another if no more than one row in this many differs. */
    private static final int FEW = 8;

    /** The rows in which a column is not NULL and passes a test, which is given a cursor at the value. */
    List<@Nullable Object[]> where(int column, Predicate<CellCursor> test) {
        var rows = new EncodedRows(side.batches());
        List<@Nullable Object[]> passing = new ArrayList<>();
        for (int row = 0; row < rows.count(); row++) {
            CellCursor cell = rows.cell(row, column);
            if (cell.hasValue() && test.test(cell)) {
                passing.add(rows.values(row));
            }
        }
        return passing;
    }

    /** Whether the rows all differ in their first so many columns. */
    boolean areUniqueIn(int columns) {
        return new EncodedRows(side.batches()).areUniqueIn(columns);
    }

    long leastDifference(SideRows other) {
        return equals(other) ? 0 : 1L + Math.abs(side.rowCount() - other.side.rowCount());
    }

    boolean isLike(SideRows other) {
        int allowed = side.rowCount() / FEW;
        return equals(other)
                || (leastDifference(other) <= allowed
                        && differingFrom(other, allowed + 1).size() <= allowed);
    }

    /** The rows that one of the two has more often than the other. */
    List<@Nullable Object[]> differingFrom(SideRows other) {
        return differingFrom(other, Integer.MAX_VALUE);
    }

    private List<@Nullable Object[]> differingFrom(SideRows other, int limit) {
        var mine = new EncodedRows(side.batches());
        var theirs = new EncodedRows(other.side.batches());
        int[] myOrder = mine.sorted();
        int[] theirOrder = theirs.sorted();
        List<@Nullable Object[]> differing = new ArrayList<>();
        for (int i = 0, j = 0; (i < mine.count() || j < theirs.count()) && differing.size() < limit; ) {
            int order =
                    i == mine.count() ? 1 : j == theirs.count() ? -1 : mine.compare(myOrder[i], theirs, theirOrder[j]);
            if (order != 0) {
                differing.add(order < 0 ? mine.values(myOrder[i]) : theirs.values(theirOrder[j]));
            }
            i += order <= 0 ? 1 : 0;
            j += order >= 0 ? 1 : 0;
        }
        return differing;
    }
}
