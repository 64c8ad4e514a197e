package io.minitable.duckdb;

import com.google.common.collect.Streams;
import io.minitable.core.ArrayCells;
import io.minitable.core.Cells;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.CellSink;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.JavaValues;
import io.minitable.types.batch.RowBatchWriter;
import io.minitable.types.batch.RowBatches;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a table's encoded rows become columns in DuckDB: {@code _commit_ts}, then the key's columns, then the others. Each
 * is named by its position in the schema, so users' names never reach this SQL.
 */
public final class RowLayout {
    private final TableSchema schema;
    private final Generation.Values generated;
    private final Field[] keyFields;
    private final Field[] valueFields;
    private final boolean keepsKey;
    private final @Nullable String numberColumn;

    /** A row is walked only as far as its last kept column. */
    private final int valueFieldsRead;

    private record Field(int position, String name, Column column, String type, CellType cell, boolean kept) {
        @Nullable
        Object raw(@Nullable Object value) {
            return value == null
                    ? null
                    : JavaValues.toRaw(
                            type, cell, value instanceof List<?> elements ? ArrayCells.format(elements) : value);
        }
    }

    /** A layout with the columns at the positions that {@code kept} accepts. */
    public RowLayout(TableSchema schema, IntPredicate kept, Generation.Values generated) {
        this(schema, kept, generated, null);
    }

    /** The same, but a {@link #scan} has a last column of this name, which numbers each batch's rows from 0. */
    public RowLayout(
            TableSchema schema, IntPredicate kept, Generation.Values generated, @Nullable String numberColumn) {
        this.generated = generated;
        this.numberColumn = numberColumn;
        this.schema = schema;
        this.keyFields = fields(schema, schema.keyColumns(), kept);
        this.valueFields = fields(schema, schema.valueColumns(), kept);
        this.keepsKey = Arrays.stream(keyFields).anyMatch(Field::kept);
        this.valueFieldsRead = Stream.of(valueFields).map(Field::kept).toList().lastIndexOf(true) + 1;
    }

    /** A layout with all the columns, of a table that has no generated ones. Adding a column to the schema adds one at the end. */
    public static RowLayout of(TableSchema schema) {
        return new RowLayout(schema, _ -> true, (_, _) -> null);
    }

    private static Field[] fields(TableSchema schema, List<Integer> positions, IntPredicate kept) {
        return positions.stream()
                .map(position -> {
                    Column column = schema.columns().get(position);
                    String type = typeOf(column.type());
                    return new Field(
                            position,
                            RowBatches.columnName(position),
                            column,
                            type,
                            CellType.of(type),
                            kept.test(position));
                })
                .toArray(Field[]::new);
    }

    /** The DuckDB type that stores a column. A timestamptz is a plain TIMESTAMP, in UTC, and an array is the text of its cell. */
    public static String typeOf(ColumnType type) {
        return switch (type.kind()) {
            case TEXT, VARCHAR, CHAR, JSONB, ARRAY -> "VARCHAR";
            case REAL -> "FLOAT";
            case NUMERIC -> "DECIMAL(" + type.precision() + "," + type.scale() + ")";
            case TIMESTAMPTZ -> "TIMESTAMP";
            case BYTEA -> "BLOB";
            case SMALLINT, INTEGER, BIGINT, DOUBLE, BOOLEAN, DATE, TIMESTAMP, UUID ->
                type.kind().name();
        };
    }

    public TableSchema schema() {
        return schema;
    }

    /** The columns, as {@code CREATE TABLE} lists them. */
    public String definitions() {
        var definitions = new StringJoiner(", ").add(TableSchema.COMMIT_TIMESTAMP + " BIGINT");
        keptFields().forEach(field -> definitions.add(field.name + " " + field.type));
        return definitions.toString();
    }

    /** The columns after {@code _commit_ts}. */
    private List<Field> keptFields() {
        return Stream.concat(Stream.of(keyFields), Stream.of(valueFields))
                .filter(Field::kept)
                .toList();
    }

    /** Adds a row's cells. Cells that the row lacks are their defaults, and any beyond the schema are left out. */
    public void write(TableWriter writer, Key key, long commitTimestamp, byte[] value) {
        writeCells(writer, key, commitTimestamp, value);
    }

    /** The rows of some pieces, each of which gives batches from a {@link BatchBuilder}. */
    public RowScan scan(List<Supplier<Iterator<RowBatch>>> pieces) {
        return new RowScan(scanColumns(TableSchema.COMMIT_TIMESTAMP, Field::name, numberColumn), types(), pieces);
    }

    private List<String> types() {
        return scanColumns("BIGINT", Field::type, numberColumn == null ? null : "BIGINT");
    }

    private List<String> scanColumns(String first, Function<Field, String> ofField, @Nullable String last) {
        return Streams.concat(Stream.of(first), keptFields().stream().map(ofField), Stream.ofNullable(last))
                .toList();
    }

    /** Gathers the kept columns of encoded rows. */
    public final class BatchBuilder {
        private final RowBatchWriter batch = new RowBatchWriter(types());
        private int column;
        private long rows;
        private final CellSink sink = (_, raw) -> batch.add(column++, raw);

        public void add(Key key, long commitTimestamp, byte[] value) {
            column = 0;
            writeCells(sink, key, commitTimestamp, value);
            if (numberColumn != null) {
                sink.addRaw(CellType.BIGINT, rows++);
            }
        }

        public int sizeBytes() {
            return batch.sizeBytes();
        }

        public RowBatch build() {
            return batch.finish();
        }
    }

    private void writeCells(CellSink writer, Key key, long commitTimestamp, byte[] value) {
        writer.addRaw(CellType.BIGINT, commitTimestamp);
        if (keepsKey) {
            List<Object> keyValues = key.values(schema.keyTypes());
            for (int i = 0; i < keyFields.length; i++) {
                if (keyFields[i].kept) {
                    writer.addRaw(keyFields[i].cell, keyFields[i].raw(keyValues.get(i)));
                }
            }
        }
        var cells = new RowValue.Cursor(value);
        for (int i = 0; i < valueFieldsRead; i++) {
            Field field = valueFields[i];
            cells.next();
            if (field.kept) {
                writer.addRaw(
                        field.cell,
                        field.column.isGenerated()
                                ? field.raw(generated.valueAt(field.position, key))
                                : raw(field, cells, value));
            }
        }
    }

    private static @Nullable Object raw(Field field, RowValue.Cursor cell, byte[] row) {
        if (cell.isNull() || cell.isAbsent()) {
            return field.raw(cell.value(field.column));
        }
        return switch (field.cell) {
            case VARCHAR -> Arrays.copyOfRange(row, cell.offset(), cell.offset() + cell.length());
            case BIGINT, TIMESTAMP -> Cells.readLong(row, cell.offset(), cell.length());
            case DECIMAL -> cell.value(field.column);
            default -> field.raw(cell.value(field.column));
        };
    }
}
