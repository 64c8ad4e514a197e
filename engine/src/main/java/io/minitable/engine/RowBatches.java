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
        CellType[] cells = CellType.of(batch.getTypesList());
        CodedInputStream in = batch.getCells().newCodedInput();
        List<@Nullable Object[]> rows = new ArrayList<>(batch.getRowCount());
        try {
            for (int row = 0; row < batch.getRowCount(); row++) {
                @Nullable Object[] values = new Object[cells.length];
                for (int i = 0; i < cells.length; i++) {
                    values[i] = in.readBool() ? JavaValues.fromRaw(cells[i], cells[i].decode(in)) : null;
                }
                rows.add(values);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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

    static void appendTo(TableWriter writer, RowBatch batch) {
        CellType[] cells = CellType.of(batch.getTypesList());
        CodedInputStream in = batch.getCells().newCodedInput();
        try {
            for (int row = 0; row < batch.getRowCount(); row++) {
                writer.beginRow();
                for (CellType cell : cells) {
                    if (!in.readBool()) {
                        writer.addRaw(cell, null);
                    } else {
                        writer.addRaw(cell, cell == CellType.VARCHAR ? in.readByteArray() : cell.decode(in));
                    }
                }
                writer.endRow();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
