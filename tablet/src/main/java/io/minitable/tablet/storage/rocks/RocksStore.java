package io.minitable.tablet.storage.rocks;

import io.minitable.core.DurableFiles;
import io.minitable.rpc.net.ThreadPriority;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.LockPages;
import io.minitable.tablet.storage.RowFile;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreHealth;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.tablet.storage.StoreSnapshot;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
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
    private final ReadOptions withoutFiles;
    private final AtomicLong rowFiles = new AtomicLong();

    private final LockPages lockPages;
    private final LongSupplier freeBytes;
    private final Compactor compactor;
    private final ManifestMark manifestMark;
    private final FileProbe fileProbe = new FileProbe(FileProbe.TIME_A_CALL);

    /** Reused, as it keeps the memory of its largest batch. Guarded by this object's monitor. */
    private WriteBatch pending;

    /**
     * The size at which a flush is due. Servers that start together, or flush for the same new table, fill their buffers together, and
     * would all flush at once for ever after. So after anything but a due flush, the next comes early by chance.
     */
    private volatile long dueBytes;

    private volatile boolean isFlushDue;

    private long ingestedFiles;
    private volatile boolean stoppedByRead;
    private volatile RocksDatabase database;
    private volatile Scrub scrub;

    /** Opens or creates the store. One that is too corrupt to open is set aside, as by {@link #reset}. */
    public RocksStore(Path directory, StoreOptions options) {
        this(directory, options, directory.toFile()::getUsableSpace);
    }

    RocksStore(Path directory, StoreOptions options, LongSupplier freeBytes) {
        this.directory = directory;
        this.freeBytes = freeBytes;
        this.lockPages = new LockPages(options.lockPageBytes(), this::newScratchName);
        try {
            DurableFiles.createFolders(directory);
            deleteRowFiles(directory);
            this.options = options.forDisk(Files.getFileStore(directory).getTotalSpace());
            diskId = (Long) Files.getAttribute(directory, "unix:dev");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        manifestMark = new ManifestMark(directory);
        manifestMark.keepFilesIfCut();
        database = openOrSetAside();
        lowerFlushes();
        dueBytes = earlyBytes();
        scrub = new Scrub(directory);
        database.run(_ -> database.fitCompactionsIn(freeBytes.getAsLong(), this.options));
        compactor = new Compactor(this, this.options, freeBytes);
        withoutLog = new WriteOptions().setDisableWAL(true);
        withoutFiles = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);
        pending = RocksLibrary.newProtectedBatch();
    }

    /** A start deletes any such file. */
    private Path newScratchName() {
        return directory.resolve(rowFiles.incrementAndGet() + ROW_FILE_SUFFIX);
    }

    private long earlyBytes() {
        return ThreadLocalRandom.current().nextLong(options.writeBufferBytes() / 4, options.writeBufferBytes() + 1);
    }

    /** A flush takes a core for half a second, and is due long before anything waits for it. */
    private static void lowerFlushes() {
        try {
            ThreadPriority.lowerNamed("rocksdb:high");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void deleteRowFiles(Path directory) throws IOException {
        try (var leftovers = Files.newDirectoryStream(directory, "*" + ROW_FILE_SUFFIX)) {
            for (Path leftover : leftovers) {
                Files.delete(leftover);
            }
        }
    }

    private RocksDatabase openOrSetAside() {
        try {
            return open();
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.CORRUPT) {
                throw e;
            }
            LOG.error("{} is corrupt", directory, e);
            DamagedStores.setAside(directory);
            return open();
        }
    }

    private RocksDatabase open() {
        RocksDatabase opened = new RocksDatabase(
                directory, options, false, new UnreadableFiles(UnreadableFiles.PATIENCE, this::hasRoomForACopy));
        manifestMark.advance();
        return opened;
    }

    /** Whether the store could be fetched again while it lies aside. */
    boolean hasRoomForACopy() {
        return freeBytes.getAsLong() - options.reservedBytes() >= bytesOf(tableFiles());
    }

    private File[] tableFiles() {
        return Objects.requireNonNullElse(
                directory.toFile().listFiles((_, name) -> name.endsWith(".sst")), new File[0]);
    }

    private static long bytesOf(File[] files) {
        return Arrays.stream(files).mapToLong(File::length).sum();
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        RocksDatabase open = database;
        return open.unreadable().outlast(() -> open.call(rocks -> rocks.get(open.family(space), key)));
    }

    /** For a block that is not cached, RocksDB fails or gives an empty value, depending on the kind of block. */
    @Override
    public Optional<Found> getFromMemory(Space space, byte[] key) {
        RocksDatabase open = database;
        try {
            return open.call(rocks -> {
                try {
                    byte[] value = rocks.get(open.family(space), withoutFiles, key);
                    return value != null && value.length == 0 ? Optional.empty() : Optional.of(new Found(value));
                } catch (RocksDBException _) {
                    // The ordinary get that follows meets any real fault again, and reports it.
                    return Optional.<Found>empty();
                }
            });
        } catch (StoreException closed) {
            return Optional.empty();
        }
    }

    @Override
    public StoreCursor cursor(Span span) {
        return new PatientCursor(snapshot(), span, database.unreadable());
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
        return RocksRowFile.create(this, database, directory.resolve(rowFiles.incrementAndGet() + ROW_FILE_SUFFIX));
    }

    /** Like a write, it holds this object's monitor. */
    synchronized void ingest(RocksDatabase open, Path file) {
        ingestedFiles++;
        try (IngestExternalFileOptions linking = new IngestExternalFileOptions().setMoveFiles(true)) {
            open.run(rocks -> rocks.ingestExternalFile(open.family(Space.ROWS), List.of(file.toString()), linking));
        }
    }

    synchronized long ingestedFiles() {
        return ingestedFiles;
    }

    @Override
    public StoreSnapshot snapshot() {
        RocksDatabase open = database;
        return open.call(rocks -> new RocksSnapshot(open, rocks));
    }

    @Override
    public void flush() {
        RocksDatabase open = database;
        dueBytes = isFlushDue ? options.writeBufferBytes() : earlyBytes();
        isFlushDue = false;
        try (FlushOptions flush = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            open.run(rocks -> rocks.flush(flush, open.families()));
        }
        manifestMark.advance();
        releaseBatchMemory();
    }

    private synchronized void releaseBatchMemory() {
        if (pending.isOwningHandle()) {
            pending.close();
            pending = RocksLibrary.newProtectedBatch();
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
        compactor.reclaim(database, span);
    }

    @Override
    public Compaction compact() {
        return compactor.compact(database);
    }

    @Override
    public long probe() {
        database.unreadable().retry();
        File[] files = tableFiles();
        fileProbe.read(files);
        return bytesOf(files);
    }

    @Override
    public void scrub() {
        database.run(rocks -> {
            rocks.disableFileDeletions();
            try {
                scrub.verifyNextFile(rocks);
            } finally {
                rocks.enableFileDeletions();
            }
        });
    }

    @Override
    public LockPages lockPages() {
        return lockPages;
    }

    @Override
    public Duration scrubAge() {
        return scrub.age();
    }

    @Override
    public StoreHealth health() {
        RocksDatabase open = database;
        return open.call(rocks -> {
            long buffers = 0;
            long activeBytes = 0;
            long bufferedBytes = 0;
            int files = 0;
            for (ColumnFamilyHandle family : open.families()) {
                buffers = Math.max(buffers, rocks.getLongProperty(family, "rocksdb.num-immutable-mem-table"));
                activeBytes += rocks.getLongProperty(family, "rocksdb.cur-size-active-mem-table");
                bufferedBytes += rocks.getLongProperty(family, "rocksdb.cur-size-all-mem-tables");
                files = Math.max(files, level0Files(rocks, family));
            }
            long unmerged = unmergedBytes(rocks, open.family(Space.ROWS));
            boolean behind = RocksTuning.isCrowded(files) || isInDebt(rocks, open.family(Space.ROWS), unmerged);
            long free = freeBytes.getAsLong();
            open.fitCompactionsIn(free, options);
            // RocksDB would soon flush by itself.
            boolean crammed =
                    !StoreHealth.hasRoomToFlush(bufferedBytes, free) && activeBytes >= options.writeBufferBytes() / 2;
            isFlushDue = activeBytes >= Math.min(dueBytes, free / 4);
            return new StoreHealth(
                    crammed ? StoreHealth.Backlog.FULL : RocksTuning.backlog(buffers, files, behind),
                    buffers + " write buffers to flush, " + files + " files in level 0 and " + (unmerged >> 20)
                            + " MB to merge",
                    behind,
                    isFlushDue,
                    bufferedBytes,
                    rocks.getLongProperty(open.family(Space.CHANGES), "rocksdb.live-sst-files-size"),
                    diskId,
                    open.fileBytes(),
                    free);
        });
    }

    /** Whether writes are held for the compactions of this space. */
    boolean isBehind(Space space) {
        RocksDatabase open = database;
        return open.call(rocks -> RocksTuning.isCrowded(level0Files(rocks, open.family(space)))
                || (space == Space.ROWS
                        && isInDebt(rocks, open.family(space), unmergedBytes(rocks, open.family(space)))));
    }

    private static int level0Files(RocksDB rocks, ColumnFamilyHandle family) throws RocksDBException {
        return Integer.parseInt(rocks.getProperty(family, "rocksdb.num-files-at-level0"));
    }

    private static long unmergedBytes(RocksDB rocks, ColumnFamilyHandle rows) throws RocksDBException {
        return rocks.getLongProperty(rows, "rocksdb.live-sst-files-size")
                - rocks.getLongProperty(rows, "rocksdb.estimate-live-data-size");
    }

    /** Writes are held only for work that RocksDB means to do. */
    private boolean isInDebt(RocksDB rocks, ColumnFamilyHandle rows, long unmerged) throws RocksDBException {
        long merged = rocks.getLongProperty(rows, "rocksdb.live-sst-files-size") - unmerged;
        return unmerged > RocksTuning.maxUnmergedBytes(options, merged)
                && rocks.getLongProperty(rows, "rocksdb.estimate-pending-compaction-bytes") > 0;
    }

    @Override
    public boolean isCorrupt() {
        return database.corrupt();
    }

    @Override
    public boolean isUnreadable() {
        return database.unreadable().any();
    }

    @Override
    public boolean acceptsWrites() {
        if (stoppedByRead) {
            // RocksDB never resumes after that, and would only repeat the error.
            return false;
        }
        // A write is the only way to learn of a failed flush: the Java binding throws before it calls a listener.
        try (WriteBatch nothing = new WriteBatch()) {
            database.run(rocks -> rocks.write(withoutLog, nothing));
            return true;
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.OTHER) {
                throw e;
            }
            stoppedByRead = e.kind() == StoreException.Kind.UNREADABLE;
            return false;
        }
    }

    @Override
    public boolean needsRestart() {
        return stoppedByRead && !isUnreadable() && !isCorrupt();
    }

    @Override
    public List<DamagedStore> openSetAside() {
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
        stoppedByRead = false;
        database = open();
        scrub = new Scrub(directory);
    }

    @Override
    public synchronized void close() {
        database.close();
        pending.close();
        withoutLog.close();
        withoutFiles.close();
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
