package io.minitable.duckdb.worker;

import io.minitable.duckdb.RowScan;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.WorkerPage;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** The node's end of a scan. Several threads read its pieces at once, and none does after it is closed. */
final class ServedScan implements AutoCloseable {
    private final RowScan rows;
    private final Map<Long, Iterator<RowBatch>> byReader = new ConcurrentHashMap<>();
    private final ReadWriteLock reading = new ReentrantReadWriteLock();
    private boolean isClosed;
    private volatile @Nullable RuntimeException failure;

    ServedScan(RowScan rows) {
        this.rows = rows;
    }

    /** Null if the scan is closed or has failed. */
    @Nullable
    WorkerPage next(long reader, int piece) {
        reading.readLock().lock();
        try {
            if (isClosed) {
                return null;
            }
            Iterator<RowBatch> batches = byReader.remove(reader);
            batches = batches == null ? rows.pieces().get(piece).get() : batches;
            var page = WorkerPage.newBuilder().setRows(batches.next()).setMore(batches.hasNext());
            if (page.getMore()) {
                byReader.put(reader, batches);
            }
            return page.build();
        } catch (RuntimeException thrown) {
            failure = thrown;
            return null;
        } finally {
            reading.readLock().unlock();
        }
    }

    /** Throws what a piece has thrown. */
    void check() {
        RuntimeException thrown = failure;
        if (thrown != null) {
            throw thrown;
        }
    }

    @Override
    public void close() {
        reading.writeLock().lock();
        try {
            isClosed = true;
        } finally {
            reading.writeLock().unlock();
        }
    }
}
