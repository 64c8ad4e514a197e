package io.minitable.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.types.batch.CellSink;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.JavaValues;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * Fills the vectors of one call of a table function, a row at a time. The driver has no setters for UUID and BLOB, nor for
 * a timestamp's microseconds, so those are carried in another type, from which SQL restores them.
 */
final class VectorWriter implements CellSink {
    private static final byte[][] NO_TEXTS = {};

    private final DuckDBWritableVector[] vectors;
    private final int capacity;

    /** Each column's texts wait here, so that they cross into DuckDB in one call. */
    private final byte[][][] texts;

    private int row;
    private int column;

    VectorWriter(DuckDBDataChunkWriter chunk) {
        vectors = new DuckDBWritableVector[(int) chunk.columnCount()];
        Arrays.setAll(vectors, chunk::vector);
        capacity = (int) chunk.capacity();
        texts = new byte[vectors.length][][];
        Arrays.setAll(texts, i -> vectors[i].getType() == DuckDBColumnType.VARCHAR ? new byte[capacity][] : NO_TEXTS);
    }

    static DuckDBLogicalType carrierOf(String type) throws SQLException {
        CellType cell = CellType.of(type);
        return switch (cell) {
            case DECIMAL -> DuckDBLogicalType.decimal(JavaValues.precisionOf(type), JavaValues.scaleOf(type));
            case UUID, BLOB -> DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
            case TIMESTAMP -> DuckDBLogicalType.of(DuckDBColumnType.BIGINT);
            default -> DuckDBLogicalType.of(DuckDBColumnType.valueOf(cell.name()));
        };
    }

    /** The item of a select list that gives a column its own type, if it is carried in another. */
    static Optional<String> restored(CellType cell, String name) {
        return switch (cell) {
            case UUID -> Optional.of(name + "::UUID AS " + name);
            case BLOB -> Optional.of("unhex(" + name + ") AS " + name);
            case TIMESTAMP -> Optional.of("make_timestamp(" + name + ") AS " + name);
            default -> Optional.empty();
        };
    }

    boolean isFull() {
        return row == capacity;
    }

    @Override
    public void addRaw(CellType type, @Nullable Object raw) {
        DuckDBWritableVector vector = vectors[column];
        byte[][] waiting = texts[column++];
        if (raw == null) {
            vector.setNull(row);
        } else if (waiting.length > 0) {
            waiting[row] = text(type, raw);
        } else {
            switch (type) {
                case BOOLEAN -> vector.setBoolean(row, (boolean) raw);
                case SMALLINT -> vector.setShort(row, (short) raw);
                case INTEGER -> vector.setInt(row, (int) raw);
                case BIGINT, TIMESTAMP -> vector.setLong(row, (long) raw);
                case FLOAT -> vector.setFloat(row, (float) raw);
                case DOUBLE -> vector.setDouble(row, (double) raw);
                case DECIMAL -> vector.setBigDecimal(row, (BigDecimal) raw);
                case DATE -> vector.setDate(row, LocalDate.ofEpochDay((int) raw));
                default -> throw new IllegalArgumentException("No table has a column of type " + type);
            }
        }
    }

    private static byte[] text(CellType type, Object raw) {
        if (raw instanceof byte[] bytes) {
            return type == CellType.BLOB ? HexFormat.of().formatHex(bytes).getBytes(UTF_8) : bytes;
        }
        return raw.toString().getBytes(UTF_8);
    }

    void endRow() {
        row++;
        column = 0;
    }

    /** Returns the number of rows. */
    int finish() {
        for (int i = 0; i < vectors.length; i++) {
            byte[][] waiting = texts[i];
            if (waiting.length > 0) {
                vectors[i].setStringUtf8Batch(0, Arrays.copyOf(waiting, row));
            }
        }
        return row;
    }
}
