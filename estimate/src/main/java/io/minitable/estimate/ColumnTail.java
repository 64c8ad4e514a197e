package io.minitable.estimate;

import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailRow;
import io.minitable.rpc.TailRows;
import io.minitable.sql.generated.GeneratedColumns;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A few thousand rows of the source, drawn by the size of one column, so that its outliers are among them.
 *
 * @param omitted the positions of the columns that some row lacks, as they were too long
 * @param typicalSize the median of the column's finite absolute values in these rows
 */
public record ColumnTail(List<Row> rows, Set<Integer> omitted, double typicalSize) {
    /**
     * One row.
     *
     * @param values of the table's columns, then the commit timestamp, and last the {@link #weight}
     */
    record Row(Key key, List<@Nullable Object> values, double weight) {}

    public static ColumnTail of(TableSchema schema, List<TailRow> kept) {
        List<Row> rows = new ArrayList<>();
        Set<Integer> omitted = new HashSet<>();
        for (TailRow row : kept) {
            Key key = Key.from(row.getKey());
            double weight = 1 / TailRows.chance(row);
            List<@Nullable Object> values = new ArrayList<>(GeneratedColumns.decode(schema, key, row.getValue()));
            values.add(row.getCommitTimestamp());
            values.add(weight);
            rows.add(new Row(key, values, weight));
            omitted.addAll(row.getOmittedList());
        }
        double[] sizes = kept.stream()
                .mapToDouble(TailRow::getSize)
                .filter(Double::isFinite)
                .sorted()
                .toArray();
        return new ColumnTail(rows, omitted, sizes.length == 0 ? 0 : sizes[sizes.length / 2]);
    }

    /** NaN counts as one. */
    boolean hasInfinite(int position) {
        return rows.stream()
                .anyMatch(row ->
                        row.values.get(position) instanceof Number value && !Double.isFinite(value.doubleValue()));
    }

    boolean hasNegative(int position) {
        return rows.stream()
                .anyMatch(row -> row.values.get(position) instanceof Number value && value.doubleValue() < 0);
    }
}
