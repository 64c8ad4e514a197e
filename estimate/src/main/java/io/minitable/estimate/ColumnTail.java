package io.minitable.estimate;

import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailRow;
import io.minitable.rpc.TailRows;
import io.minitable.sql.generated.GeneratedColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A few thousand rows of the source, drawn by the size of one column, so that its outliers are among them. It never changes, and a gateway
 * hands out the same object for as long as the rows are the same, so what is computed from it can be kept by its identity.
 */
public final class ColumnTail {
    private static final int SIZES_AN_OCTAVE = 8;

    private final List<Row> rows;
    private final Summary summary;
    private final Object identity = new Object();

    /**
     * All that a plan may depend on. It stays the same through nearly all changes to the rows.
     *
     * @param omitted the positions of the columns that some row lacks, as they were too long
     * @param typicalSize the median of the column's finite absolute values in these rows, rounded up by at most 9%
     * @param hasInfinite NaN counts as infinite
     * @param lacksInfinite whether the source has more such rows than fit
     */
    public record Summary(
            Set<Integer> omitted,
            double typicalSize,
            boolean hasNegative,
            boolean hasInfinite,
            boolean lacksInfinite) {}

    /**
     * One row.
     *
     * @param values of the table's columns, then the commit timestamp, and last the {@link #weight}
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Row(long id, Key key, @Nullable Object[] values, double weight) {}

    private ColumnTail(List<Row> rows, Summary summary) {
        this.rows = rows;
        this.summary = summary;
    }

    /** The tail of the column at this position. It is the earlier tail of that column if that has the same rows, and else shares those that it has. */
    public static ColumnTail of(TableSchema schema, int position, List<TailRow> kept, @Nullable ColumnTail earlier) {
        Map<Long, Row> known = HashMap.newHashMap(kept.size());
        if (earlier != null) {
            earlier.rows.forEach(row -> known.put(row.id, row));
            if (kept.size() == earlier.size()
                    && kept.stream().allMatch(row -> isSame(row, known.get(TailRows.versionId(row))))) {
                return earlier;
            }
        }
        List<Row> rows = new ArrayList<>();
        Set<Integer> omitted = new HashSet<>();
        boolean hasNegative = false;
        boolean hasInfinite = false;
        for (TailRow row : kept) {
            Row decoded = decode(schema, row, known.get(TailRows.versionId(row)));
            rows.add(decoded);
            omitted.addAll(row.getOmittedList());
            if (decoded.values[position] instanceof Number value) {
                hasNegative |= value.doubleValue() < 0;
                hasInfinite |= !Double.isFinite(value.doubleValue());
            }
        }
        boolean lacksInfinite = kept.stream().anyMatch(row -> !Double.isFinite(row.getSize()) && weightOf(row) > 1);
        return new ColumnTail(rows, new Summary(omitted, typicalSizeOf(kept), hasNegative, hasInfinite, lacksInfinite));
    }

    private static boolean isSame(TailRow row, @Nullable Row known) {
        return known != null && known.weight == weightOf(row);
    }

    private static double weightOf(TailRow row) {
        return 1 / TailRows.chance(row);
    }

    /** {@code known} is the same version of the row, perhaps with another weight. */
    private static Row decode(TableSchema schema, TailRow row, @Nullable Row known) {
        double weight = weightOf(row);
        if (known != null) {
            @Nullable Object[] values = known.values.clone();
            values[values.length - 1] = weight;
            return new Row(known.id, known.key, values, weight);
        }
        Key key = Key.from(row.getKey());
        List<@Nullable Object> values = new ArrayList<>(GeneratedColumns.decode(schema, key, row.getValue()));
        values.add(row.getCommitTimestamp());
        values.add(weight);
        return new Row(TailRows.versionId(row), key, values.toArray(), weight);
    }

    private static double typicalSizeOf(List<TailRow> rows) {
        double[] sizes = rows.stream()
                .mapToDouble(TailRow::getSize)
                .filter(Double::isFinite)
                .sorted()
                .toArray();
        double median = sizes.length == 0 ? 0 : sizes[sizes.length / 2];
        double steps = Math.ceil(SIZES_AN_OCTAVE * Math.log(median) / Math.log(2));
        return Math.min(Double.MAX_VALUE, Math.pow(2, steps / SIZES_AN_OCTAVE));
    }

    public Summary summary() {
        return summary;
    }

    /** Stands for this object, without keeping its rows alive. */
    public Object identity() {
        return identity;
    }

    public int size() {
        return rows.size();
    }

    /** The rows of a {@link TailScan}, which must not be written to. A row that is in several tails has the least of its weights. */
    public static List<@Nullable Object[]> union(List<ColumnTail> tails) {
        if (tails.size() == 1) {
            return tails.getFirst().rows.stream()
                    .<@Nullable Object[]>map(Row::values)
                    .toList();
        }
        Map<Key, Row> rows = new LinkedHashMap<>();
        for (ColumnTail tail : tails) {
            tail.rows.forEach(
                    row -> rows.merge(row.key, row, (one, other) -> one.weight <= other.weight ? one : other));
        }
        return rows.values().stream().<@Nullable Object[]>map(Row::values).toList();
    }
}
