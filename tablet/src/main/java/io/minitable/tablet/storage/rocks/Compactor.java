package io.minitable.tablet.storage.rocks;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/** Frees the space of what was deleted or replaced, and never takes more room for that than the disk has. Every method blocks. */
final class Compactor {
    /** The change log is soonest done, and frees the most for its size. */
    private static final List<Space> ORDER = List.of(Space.CHANGES, Space.STATE, Space.ROWS);

    /** One of RocksDB's own compactions has taken a step's files, has replaced them, or has taken its room. */
    private static final Set<Status.Code> COLLISIONS =
            Set.of(Status.Code.Aborted, Status.Code.InvalidArgument, Status.Code.Undefined);

    private static final Duration PAUSE = Duration.ofMillis(20);
    private static final int MAX_STEPS_A_RECLAIM = 1000;
    private static final int FILES_A_STEP = 4;

    private final RocksStore store;
    private final StoreOptions options;
    private final LongSupplier freeBytes;
    private final MergeSteps steps = new MergeSteps();

    Compactor(RocksStore store, StoreOptions options, LongSupplier freeBytes) {
        this.store = store;
        this.options = options;
        this.freeBytes = freeBytes;
    }

    /** See {@link Store#reclaim}. */
    synchronized void reclaim(RocksDatabase database, Span span) {
        if (!isCramped(tree(database, span.space()))) {
            compactAtOnce(database, span);
            return;
        }
        try {
            reclaimInSteps(database, span);
        } finally {
            database.allowCompactions(span.space(), true);
        }
    }

    private void reclaimInSteps(RocksDatabase database, Span span) {
        store.flush();
        DeadFiles.delete(store, database, span);
        boolean merged = false;
        for (int count = 0; count < MAX_STEPS_A_RECLAIM && !isSmall(span); count++) {
            Store.Compaction step = step(database, span.space(), run -> run.overlaps(span.start(), span.end()), false);
            if (step == Store.Compaction.NONE_FITS) {
                break;
            }
            if (step == Store.Compaction.LEFT_TO_THE_STORE) {
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
            merged = true;
        }
        if (merged) {
            DeadFiles.delete(store, database, span);
        }
        if (!isSmall(span) && isEmpty(span)) {
            throw new StoreException(
                    StoreException.Kind.DISK_FULL, "some are still read, or there is no room to merge them", null);
        }
    }

    private void compactAtOnce(RocksDatabase database, Span span) {
        try (CompactRangeOptions compact = new CompactRangeOptions()
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
            database.run(rocks -> {
                database.fitCompactionsIn(freeBytes.getAsLong(), options);
                rocks.compactRange(database.family(span.space()), span.start(), span.end(), compact);
            });
        }
    }

    private boolean isSmall(Span span) {
        return store.approximateBytes(span) <= options.writeBufferBytes() / 16;
    }

    private boolean isEmpty(Span span) {
        try (StoreCursor rest = store.cursor(span)) {
            return !rest.valid();
        }
    }

    /** See {@link Store#compact}. */
    synchronized Store.Compaction compact(RocksDatabase database) {
        boolean full = freeBytes.getAsLong() < options.reservedBytes();
        Store.Compaction result = Store.Compaction.NONE_FITS;
        for (Space space : ORDER) {
            Store.Compaction step;
            ColumnFamilyMetaData tree = tree(database, space);
            boolean behind = store.isBehind(space);
            if (full || (behind && isCramped(tree))) {
                boolean onlyInDebt = !full
                        && !RocksTuning.isCrowded(
                                tree.levels().getFirst().files().size());
                step = step(database, space, _ -> true, onlyInDebt);
                if (step == Store.Compaction.NONE_FITS && behind && store.isBehind(space)) {
                    step = Store.Compaction.CANNOT_CATCH_UP;
                }
            } else {
                database.allowCompactions(space, true);
                step = behind ? Store.Compaction.LEFT_TO_THE_STORE : Store.Compaction.NONE_FITS;
            }
            if (step == Store.Compaction.DONE) {
                return step;
            }
            if (step != Store.Compaction.NONE_FITS && result != Store.Compaction.LEFT_TO_THE_STORE) {
                result = step;
            }
        }
        return result;
    }

    private static ColumnFamilyMetaData tree(RocksDatabase database, Space space) {
        return database.call(rocks -> rocks.getColumnFamilyMetaData(database.family(space)));
    }

    private static boolean isBeingCompacted(ColumnFamilyMetaData tree) {
        return tree.levels().stream()
                .flatMap(level -> level.files().stream())
                .anyMatch(SstFileMetaData::beingCompacted);
    }

    /** Whether a compaction of RocksDB's own choice might not fit. */
    private boolean isCramped(ColumnFamilyMetaData tree) {
        return options.compactionBytes(freeBytes.getAsLong())
                < Math.min(tree.size() + options.writeBufferBytes(), RocksTuning.maxCompactionBytes(options));
    }

    private Store.Compaction step(
            RocksDatabase database, Space space, Predicate<MergeSteps.Run> wanted, boolean deepestFirst) {
        ColumnFamilyMetaData tree = tree(database, space);
        if (isBeingCompacted(tree)) {
            return Store.Compaction.LEFT_TO_THE_STORE;
        }
        long obsoleteBytes = database.call(rocks -> rocks.getLongProperty("rocksdb.obsolete-sst-files-size"));
        long free = freeBytes.getAsLong();
        // Deletes wait for the change log to be freed, and a step there writes little of what it reads.
        long limitBytes =
                space == Space.CHANGES && free < options.reservedBytes() ? free / 3 * 2 : options.compactionBytes(free);
        // Flushes go on meanwhile, and RocksDB refuses a step that no longer fits.
        long roomBytes = limitBytes / 16 * 15;
        if (obsoleteBytes > roomBytes / 2) {
            return Store.Compaction.LEFT_TO_THE_STORE;
        }
        long fileBytes = Math.min(options.writeBufferBytes(), Math.ceilDiv(roomBytes, FILES_A_STEP));
        Optional<MergeSteps.Step> next = steps.next(tree.levels(), wanted, deepestFirst, roomBytes, fileBytes);
        // For a second after each of its own that does not fit, RocksDB deletes no new file.
        database.allowCompactions(space, next.isEmpty());
        return next.map(step -> take(database, space, step, limitBytes)).orElse(Store.Compaction.NONE_FITS);
    }

    private Store.Compaction take(RocksDatabase database, Space space, MergeSteps.Step step, long limitBytes) {
        boolean isFine = step.blockBytes() < RocksTuning.BLOCK_BYTES;
        try {
            if (isFine) {
                database.setBlockBytes(space, step.blockBytes());
            }
            return database.call(rocks -> {
                database.limitCompactionsTo(limitBytes);
                return run(rocks, database.family(space), step);
            });
        } finally {
            if (isFine) {
                database.setBlockBytes(space, RocksTuning.BLOCK_BYTES);
            }
        }
    }

    private Store.Compaction run(RocksDB rocks, ColumnFamilyHandle family, MergeSteps.Step step)
            throws RocksDBException {
        try (CompactionOptions output = new CompactionOptions()
                .setCompression(CompressionType.DISABLE_COMPRESSION_OPTION)
                .setOutputFileSizeLimit(step.fileBytes())) {
            rocks.compactFiles(output, family, step.files(), step.toLevel(), 0, null);
            steps.noteTaken(step);
            return Store.Compaction.DONE;
        } catch (RocksDBException e) {
            if (e.getStatus() == null || !COLLISIONS.contains(e.getStatus().getCode())) {
                throw e;
            }
            return Store.Compaction.LEFT_TO_THE_STORE;
        }
    }
}
