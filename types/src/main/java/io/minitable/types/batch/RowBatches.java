package io.minitable.types.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.minitable.protocol.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between batches and {@linkplain JavaValues Java values}, without an engine. */
public final class RowBatches {
    private RowBatches() {}

    /** What a table's column is called among an engine's rows. */
    public static String columnName(int position) {
        return "c" + position;
    }

    /** The rows of a batch. A list is a {@link ListText}. */
    public static List<@Nullable Object[]> rows(RowBatch batch) {
        return rows(batch, false);
    }

    /** As {@link #rows} or, with lists, {@link #values}, but each row is decoded when it is taken. */
    public static Iterator<@Nullable Object[]> iterator(RowBatch batch, boolean hasLists) {
        return new RowIterator(
                new BatchReader(batch, CellType.of(batch.getTypesList()), hasLists), batch.getRowCount());
    }

    /** It lets go of the batch with the last row. */
    private static final class RowIterator implements Iterator<@Nullable Object[]> {
        private @Nullable BatchReader reader;
        private int rowsLeft;

        RowIterator(BatchReader reader, int rowCount) {
            this.reader = reader;
            this.rowsLeft = rowCount;
        }

        @Override
        public boolean hasNext() {
            return rowsLeft > 0;
        }

        @Override
        public @Nullable Object[] next() {
            @Nullable Object[] row = Objects.requireNonNull(reader).next();
            reader = --rowsLeft > 0 ? reader : null;
            return row;
        }
    }

    /** A batch without lists, as one or more that have at most so many bytes, or one row. */
    public static List<RowBatch> cut(RowBatch batch, int pieceBytes) {
        ByteString cells = batch.getCells();
        if (cells.size() <= pieceBytes) {
            return List.of(batch);
        }
        int[] offsets = new BatchReader(batch).offsets();
        List<RowBatch> pieces = new ArrayList<>();
        for (int first = 0, end = 1; first < batch.getRowCount(); end++) {
            if (end == batch.getRowCount() || offsets[end + 1] - offsets[first] > pieceBytes) {
                pieces.add(batch.toBuilder()
                        .setRowCount(end - first)
                        .setCells(cells.substring(offsets[first], offsets[end]))
                        .build());
                first = end;
            }
        }
        return pieces;
    }

    /** The rows of a batch whose lists have a cell for each element. */
    public static List<@Nullable Object[]> values(RowBatch batch) {
        return rows(batch, true);
    }

    private static List<@Nullable Object[]> rows(RowBatch batch, boolean hasLists) {
        List<@Nullable Object[]> rows = new ArrayList<>(batch.getRowCount());
        iterator(batch, hasLists).forEachRemaining(rows::add);
        return rows;
    }

    /** A batch of the given DuckDB types. A TIMESTAMP may also be given as an Instant. */
    public static RowBatch of(List<String> types, Iterable<@Nullable Object[]> rows) {
        CellType[] cells = CellType.of(types);
        var batch = new RowBatchWriter(types);
        for (var row : rows) {
            for (int i = 0; i < cells.length; i++) {
                Object value = row[i];
                batch.add(i, value == null ? null : JavaValues.toRaw(types.get(i), cells[i], value));
            }
        }
        return batch.finish();
    }

    public static void copyRow(CodedInputStream in, CellType[] cells, CellSink sink) throws IOException {
        for (CellType cell : cells) {
            if (!in.readBool()) {
                sink.addRaw(cell, null);
            } else {
                sink.addRaw(cell, cell == CellType.VARCHAR ? in.readByteArray() : cell.decode(in));
            }
        }
    }
}
