package io.minitable.duckdb;

import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.JavaValues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * One row as a statement's parameters. That needs no table, and the SQL is the same for every row of the same types.
 *
 * @param relation the SQL that stands for the row
 */
public record LoneRow(String relation, List<@Nullable Object> parameters) {
    /** A kept plan holds on to its last parameters. */
    private static final int MAX_BYTES = 64 << 10;

    /** Empty unless the batch is one small row whose values parameters can carry. */
    public static Optional<LoneRow> of(RowBatch batch) {
        if (batch.getRowCount() != 1 || batch.getCells().size() > MAX_BYTES) {
            return Optional.empty();
        }
        var cells = batch.getCells().newCodedInput();
        var relation = new StringJoiner(", ", "(VALUES (", "))");
        List<@Nullable Object> parameters = new ArrayList<>();
        try {
            for (String type : batch.getTypesList()) {
                CellType cell = CellType.of(type);
                Object raw = cells.readBool() ? cell.decode(cells) : null;
                if (cell == CellType.TIMESTAMPTZ || (raw != null && JavaValues.isInfinite(cell, raw))) {
                    return Optional.empty();
                }
                relation.add(restored(cell, type));
                parameters.add(raw == null ? null : carried(cell, raw));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Optional.of(new LoneRow(relation.toString(), parameters));
    }

    /** DuckDB plans a statement again unless each value has just the type that its parameter is cast to. */
    private static String restored(CellType cell, String type) {
        return switch (cell) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, FLOAT, DOUBLE, VARCHAR, BLOB -> "?::" + type;
            case DATE -> "DATE '1970-01-01' + ?::INTEGER";
            case TIMESTAMP -> "make_timestamp(?::BIGINT)";
            default -> "?::VARCHAR::" + type;
        };
    }

    private static Object carried(CellType cell, Object raw) {
        return switch (cell) {
            case DECIMAL -> ((BigDecimal) raw).toPlainString();
            case HUGEINT, UUID -> raw.toString();
            default -> raw;
        };
    }
}
