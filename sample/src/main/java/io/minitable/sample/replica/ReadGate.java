package io.minitable.sample.replica;

import io.minitable.core.CellSet;
import io.minitable.core.KeyRange;
import io.minitable.core.Sample;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Decides whether this server can answer a read exactly, and keeps that true while it runs. */
public interface ReadGate {
    /**
     * What a query wants to read.
     *
     * @param keys within one shard
     * @param columnCount how many columns the table had when the query was planned
     * @param unsampledCells those that the shard leaves out. While it is replaced by one with others, a server may have both.
     */
    record Read(long tableId, KeyRange keys, Sample sample, long watermark, int columnCount, CellSet unsampledCells) {}

    /**
     * Admits a read as soon as every floor is at or below its watermark and every frontier at or above.
     * Call it on the loop, where the future also completes.
     *
     * <p>It fails with 72000 if the watermark is below a floor, and with 57P03 if this server has no
     * such replica or has not caught up within {@code patience}. Another replica may do better.
     */
    CompletableFuture<PinnedRead> pin(Read read, Duration patience);
}
