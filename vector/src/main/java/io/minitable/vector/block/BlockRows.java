package io.minitable.vector.block;

import io.minitable.core.ColumnType;
import io.minitable.duckdb.RowLayout;
import io.minitable.duckdb.RowScan;
import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.RowBatchWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Feeds rows of blocks to DuckDB. Nothing is read until its threads ask, and each slice is a piece for one of them. */
public final class BlockRows {
    /** What crosses to the worker in one message. */
    private static final int BATCH_BYTES = 256 << 10;

    private BlockRows() {}

    /** A column of the relation, and where a block has it. */
    public record Field(String name, ColumnType type, Function<Block, BlockColumn> column) {
        public static Field stored(String name, ColumnType type, int columnId) {
            return new Field(name, type, block -> block.column(columnId));
        }
    }

    /** The rows of the slices, in their order. It needs at least one field, and their view must stay open. */
    public static RowScan scan(List<Slice> slices, List<Field> fields) {
        List<String> types =
                fields.stream().map(field -> RowLayout.typeOf(field.type)).toList();
        List<Supplier<Iterator<RowBatch>>> pieces = new ArrayList<>();
        slices.forEach(slice -> pieces.add(() -> new Batches(slice, fields, types)));
        if (pieces.isEmpty()) {
            pieces.add(() -> List.of(new RowBatchWriter(types).finish()).iterator());
        }
        return new RowScan(fields.stream().map(Field::name).toList(), types, pieces);
    }

    private interface Cell {
        void add(RowBatchWriter batch, int position, int row);

        /** For the rows that are not NULL. */
        static Cell of(BlockColumn column, ColumnType type) {
            return switch (type.kind()) {
                case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> {
                    IntegerColumn numbers = (IntegerColumn) column;
                    yield (batch, position, row) -> batch.addLong(position, numbers.get(row));
                }
                case TEXT, VARCHAR, CHAR, JSONB, ARRAY, BYTEA -> {
                    BytesColumn.Reader cells = ((BytesColumn) column).reader();
                    yield (batch, position, row) -> {
                        cells.seek(row);
                        batch.addBytes(position, cells.bytes(), cells.offset(), cells.length());
                    };
                }
                case REAL, DOUBLE, NUMERIC, BOOLEAN, UUID -> {
                    Values values = Values.of(column, type);
                    yield (batch, position, row) -> batch.add(position, values.get(row));
                }
            };
        }
    }

    private static final class Batches implements Iterator<RowBatch> {
        private final List<String> types;
        private final int[] rows;
        private final Nulls[] nulls;
        private final Cell[] cells;
        private int next;

        Batches(Slice slice, List<Field> fields, List<String> types) {
            this.types = types;
            this.rows = Bitmaps.rows(slice.rows());
            this.nulls = new Nulls[fields.size()];
            this.cells = new Cell[fields.size()];
            for (int position = 0; position < cells.length; position++) {
                BlockColumn column = fields.get(position).column.apply(slice.block());
                nulls[position] = column.nulls();
                cells[position] = Cell.of(column, fields.get(position).type);
            }
        }

        @Override
        public boolean hasNext() {
            return next < rows.length;
        }

        /** A slice with no rows gives an empty batch, as a piece must. */
        @Override
        public RowBatch next() {
            var batch = new RowBatchWriter(types);
            for (; next < rows.length && batch.sizeBytes() < BATCH_BYTES; next++) {
                for (int position = 0; position < cells.length; position++) {
                    if (nulls[position].get(rows[next])) {
                        batch.add(position, null);
                    } else {
                        cells[position].add(batch, position, rows[next]);
                    }
                }
            }
            return batch.finish();
        }
    }
}
