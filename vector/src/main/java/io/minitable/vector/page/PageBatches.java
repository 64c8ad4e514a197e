package io.minitable.vector.page;

import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.protocol.RowBatch;
import io.minitable.types.SqlType;
import io.minitable.types.batch.CellCursor;
import io.minitable.types.batch.CellType;
import io.minitable.types.batch.JavaValues;
import io.minitable.types.batch.RowBatchWriter;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Converts between pages and batches of rows. Integers, times, floats and texts become no objects on the way. */
public final class PageBatches {
    private PageBatches() {}

    /** Adds the rows of a batch without lists to one appender for each of its columns. Further ones of the batch are passed over. */
    static void append(RowBatch batch, List<ColumnAppender> columns) {
        CellType[] cells = CellType.of(batch.getTypesList());
        var cursor = new CellCursor(batch.getCells().toByteArray());
        for (int row = 0; row < batch.getRowCount(); row++) {
            for (int i = 0; i < cells.length; i++) {
                boolean hasValue = cursor.hasValue();
                if (i < columns.size() && hasValue) {
                    append(cursor, cells[i], columns.get(i));
                } else if (i < columns.size()) {
                    columns.get(i).addNull();
                } else if (hasValue) {
                    cursor.skipValue(cells[i]);
                }
            }
        }
    }

    private static void append(CellCursor cursor, CellType cell, ColumnAppender column) {
        if (isWord(cell, column.type())) {
            column.addNumber(cursor.readLong());
        } else if (isBytes(cell, column.type())) {
            int length = cursor.passBytes();
            column.addCell(cursor.bytes(), cursor.position() - length, length);
        } else if (cell == CellType.DOUBLE && column.encoding() == Encoding.FLOAT) {
            column.addNumber(cursor.readFixed(Double.BYTES));
        } else {
            column.add(cursor.readObject(cell));
        }
    }

    /** Whether a cell has the very number that a column of the type has. */
    private static boolean isWord(CellType cell, SqlType type) {
        return switch (cell) {
            case SMALLINT, INTEGER, BIGINT -> type.isInteger();
            case DATE -> type.is(PgType.DATE);
            case TIMESTAMP, TIMESTAMPTZ -> type.is(PgType.TIMESTAMP) || type.is(PgType.TIMESTAMPTZ);
            default -> false;
        };
    }

    /** Whether a cell has the very bytes that the dictionary of a column of the type has. */
    private static boolean isBytes(CellType cell, SqlType type) {
        return cell == CellType.VARCHAR
                ? type.is(PgType.TEXT) || type.is(PgType.VARCHAR)
                : cell == CellType.BLOB && type.is(PgType.BYTEA);
    }

    /** The live rows in order, as at least one batch. Each ends with the row that fills it. */
    public static Iterator<RowBatch> batches(Page page, int batchBytes) {
        List<String> types = page.types().stream().map(DuckDbSql::type).toList();
        CellType[] cells = CellType.of(types);
        return new Iterator<>() {
            private int row;
            private boolean hasNext = true;
            private byte[] scratch = new byte[0];

            @Override
            public boolean hasNext() {
                return hasNext;
            }

            @Override
            public RowBatch next() {
                var out = new RowBatchWriter(types);
                for (; row < page.rowCount() && out.sizeBytes() < batchBytes; row++) {
                    if (page.live() == null || Bitmaps.get(page.live(), row)) {
                        for (int i = 0; i < cells.length; i++) {
                            write(i, out);
                        }
                    }
                }
                hasNext = row < page.rowCount();
                return out.finish();
            }

            private void write(int position, RowBatchWriter out) {
                Column column = page.columns().get(position);
                CellType cell = cells[position];
                Dictionary dictionary = column.dictionary();
                if (column.isNull(row)) {
                    out.add(position, null);
                } else if (isWord(cell, column.type())) {
                    out.addLong(position, column.values()[row]);
                } else if (dictionary != null && isBytes(cell, column.type())) {
                    int code = (int) column.values()[row];
                    int length = dictionary.length(code);
                    scratch = scratch.length < length ? Heap.bytes(2 * length) : scratch;
                    dictionary.copy(code, scratch, 0);
                    out.addBytes(position, scratch, 0, length);
                } else {
                    out.add(
                            position,
                            JavaValues.toRaw(types.get(position), cell, Objects.requireNonNull(column.get(row))));
                }
            }
        };
    }
}
