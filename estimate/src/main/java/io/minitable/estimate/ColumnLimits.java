package io.minitable.estimate;

import io.minitable.core.ValueRange;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.stream.Stream;

/**
 * What no value of a column lies outside of, in the whole source and at the query's watermark. So the true maximum of any
 * group lies between its sample's and {@code high}. Both are NULL if the column has no value.
 *
 * <p>No row need have either value: they allow for writes since the watermark, and for a while for deleted rows.
 */
public record ColumnLimits(Constant low, Constant high) {
    boolean hasInfinite() {
        return Stream.of(low, high)
                .anyMatch(end -> end.value() instanceof Number number && !Double.isFinite(number.doubleValue()));
    }

    /** Whether no value is further from zero than this. */
    boolean areWithin(double size) {
        return Stream.of(low, high)
                .allMatch(end -> end.value() instanceof Number number && Math.abs(number.doubleValue()) <= size);
    }

    public static ColumnLimits of(StoredColumn column, ValueRange values) {
        SqlType type = column.table().columns().get(column.position()).type();
        return new ColumnLimits(new Constant(values.low(), type), new Constant(values.high(), type));
    }
}
