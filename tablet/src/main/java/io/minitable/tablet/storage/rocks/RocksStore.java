package io.minitable.tablet.storage.rocks;

import io.minitable.core.DurableFiles;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.RowFile;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreHealth;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.tablet.storage.StoreSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store on RocksDB: a column family for each space, flushed together, and no write-ahead log. */
public final class RocksStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
    private static final String ROW_FILE_SUFFIX = ".incoming";

    private final Path directory;
    private final StoreOptions options;
    private final long diskId;
    private final WriteOptions withoutLog;
    private final AtomicLong rowFiles = new AtomicLong();

    /** Those under way. They are what frees a full disk, and their output is far smaller than RocksDB would allow for. */
    private final AtomicLong reclaims = new AtomicLong();

    /** Reused, as it keeps the memory of its largest batch. Guarded by this object's monitor. */
    private WriteBatch pending;

    private volatile RocksDatabase database;
    private String lastScrubbedFile = "";

    /** Opens or creates the store. One that is too corrupt to open is set aside, as by {@link #reset}. */
    public RocksStore(Path directory, StoreOptions options) {
        this.directory = directory;
        try {
            DurableFiles.createFolders(directory);
            deleteRowFiles(directory);
            this.options = options.forDisk(Files.getFileStore(directory).getTotalSpace());
            diskId = (Long) Files.getAttribute(directory, "unix:dev");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        database = openOrSetAside(directory, this.options);
        withoutLog = new WriteOptions().setDisableWAL(true);
        pending = new WriteBatch();
    }

    private static void deleteRowFiles(Path directory) throws IOException {
        try (var leftovers = Files.newDirectoryStream(directory, "*" + ROW_FILE_SUFFIX)) {
            for (Path leftover : leftovers) {
                Files.delete(leftover);
            }
        }
    }

    private static RocksDatabase openOrSetAside(Path directory, StoreOptions options) {
        try {
            return new RocksDatabase(directory, options);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.CORRUPT) {
                throw e;
            }
            LOG.error("{} is corrupt", directory, e);
            DamagedStores.setAside(directory);
            return new RocksDatabase(directory, options);
        }
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        RocksDatabase open = database;
        return open.call(rocks -> rocks.get(open.family(space), key));
    }

    @Override
    public StoreCursor cursor(Span span) {
        return RocksCursor.open(database, null, span);
    }

    @Override
    public synchronized void write(Consumer<Batch> edits) {
        RocksDatabase open = database;
        open.run(rocks -> {
            pending.clear();
            edits.accept(new RocksBatch(open, pending));
            rocks.write(withoutLog, pending);
        });
    }

    @Override
    public RowFile newRowFile(Span span) {
        return RocksRowFile.create(database, directory.resolve(rowFiles.incrementAndGet() + ROW_FILE_SUFFIX));
    }

    @Override
    public StoreSnapshot snapshot() {
        RocksDatabase open = database;
        return open.call(rocks -> new RocksSnapshot(open, rocks));
    }

    @Override
    public void flush() {
        RocksDatabase open = database;
        try (FlushOptions flush = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            open.run(rocks -> rocks.flush(flush, open.families()));
        }
        releaseBatchMemory();
    }

    private synchronized void releaseBatchMemory() {
        if (pending.isOwningHandle()) {
            pending.close();
            pending = new WriteBatch();
        }
    }

    @Override
    public long approximateBytes(Span span) {
        RocksDatabase open = database;
        try (Slice start = new Slice(span.start());
                Slice end = new Slice(span.end())) {
            return open.call(rocks -> rocks.getApproximateSizes(
                            open.family(span.space()),
                            List.of(new Range(start, end)),
                            SizeApproximationFlag.INCLUDE_FILES,
                            SizeApproximationFlag.INCLUDE_MEMTABLES)[0]);
        }
    }

    @Override
    public void reclaim(Span span) {
        RocksDatabase open = database;
        reclaims.incrementAndGet();
        try (CompactRangeOptions compact = new CompactRangeOptions()
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
            open.run(rocks -> {
                open.fitCompactionsIn(Long.MAX_VALUE, options.writeBufferBytes());
                rocks.compactRange(open.family(span.space()), span.start(), span.end(), compact);
            });
        } finally {
            reclaims.decrementAndGet();
        }
    }

    @Override
    public void scrub() {
        database.run(rocks -> {
            rocks.disableFileDeletions();
            try {
                verifyNextFile(rocks);
            } finally {
                rocks.enableFileDeletions();
            }
        });
    }

    private void verifyNextFile(RocksDB rocks) throws RocksDBException {
        lastScrubbedFile = rocks.getLiveFilesMetaData().stream()
                .map(LiveFileMetaData::fileName)
                .filter(name -> name.compareTo(lastScrubbedFile) > 0)
                .min(Comparator.naturalOrder())
                .orElse("");
        if (!lastScrubbedFile.isEmpty()) {
            try (Options defaults = new Options();
                    SstFileReader reader = new SstFileReader(defaults)) {
                reader.open(directory + lastScrubbedFile);
                reader.verifyChecksum();
            }
        }
    }

    @Override
    public StoreHealth health() {
        RocksDatabase open = database;
        return open.call(rocks -> {
            long buffers = 0;
            long bufferedBytes = 0;
            int files = 0;
            for (ColumnFamilyHandle family : open.families()) {
                buffers = Math.max(buffers, rocks.getLongProperty(family, "rocksdb.num-immutable-mem-table"));
                bufferedBytes += rocks.getLongProperty(family, "rocksdb.cur-size-active-mem-table");
                files = Math.max(files, Integer.parseInt(rocks.getProperty(family, "rocksdb.num-files-at-level0")));
            }
            ColumnFamilyHandle rows = open.family(Space.ROWS);
            long merged = rocks.getLongProperty(rows, "rocksdb.estimate-live-data-size");
            long unmerged = rocks.getLongProperty(rows, "rocksdb.live-sst-files-size") - merged;
            // Writes are held only for work that RocksDB means to do.
            boolean inDebt = unmerged > RocksTuning.maxUnmergedBytes(options, merged)
                    && rocks.getLongProperty(rows, "rocksdb.estimate-pending-compaction-bytes") > 0;
            long freeBytes = directory.toFile().getUsableSpace();
            open.fitCompactionsIn(reclaims.get() > 0 ? Long.MAX_VALUE : freeBytes, options.writeBufferBytes());
            return new StoreHealth(
                    RocksTuning.backlog(buffers, files, inDebt),
                    buffers + " write buffers to flush, " + files + " files in level 0 and " + (unmerged >> 20)
                            + " MB to merge",
                    bufferedBytes >= options.writeBufferBytes(),
                    diskId,
                    open.fileBytes(),
                    freeBytes);
        });
    }

    @Override
    public boolean isCorrupt() {
        return database.corrupt();
    }

    @Override
    public boolean acceptsWrites() {
        // A write is the only way to learn of a failed flush: the Java binding throws before it calls a listener.
        try {
            write(_ -> {});
            return true;
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.OTHER) {
                throw e;
            }
            return false;
        }
    }

    @Override
    public List<StoreSnapshot> openSetAside() {
        return DamagedStores.openBeside(directory);
    }

    @Override
    public void reset() {
        try {
            // Copies can fill each other's holes only if they have the same rows, as the latest ones are likeliest to.
            flush();
        } catch (StoreException e) {
            LOG.warn("The damaged store cannot be flushed: {}", e.getMessage());
        }
        database.close();
        DamagedStores.setAside(directory);
        database = new RocksDatabase(directory, options);
    }

    @Override
    public synchronized void close() {
        database.close();
        pending.close();
        withoutLog.close();
    }

    private record RocksBatch(RocksDatabase database, WriteBatch batch) implements Batch {
        @Override
        public void put(Space space, byte[] key, byte[] value) {
            try {
                batch.put(database.family(space), key, value);
            } catch (RocksDBException e) {
                throw database.translate(e);
            }
        }

        @Override
        public void delete(Space space, byte[] key) {
            try {
                batch.delete(database.family(space), key);
            } catch (RocksDBException e) {
                throw database.translate(e);
            }
        }

        @Override
        public void delete(Span span) {
            try {
                batch.deleteRange(database.family(span.space()), span.start(), span.end());
            } catch (RocksDBException e) {
                throw database.translate(e);
            }
        }
    }
}
