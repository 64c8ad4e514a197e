package io.minitable.types.batch;

import io.minitable.protocol.RowBatch;
import java.util.ArrayList;
import java.util.List;

/** Builds batches of about one size, row after row. */
public final class BatchSeries {
    private final List<String> types;
    private final int batchBytes;
    private final List<RowBatch> full = new ArrayList<>();
    private RowBatchWriter writer;

    public BatchSeries(List<String> types, int batchBytes) {
        this.types = types;
        this.batchBytes = batchBytes;
        this.writer = new RowBatchWriter(types);
    }

    /** The writer that takes the cells of the next row. */
    public RowBatchWriter nextRow() {
        if (writer.sizeBytes() >= batchBytes) {
            full.add(writer.finish());
            writer = new RowBatchWriter(types);
        }
        return writer;
    }

    /** At least one batch. */
    public List<RowBatch> finish() {
        full.add(writer.finish());
        return full;
    }
}
