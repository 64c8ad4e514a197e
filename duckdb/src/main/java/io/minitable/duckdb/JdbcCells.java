package io.minitable.duckdb;

import io.minitable.types.batch.CellType;
import io.minitable.types.batch.JavaValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Array;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/** Takes the cells of a {@link CellType} from the driver's results, and gives them to its appenders. */
final class JdbcCells {
    private static final int ELEMENT_COLUMN = 2;

    private JdbcCells() {}

    static @Nullable Object read(ResultSet results, int column, String type, CellType cell) throws SQLException {
        if (cell == CellType.LIST) {
            return results.getObject(column) instanceof Array array ? list(array, JavaValues.elementOf(type)) : null;
        }
        Object raw = readRaw(cell, results, column);
        return raw == null ? null : JavaValues.fromRaw(cell, raw);
    }

    private static List<@Nullable Object> list(Array array, String elementType) throws SQLException {
        List<@Nullable Object> elements = new ArrayList<>();
        CellType cell = CellType.of(elementType);
        ResultSet results = array.getResultSet();
        while (results.next()) {
            // The driver fails to give a time inside a list as text.
            elements.add(
                    cell == CellType.TIME
                            ? results.getObject(ELEMENT_COLUMN)
                            : read(results, ELEMENT_COLUMN, elementType, cell));
        }
        return elements;
    }

    static @Nullable Object readRaw(CellType cell, ResultSet results, int column) throws SQLException {
        Object raw = switch (cell) {
            case BOOLEAN -> results.getBoolean(column);
            case SMALLINT -> results.getShort(column);
            case INTEGER -> results.getInt(column);
            case BIGINT, TIMESTAMP, TIMESTAMPTZ -> results.getLong(column);
            case FLOAT -> results.getFloat(column);
            case DOUBLE -> results.getDouble(column);
            case BLOB -> results.getObject(column) instanceof Blob blob ? blob.getBytes(1, (int) blob.length()) : null;
            case DATE -> results.getObject(column) instanceof LocalDate date ? (int) date.toEpochDay() : null;
            case HUGEINT, DECIMAL, UUID -> results.getObject(column);
            case VARCHAR, INTERVAL, TIME, LIST, SMALL_INTEGER, OTHER -> results.getString(column);
        };
        return results.wasNull() ? null : raw;
    }

    /** Text may also be given as its UTF-8 bytes. */
    static void append(CellType cell, DuckDBAppender appender, Object raw) throws SQLException {
        switch (cell) {
            case BOOLEAN -> appender.append((boolean) raw);
            case SMALLINT -> appender.append((short) raw);
            case INTEGER -> appender.append((int) raw);
            case BIGINT -> appender.append((long) raw);
            case DATE -> appender.appendEpochDays((int) raw);
            case TIMESTAMP, TIMESTAMPTZ -> appender.appendEpochMicros((long) raw);
            case FLOAT -> appender.append((float) raw);
            case DOUBLE -> appender.append((double) raw);
            case HUGEINT -> appender.append((BigInteger) raw);
            case DECIMAL -> appender.append((BigDecimal) raw);
            case UUID -> appender.append((UUID) raw);
            case BLOB, VARCHAR, INTERVAL, TIME, LIST, SMALL_INTEGER, OTHER -> {
                if (raw instanceof byte[] bytes) {
                    appender.append(bytes);
                } else {
                    appender.append((String) raw);
                }
            }
        }
    }
}
