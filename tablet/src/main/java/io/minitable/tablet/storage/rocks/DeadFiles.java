package io.minitable.tablet.storage.rocks;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Deletes the table files that hold nothing but deleted keys, which takes no room. RocksDB does that at once, and heeds neither
 * snapshots nor the older values that those files' tombstones hide. So the keys first get a tombstone of their own, which is
 * durable, stays in level 0, where no file is deleted, and is seen by every snapshot.
 */
final class DeadFiles {
    private static final Duration SNAPSHOT_PATIENCE = Duration.ofSeconds(5);
    private static final Duration SNAPSHOT_POLL = Duration.ofMillis(50);

    private DeadFiles() {}

    /**
     * Takes all from the span's start up to the next key that exists, since a file may hold several tablets. Nothing else may
     * begin a manual compaction meanwhile, and the caller allows RocksDB's own again.
     */
    static void delete(RocksStore store, RocksDatabase database, Span span) {
        if (!enclosesAFile(database, gap(store, span)) || database.call(DeadFiles::hasOldSnapshot)) {
            return;
        }
        database.allowCompactions(span.space(), false);
        Span gap;
        long sequence;
        long ingested;
        synchronized (store) {
            gap = gap(store, span);
            if (!enclosesAFile(database, gap)) {
                return;
            }
            store.write(batch -> batch.delete(gap));
            sequence = database.call(RocksDB::getLatestSequenceNumber);
            ingested = store.ingestedFiles();
        }
        store.flush();
        while (database.call(rocks -> hasSnapshotBefore(rocks, sequence))) {
            if (database.call(DeadFiles::hasOldSnapshot)) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(SNAPSHOT_POLL);
        }
        synchronized (store) {
            // Only by ingestion can a new row have passed level 0.
            if (store.ingestedFiles() == ingested) {
                database.run(rocks -> rocks.deleteFilesInRanges(
                        database.family(span.space()), List.of(gap.start(), gap.end()), false));
            }
        }
    }

    private static Span gap(RocksStore store, Span span) {
        Span rest = Span.from(span.space(), span.start());
        try (StoreCursor next = store.cursor(rest)) {
            return next.valid() ? new Span(span.space(), span.start(), next.key()) : rest;
        }
    }

    private static boolean enclosesAFile(RocksDatabase database, Span gap) {
        return database.call(rocks -> rocks.getColumnFamilyMetaData(database.family(gap.space()))).levels().stream()
                .skip(1)
                .flatMap(level -> level.files().stream())
                .anyMatch(file -> Arrays.compareUnsigned(gap.start(), file.smallestKey()) <= 0
                        && Arrays.compareUnsigned(file.largestKey(), gap.end()) < 0);
    }

    private static boolean hasSnapshotBefore(RocksDB rocks, long sequence) throws RocksDBException {
        long oldest = rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
        return oldest != 0 && oldest < sequence;
    }

    private static boolean hasOldSnapshot(RocksDB rocks) throws RocksDBException {
        long seconds = rocks.getLongProperty("rocksdb.oldest-snapshot-time");
        return seconds != 0
                && Instant.ofEpochSecond(seconds).plus(SNAPSHOT_PATIENCE).isBefore(Instant.now());
    }
}
