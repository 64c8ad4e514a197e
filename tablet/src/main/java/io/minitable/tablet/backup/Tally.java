package io.minitable.tablet.backup;

import io.minitable.protocol.BackupTaskResult;
import io.minitable.query.fetch.Cancellation;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** Counts the work of one task, holds it to a pace and to its memory, and stops it once it is cancelled. One thread counts, and any may ask. */
final class Tally {
    private static final int STEP_BYTES = 32 << 10;

    private final IntConsumer pace;
    private final TaskMemory memory;
    private final Cancellation cancellation;
    private final AtomicLong rows = new AtomicLong();
    private final AtomicLong fileBytes = new AtomicLong();
    private int stepRows;
    private int stepBytes;

    /** @param pace blocks for as long as so many bytes of rows are to take */
    Tally(IntConsumer pace, TaskMemory memory, Cancellation cancellation) {
        this.memory = memory;
        this.pace = pace;
        this.cancellation = cancellation;
    }

    TaskMemory memory() {
        return memory;
    }

    void countRow(int bytes) {
        stepRows++;
        stepBytes += bytes;
        if (stepBytes >= STEP_BYTES) {
            endStep();
        }
    }

    void countFile(long bytes) {
        fileBytes.addAndGet(bytes);
    }

    /** Also call it after the last row. */
    void endStep() {
        if (stepBytes > 0) {
            pace.accept(stepBytes);
        }
        rows.addAndGet(stepRows);
        stepRows = 0;
        stepBytes = 0;
        cancellation.check();
    }

    BackupTaskResult.Builder soFar() {
        return BackupTaskResult.newBuilder().setRows(rows.get()).setFileBytes(fileBytes.get());
    }
}
