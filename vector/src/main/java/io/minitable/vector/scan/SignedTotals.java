package io.minitable.vector.scan;

import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import java.util.ArrayList;
import java.util.List;

/**
 * The columns in which counts and sums travel so that a gateway can add and subtract them. None has a NULL, and any may be negative.
 *
 * <p>The first is each group's number of rows. Then come the totals, and then for each sum in turn its <i>extras</i>: how many of the
 * group's rows it has left out, by which the gateway knows when it is NULL. A sum of floats has three more: how many of its rows are known
 * to be zeros, what its rounding has lost, and the magnitudes that were taken out of it.
 */
public final class SignedTotals {
    public static final int LEFT_OUT = 0;
    public static final int ZEROS = 1;
    public static final int RESIDUE = 2;
    public static final int REMOVED = 3;

    private SignedTotals() {}

    /** The types of a total's extras. */
    public static List<SqlType> extrasOf(PartialAggregate total) {
        if (total.function() != PartialAggregate.Function.SUM) {
            return List.of();
        }
        return Domain.of(total.type()) == Domain.FLOAT
                ? List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.DOUBLE, SqlType.DOUBLE)
                : List.of(SqlType.BIGINT);
    }

    /** The sums of groups that are not a difference are as good as new, so nothing counts as taken out of them. */
    static List<Column> of(Groups groups, int[] numbers, boolean isDifference) {
        int count = numbers.length;
        long[] noNulls = Bitmaps.none(count);
        List<Column> columns = new ArrayList<>(List.of(Column.ofIntegers(count, i -> groups.rowsOf(numbers[i]))));
        List<Column> extras = new ArrayList<>();
        List<PartialAggregate> totals = groups.layout().fragment().totals();
        for (int position = 0; position < totals.size(); position++) {
            GroupLayout.Result result = groups.layout().results().get(position);
            if (result.state() == GroupLayout.NONE) {
                columns.add(Column.ofNumbers(SqlType.BIGINT, count, groups.countsOf(result, numbers), null));
                continue;
            }
            Accumulator sums = groups.state(result.state());
            columns.add(Column.of(totals.get(position).type(), sums.column(numbers, noNulls)));
            extras.add(Column.ofIntegers(count, i -> groups.rowsOf(numbers[i]) - groups.rowsOf(numbers[i], result)));
            if (sums instanceof FloatSums floats) {
                int zeros = groups.layout().zerosBeside(result.state());
                extras.add(Column.ofIntegers(
                        count,
                        i -> zeros == GroupLayout.NONE
                                ? 0
                                : groups.counts(zeros).get(numbers[i])));
                extras.add(Column.of(SqlType.DOUBLE, floats.residues(numbers, noNulls)));
                extras.add(
                        isDifference
                                ? Column.of(SqlType.DOUBLE, floats.removed(numbers, noNulls))
                                : Column.ofIntegers(count, _ -> 0));
            }
        }
        columns.addAll(extras);
        return columns;
    }
}
