package io.minitable.tablet.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.minitable.core.SystemError;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.Status;

/**
 * One open RocksDB. Touching a closed one would crash the process, so every use goes through {@link
 * #call}, which fails cleanly instead, and closing first releases what readers still hold.
 */
final class RocksDatabase implements AutoCloseable {
    /** A use of the native database. */
    interface Call<T> {
        T apply(RocksDB rocks) throws RocksDBException;
    }

    /** The same, without a result. */
    interface Action {
        void apply(RocksDB rocks) throws RocksDBException;
    }

    /** RocksDB's own words for a file that is missing or cannot be read. After a failed write, the files that it lists are sound. */
    private static final Pattern FAILED_READ = Pattern.compile(
            "(?i:while (?:pread|prefetching|reading file|stat a file|open a file for random read|opening (?:a )?file for sequentially))"
                    + ".*/(\\d+\\.(?:sst|log|incoming)|[A-Z]+(?:-\\d+)?): ");

    private static final long UNLIMITED_BYTES = 1L << 60;

    private final StampedLock lock = new StampedLock();
    private final Set<Action> releases = ConcurrentHashMap.newKeySet();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final Map<Space, Boolean> compacting = new EnumMap<>(Maps.toMap(List.of(Space.values()), _ -> true));
    private final Path directory;
    private final UnreadableFiles unreadable;
    private final RocksTuning tuning;
    private final DBOptions databaseOptions;
    private final ColumnFamilyOptions rowOptions;
    private final SstFileManager files;
    private final RocksDB rocks;
    private volatile boolean corrupt;

    private boolean closed;

    /** One that is damaged is only read, and is opened without checks. */
    RocksDatabase(Path directory, StoreOptions options, boolean isDamaged, UnreadableFiles unreadable) {
        this.directory = directory;
        this.unreadable = unreadable;
        RocksLibrary.load();
        tuning = new RocksTuning(options);
        databaseOptions = tuning.database();
        rowOptions = tuning.family(Space.ROWS);
        List<ColumnFamilyDescriptor> descriptors = Arrays.stream(Space.values())
                .map(space -> new ColumnFamilyDescriptor(
                        name(space), space == Space.ROWS ? rowOptions : tuning.family(space)))
                .toList();
        try {
            files = tuning.own(new SstFileManager(Env.getDefault()));
            // No compaction begins before the room is known.
            files.setMaxAllowedSpaceUsage(UNLIMITED_BYTES);
            files.setCompactionBufferSize(UNLIMITED_BYTES);
            rocks = isDamaged
                    ? RocksDB.openReadOnly(
                            databaseOptions.setParanoidChecks(false), directory.toString(), descriptors, families)
                    : unreadable.outlast(() -> open(descriptors));
        } catch (RocksDBException e) {
            tuning.close();
            throw translate(e);
        } catch (StoreException e) {
            tuning.close();
            throw e;
        }
    }

    private RocksDB open(List<ColumnFamilyDescriptor> descriptors) {
        try {
            return RocksDB.open(databaseOptions.setSstFileManager(files), directory.toString(), descriptors, families);
        } catch (RocksDBException e) {
            throw translate(e);
        }
    }

    private static byte[] name(Space space) {
        return space == Space.STATE
                ? RocksDB.DEFAULT_COLUMN_FAMILY
                : space.name().toLowerCase(Locale.ROOT).getBytes(UTF_8);
    }

    @SuppressWarnings("EnumOrdinal") // The handles were opened in the order of the spaces.
    ColumnFamilyHandle family(Space space) {
        return families.get(space.ordinal());
    }

    List<ColumnFamilyHandle> families() {
        return families;
    }

    /** Inside a call: the bytes of all table files, with those that compactions have written so far. */
    long fileBytes() {
        return files.getTotalSize();
    }

    /**
     * Inside a call: lets a compaction begin only if the disk has room for as much as it reads. RocksDB would also fail a
     * flush that passes its limit, so that is out of reach, and compactions are told to keep clear of most of it.
     */
    void fitCompactionsIn(long freeBytes, StoreOptions options) {
        limitCompactionsTo(options.compactionBytes(freeBytes));
    }

    void limitCompactionsTo(long bytes) {
        files.setCompactionBufferSize(Math.max(0, UNLIMITED_BYTES - fileBytes() - bytes));
    }

    /** Lets RocksDB begin compactions of its own choice, as it does at first, or not. For one thread at a time. */
    void allowCompactions(Space space, boolean allowed) {
        // A failure leaves it unknown.
        if (!Objects.equals(compacting.remove(space), allowed)) {
            run(open -> open.setOptions(
                    family(space),
                    MutableColumnFamilyOptions.builder()
                            .setDisableAutoCompactions(!allowed)
                            .build()));
        }
        compacting.put(space, allowed);
    }

    /** Sets the size of the blocks of the files that are begun from now on. */
    void setBlockBytes(Space space, int bytes) {
        MutableColumnFamilyOptions change = RocksTuning.blocksOf(bytes);
        run(open -> open.setOptions(family(space), change));
    }

    /** Inside a call: options for a file in the format of the rows, which the caller closes. */
    Options rowFileOptions() {
        return new Options(databaseOptions, rowOptions);
    }

    boolean corrupt() {
        return corrupt || unreadable.anyLost();
    }

    UnreadableFiles unreadable() {
        return unreadable;
    }

    <T> T call(Call<T> call) {
        long stamp = lock.readLock();
        try {
            if (closed) {
                throw new StoreException(StoreException.Kind.CLOSED, "the store was closed", null);
            }
            return call.apply(rocks);
        } catch (RocksDBException e) {
            throw translate(e);
        } finally {
            lock.unlockRead(stamp);
        }
    }

    void run(Action action) {
        call(open -> {
            action.apply(open);
            return true;
        });
    }

    /** Inside a call: returns what runs {@code release} once, unless closing the database has done so. */
    Runnable releaseOnce(Action release) {
        releases.add(release);
        return () -> {
            long stamp = lock.readLock();
            try {
                if (releases.remove(release)) {
                    release.apply(rocks);
                }
            } catch (RocksDBException e) {
                throw translate(e);
            } finally {
                lock.unlockRead(stamp);
            }
        };
    }

    StoreException translate(RocksDBException e) {
        StoreException.Kind kind = kind(e);
        Matcher read = FAILED_READ.matcher(String.valueOf(e.getMessage()));
        if (kind == StoreException.Kind.UNREADABLE && read.find()) {
            unreadable.note(directory.resolve(read.group(1)), String.valueOf(e.getMessage()));
        }
        if (kind == StoreException.Kind.CORRUPT) {
            corrupt = true;
        }
        return new StoreException(kind, "RocksDB: " + e.getMessage(), e);
    }

    private static StoreException.Kind kind(RocksDBException failure) {
        Status status = failure.getStatus();
        if (status == null || SystemError.DENIED.caused(failure)) {
            return StoreException.Kind.OTHER;
        }
        if (status.getSubCode() == Status.SubCode.NoSpace || SystemError.FULL_DISK.caused(failure)) {
            return StoreException.Kind.DISK_FULL;
        }
        if (FAILED_READ.matcher(String.valueOf(failure.getMessage())).find()) {
            return SystemError.MISSING.caused(failure) ? StoreException.Kind.CORRUPT : StoreException.Kind.UNREADABLE;
        }
        return switch (status.getCode()) {
            case Corruption -> StoreException.Kind.CORRUPT;
            case ShutdownInProgress -> StoreException.Kind.CLOSED;
            default -> StoreException.Kind.OTHER;
        };
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        // Ends a long flush or compaction, which holds the lock.
        rocks.cancelAllBackgroundWork(false);
        long stamp = lock.writeLock();
        try {
            closed = true;
            for (Action release : releases) {
                release.apply(rocks);
            }
            releases.clear();
            rocks.close();
            tuning.close();
        } catch (RocksDBException e) {
            throw translate(e);
        } finally {
            lock.unlockWrite(stamp);
        }
    }
}
