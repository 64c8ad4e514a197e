package io.minitable.sample.store;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoreManifest;
import io.minitable.protocol.StoredRow;
import io.minitable.rpc.Messages;
import io.minitable.sample.replica.ShardStore;
import io.minitable.sample.replica.StoreExport;
import io.minitable.sample.store.Checkpoints.BandCheckpoint;
import io.minitable.vector.block.BandBlocks;
import io.minitable.vector.block.RowDecoder;
import io.minitable.vector.block.ShardColumns;
import io.minitable.vector.block.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard replica's store: bands of column blocks, in a folder of its own. */
public final class ColumnShard implements ShardStore {
    private static final Logger LOG = LoggerFactory.getLogger(ColumnShard.class);

    /** For the queued changes, and again for the blocks that a full disk has left in memory. */
    private static final long MAX_BACKLOG_BYTES = 64L << 20;

    /** Rows that came in bulk or were only copied count as so much less unsaved, since they are cheap to get again. */
    private static final int BULK_ROWS_FOR_A_CHANGE = 500;

    private final Path folder;
    private final Leases leases;
    private final Helpers helpers;
    private final QueueBudget budget;
    private final ShardColumns columns;
    private final BlockFiles files;
    private final Checkpoints checkpoints;
    private final Upkeep upkeep;
    private final Map<Long, ColumnBand> bands = new ConcurrentSkipListMap<>();
    private final Map<Leases.Lease, Consumer<MinitableException>> readers = new ConcurrentHashMap<>();
    private final AtomicLong unsavedRows = new AtomicLong();
    private final AtomicLong copiedRows = new AtomicLong();

    /** Shared by all that writes, so that nothing touches the folder once the store is closed. */
    private final ReadWriteLock writing = new ReentrantReadWriteLock();

    private volatile boolean damaged;
    private volatile boolean closed;

    /** Opens the folder's last checkpoint, and writes nothing. */
    ColumnShard(
            Path folder,
            Function<Optional<TableSchema>, TableSchema> schema,
            Leases leases,
            NativeMemory memory,
            Helpers helpers,
            QueueBudget budget) {
        Optional<StoreManifest> manifest = Checkpoints.manifestIn(folder);
        this.folder = folder;
        this.leases = leases;
        this.helpers = helpers;
        this.budget = budget;
        this.columns = new ShardColumns(
                schema.apply(manifest.map(saved -> Messages.schema(saved.getSchema()))), memory, this::foundDamage);
        this.files = new BlockFiles(folder, columns, leases, memory);
        this.checkpoints = new Checkpoints(folder, columns, files);
        try {
            for (BandCheckpoint band :
                    manifest.isEmpty() ? List.<BandCheckpoint>of() : checkpoints.load(manifest.get(), memory)) {
                bands.put(band.id(), new ColumnBand(columns, files, helpers, band.state(), band.frontiers()));
            }
        } catch (IOException e) {
            files.close();
            throw MinitableException.ofDisk("opening " + folder, e);
        } catch (RuntimeException failure) {
            files.close();
            throw failure;
        }
        files.checkpointEnded();
        this.upkeep = new Upkeep(bands.values(), columns, files.inUse());
    }

    void deleteUnsavedFiles() {
        try {
            checkpoints.deleteOtherFiles();
        } catch (IOException e) {
            throw MinitableException.ofDisk("clearing " + folder, e);
        }
    }

    public TableSchema schema() {
        return columns.schema();
    }

    /**
     * Opens a read of the rows in some bands, at a timestamp that is pinned during this call. It blocks while the queued
     * changes up to that are applied. It fails with 57P03 if the store or a band is gone.
     *
     * @param stopper is called if the store is closed first. It asks the reader, without blocking, to close the view.
     */
    public ShardView view(ShardView.Scope scope, List<Long> bandIds, Consumer<MinitableException> stopper) {
        Leases.Lease lease = leases.take();
        readers.put(lease, stopper);
        Runnable release = () -> {
            readers.remove(lease);
            lease.close();
        };
        try {
            List<BandBlocks> read = new ArrayList<>();
            for (long bandId : bandIds) {
                ColumnBand band = band(bandId);
                if (band.lacksChangesUpTo(scope.at())) {
                    write(() -> band.applyUpTo(scope.at()));
                }
                read.add(band.state().blocks());
                if (closed || damaged || !band.equals(bands.get(bandId))) {
                    throw gone();
                }
            }
            lease.limit();
            return new ShardView(columns.schema(), scope, read, release);
        } catch (RuntimeException failure) {
            release.run();
            throw damaged ? gone() : failure;
        }
    }

    private static MinitableException gone() {
        return SqlState.UNAVAILABLE.error("a sample replica is being moved, rebuilt or dropped");
    }

    private ColumnBand band(long bandId) {
        ColumnBand band = bands.get(bandId);
        if (band == null) {
            throw gone();
        }
        return band;
    }

    private MinitableException foundDamage(String what) {
        LOG.error("The sample store {} is damaged, and is no longer read: {}", folder, what);
        damaged = true;
        return SqlState.UNAVAILABLE.error("a sample replica is damaged and will be rebuilt: " + what);
    }

    private void write(Runnable work) {
        write(() -> {
            work.run();
            return true;
        });
    }

    /** Work that fails may have been half done, so the store is not used again. */
    private <T> T write(Supplier<T> work) {
        writing.readLock().lock();
        try (Leases.Lease _ = leases.take()) {
            if (closed || damaged) {
                throw gone();
            }
            try {
                return work.get();
            } catch (RuntimeException | Error failure) {
                LOG.error("The sample store {} has failed, and is no longer read", folder, failure);
                damaged = true;
                throw failure;
            }
        } finally {
            writing.readLock().unlock();
        }
    }

    @Override
    public SortedMap<Long, KeyRangeMap<Long>> floors() {
        return ofEachBand(band -> band.state().floors());
    }

    @Override
    public SortedMap<Long, KeyRangeMap<Long>> savedFrontiers() {
        return ofEachBand(ColumnBand::savedFrontiers);
    }

    public SortedMap<Long, HashBand> hashesByBand() {
        SortedMap<Long, HashBand> hashes = new TreeMap<>();
        bands.forEach((id, band) -> hashes.put(id, band.state().blocks().hashes()));
        return hashes;
    }

    private SortedMap<Long, KeyRangeMap<Long>> ofEachBand(Function<ColumnBand, KeyRangeMap<Long>> timestamps) {
        SortedMap<Long, KeyRangeMap<Long>> copies = new TreeMap<>();
        bands.forEach((id, band) -> copies.put(id, timestamps.apply(band).copy()));
        return copies;
    }

    @Override
    public void setSchema(TableSchema schema) {
        write(() -> columns.widen(schema));
    }

    @Override
    public void addBand(long bandId, HashBand hashes) {
        bands.computeIfAbsent(
                bandId,
                _ -> new ColumnBand(
                        columns,
                        files,
                        helpers,
                        BandState.of(hashes, new KeyRangeMap<>(), List.of()),
                        new KeyRangeMap<>()));
    }

    @Override
    public void dropBand(long bandId) {
        ColumnBand band = bands.remove(bandId);
        if (band != null) {
            write(band::drop);
        }
    }

    @Override
    public void append(long bandId, List<RowChange> changes) {
        ColumnBand band = bands.get(bandId);
        if (band != null) {
            band.append(changes);
            unsavedRows.addAndGet(changes.size());
        }
    }

    long queuedBytes() {
        return bands.values().stream().mapToLong(ColumnBand::queuedBytes).sum();
    }

    List<StoredBlock> blocks() {
        return files.inUse();
    }

    @Override
    public boolean backlogged() {
        long queuedBytes = queuedBytes();
        return queuedBytes > MAX_BACKLOG_BYTES
                || budget.isExceededWith(queuedBytes)
                || files.unwrittenBytes() > MAX_BACKLOG_BYTES;
    }

    @Override
    public void replace(long bandId, List<Snapshot> snapshots) {
        ColumnBand band = band(bandId);
        write(() -> band.replace(snapshots));
        snapshots.forEach(snapshot -> unsavedRows.addAndGet(snapshot.rows().size() / BULK_ROWS_FOR_A_CHANGE));
    }

    @Override
    public void fold(long bandId, long cut) {
        ColumnBand band = band(bandId);
        write(() -> band.fold(cut));
        upkeep.folded();
    }

    @Override
    public long unsavedRows() {
        return unsavedRows.get();
    }

    @Override
    public Checkpoint checkpoint(Map<Long, KeyRangeMap<Long>> frontiers) {
        Leases.Lease lease = leases.take();
        unsavedRows.set(0);
        files.checkpointBegins();
        List<Supplier<BandCheckpoint>> marked = new ArrayList<>();
        frontiers.forEach((bandId, reached) -> {
            ColumnBand band = bands.get(bandId);
            if (band != null) {
                CompletableFuture<BandState> state = band.mark();
                marked.add(() -> {
                    while (!state.isDone()) {
                        band.applySome();
                    }
                    return new BandCheckpoint(bandId, state.join(), reached);
                });
            }
        });
        return new Checkpoint() {
            private List<BandCheckpoint> saved = List.of();

            @Override
            public void save() {
                try {
                    saved = write(() -> marked.stream().map(Supplier::get).toList());
                    checkpoints.save(saved);
                } catch (IOException e) {
                    throw MinitableException.ofDisk("saving " + folder, e);
                }
            }

            @Override
            public StoreExport export(KeyRange keys) {
                try {
                    return checkpoints.export(saved, keys);
                } catch (IOException e) {
                    throw MinitableException.ofDisk("exporting " + folder, e);
                }
            }

            @Override
            public void close() {
                freeDroppedBands();
                files.checkpointEnded();
                lease.close();
            }
        };
    }

    /** A checkpoint that was saved has done that already. */
    private void freeDroppedBands() {
        writing.readLock().lock();
        try {
            if (!closed && !damaged) {
                checkpoints.keepOnly(Set.copyOf(bands.keySet()));
            }
        } catch (IOException e) {
            LOG.warn("The files of a dropped sample stay in {} for now: {}", folder, e.getMessage());
        } finally {
            writing.readLock().unlock();
        }
    }

    /** Applies some queued changes, and gives whether more are waiting. */
    boolean applySome() {
        return inBackground(upkeep::applySome);
    }

    /** Merges some short blocks of changes, and gives whether there were any. */
    boolean mergeSome() {
        return inBackground(upkeep::mergeSome);
    }

    /** Spares queries the hashing of recent deaths. It gives false, since more come only with time. */
    boolean followDeaths() {
        return inBackground(() -> {
            upkeep.followDeaths();
            return false;
        });
    }

    /** Does one step of the slow upkeep, and gives whether there was one. */
    boolean compactSome() {
        // What a full disk has no room for would only take the memory that changes need.
        return files.unwrittenBytes() < 2 * BlockFiles.MAX_SHORT_BYTES
                && inBackground(() -> upkeep.compactSome(this::copied));
    }

    private void copied(int rows) {
        copiedRows.addAndGet(rows);
        unsavedRows.addAndGet(rows / BULK_ROWS_FOR_A_CHANGE);
    }

    /** How many rows the slow upkeep has copied since the store was opened. */
    long copiedRows() {
        return copiedRows.get();
    }

    private boolean inBackground(Supplier<Boolean> work) {
        try {
            return write(work);
        } catch (RuntimeException _) {
            // The store is closed, or has noted that it failed.
            return false;
        }
    }

    @Override
    public void scan(long bandId, KeyRange keys, long at, Consumer<StoredRow> rows) {
        try (ShardView view = view(new ShardView.Scope(keys, HashBand.ALL.last(), at), List.of(bandId), _ -> {})) {
            view.slices().forEach(slice -> RowDecoder.decode(view.schema(), slice, rows));
        }
    }

    /** About how many rows all bands hold. It never blocks. */
    public long rowCount() {
        return bands.values().stream().mapToLong(ColumnBand::rowCount).sum();
    }

    @Override
    public long rowCount(List<Long> bandIds) {
        return bandIds.stream()
                .map(bands::get)
                .filter(Objects::nonNull)
                .mapToLong(ColumnBand::rowCount)
                .sum();
    }

    @Override
    public boolean damaged() {
        return damaged;
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        writing.writeLock().lock();
        try {
            if (!closed) {
                closed = true;
                readers.values().forEach(stopper -> stopper.accept(gone()));
                files.close();
            }
        } finally {
            writing.writeLock().unlock();
        }
    }
}
