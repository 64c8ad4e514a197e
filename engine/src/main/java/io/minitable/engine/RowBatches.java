package io.minitable.engine;

import com.google.protobuf.CodedInputStream;
import io.minitable.protocol.RowBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between batches and the Java values of {@link ResultCursor#next}, without an engine. */
public final class RowBatches {
    private RowBatches() {}

    /** The rows of a batch without lists. One with lists has to be loaded into a session. */
    public static List<@Nullable Object[]> rows(RowBatch batch) {
        return rows(batch, false);
    }

    /** The rows of a batch from {@link ResultCursor#nextValues}. */
    public static List<@Nullable Object[]> values(RowBatch batch) {
        return rows(batch, true);
    }

    private static List<@Nullable Object[]> rows(RowBatch batch, boolean hasLists) {
        var reader = new BatchReader(batch, CellType.of(batch.getTypesList()), hasLists);
        List<@Nullable Object[]> rows = new ArrayList<>(batch.getRowCount());
        while (rows.size() < batch.getRowCount()) {
            rows.add(reader.next());
        }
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

    static void copyRow(CodedInputStream in, CellType[] cells, CellSink sink) throws IOException {
        for (CellType cell : cells) {
            if (!in.readBool()) {
                sink.addRaw(cell, null);
            } else {
                sink.addRaw(cell, cell == CellType.VARCHAR ? in.readByteArray() : cell.decode(in));
            }
        }
    }

    static void appendTo(TableWriter writer, RowBatch batch) {
        CellType[] cells = CellType.of(batch.getTypesList());
        CodedInputStream in = batch.getCells().newCodedInput();
        try {
            for (int row = 0; row < batch.getRowCount(); row++) {
                writer.beginRow();
                copyRow(in, cells, writer);
                writer.endRow();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
