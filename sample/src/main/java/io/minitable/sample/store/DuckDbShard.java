package io.minitable.sample.store;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.engine.EngineSession;
import io.minitable.engine.Sql;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoredRow;
import io.minitable.sample.replica.ShardStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard replica's store, in one attached file and the server's generations. */
public final class DuckDbShard implements ShardStore {
    private static final Logger LOG = LoggerFactory.getLogger(DuckDbShard.class);
    private static final long MAX_QUEUED_BYTES = 64L << 20;
    /** Two row groups: a checkpoint rewrites the last one, so more frequent ones repeat much of their work. */
    private static final long BACKFILL_CHECKPOINT_ROWS = 245_760;

    private static final long FOLD_CHECKPOINT_ROWS = 20_000;
    private static final int MAX_COMMITS_BETWEEN_CHECKPOINTS = 1000;

    private final Workshop workshop;
    private final ShardFile file;
    private final ShardWriter writer;
    private final Map<Long, Band> bands = new ConcurrentHashMap<>();
    private final SignedRows changes;
    private volatile RowFormat format;
    private volatile boolean damaged;
    private volatile boolean closed;
    private long rowsSinceCheckpoint;
    private int commitsSinceCheckpoint;

    DuckDbShard(Workshop workshop, ShardFile file, TableSchema schema) {
        this.workshop = workshop;
        this.file = file;
        this.writer = new ShardWriter(workshop);
        ShardFile.Header header = writer.commit(session -> file.open(session, schema));
        this.format = RowFormat.of(header.schema(), header.identitySeed());
        this.changes = new SignedRows(workshop.generations(), writer, bands.values(), format);
        writer.commit(file::bands).forEach(stored -> bands.put(stored.id(), new Band(stored, file, changes, writer)));
        setSchema(schema);
    }

    /**
     * Opens a read of the rows in some bands, at a pinned timestamp. It blocks while queued changes are drained.
     *
     * @param stopper asks the reader, without blocking, to fail and close the view
     */
    public ShardView view(ShardView.Scope scope, List<Long> bandIds, Consumer<MinitableException> stopper) {
        Readers.Reader reader = workshop.readers().add(file, stopper);
        try {
            List<Band> read = bandIds.stream().map(this::band).toList();
            if (closed) {
                throw ShardView.gone();
            }
            return new ShardView(scope, file, format.keys(), read, changes, writer, reader);
        } catch (RuntimeException failure) {
            reader.close();
            throw failure;
        }
    }

    /** Makes a session's large groupings and sorts spill within the limit, even if they find it lifted for a commit. */
    public void confine(EngineSession session) {
        session.spillBeyond(workshop.memoryBytes());
    }

    /**
     * Tells the store of a read's failure. One that hints at damage may as well come from a spill file, so the store reads
     * its own tables. Only if that fails too is it damaged, and the answer is then that it is unavailable.
     */
    public MinitableException judge(MinitableException failure) {
        return hintsAtDamage(failure) && failsOwnCheck()
                ? SqlState.UNAVAILABLE.error("a sample replica is damaged and will be rebuilt: " + failure.getMessage())
                : failure;
    }

    private static boolean hintsAtDamage(MinitableException failure) {
        return failure.is(SqlState.DATA_CORRUPTED) || failure.is(SqlState.IO_ERROR);
    }

    private boolean failsOwnCheck() {
        for (Band band : bands.values()) {
            try (EngineSession session = workshop.engine().session()) {
                if (!damaged) {
                    session.queryAll("SELECT bit_xor(hash(COLUMNS(*))) FROM " + band.base());
                }
            } catch (MinitableException failure) {
                if (hintsAtDamage(failure)) {
                    markDamaged(failure);
                }
            }
        }
        return damaged;
    }

    private void markDamaged(RuntimeException cause) {
        LOG.error("The sample store {} has failed, and is no longer read", file.database(), cause);
        damaged = true;
    }

    private Band band(long bandId) {
        Band band = bands.get(bandId);
        if (band == null) {
            throw ShardView.gone();
        }
        return band;
    }

    @Override
    public SortedMap<Long, KeyRangeMap<Long>> floors() {
        SortedMap<Long, KeyRangeMap<Long>> floors = new TreeMap<>();
        bands.forEach((id, band) -> floors.put(id, band.floors().raisedTo(Long.MIN_VALUE)));
        return floors;
    }

    @Override
    public void setSchema(TableSchema schema) {
        RowFormat older = format;
        if (schema.columns().size() <= older.layout().schema().columns().size()) {
            return;
        }
        RowFormat wider = older.withSchema(schema);
        writer.run(session -> {
            for (Band band : bands.values()) {
                wider.layout().widen(band.base(), older.layout()).forEach(session::execute);
            }
            file.saveSchema(session, schema);
        });
        changes.widen(wider);
        format = wider;
        checkpoint();
    }

    @Override
    public void addBand(long bandId, HashBand hashes) {
        if (!bands.containsKey(bandId)) {
            var empty = new ShardFile.StoredBand(bandId, hashes, 0, new KeyRangeMap<>(), 0);
            writer.run(session -> file.addBand(session, empty, format));
            bands.put(bandId, new Band(empty, file, changes, writer));
        }
    }

    @Override
    public void dropBand(long bandId) {
        Band band = bands.remove(bandId);
        if (band != null) {
            band.discard();
            changes.retire();
            changes.forget(band, KeyRange.ALL);
            writer.run(session -> file.dropBand(session, bandId));
            checkpoint();
        }
    }

    @Override
    public void append(long bandId, List<RowChange> added) {
        Band band = bands.get(bandId);
        if (band != null) {
            changes.enqueue(band, added);
        }
    }

    long queuedBytes() {
        return changes.queuedBytes();
    }

    @Override
    public boolean backlogged() {
        return queuedBytes() > MAX_QUEUED_BYTES;
    }

    /** Drains part of the queue, and returns whether much more is waiting. */
    boolean drainSome() {
        try {
            return !damaged && changes.drainSome();
        } catch (RuntimeException failure) {
            markDamaged(failure);
            return false;
        }
    }

    @Override
    public void replace(long bandId, List<Snapshot> snapshots) {
        workshop.replacements().record(() -> wrote(band(bandId).replace(snapshots, format), BACKFILL_CHECKPOINT_ROWS));
    }

    @Override
    public void fold(long bandId, long cut) {
        workshop.folds().record(() -> wrote(band(bandId).fold(cut), FOLD_CHECKPOINT_ROWS));
    }

    private void wrote(long rows, long checkpointRows) {
        rowsSinceCheckpoint += rows;
        if (rowsSinceCheckpoint >= checkpointRows || ++commitsSinceCheckpoint > MAX_COMMITS_BETWEEN_CHECKPOINTS) {
            checkpoint();
        }
    }

    private void checkpoint() {
        if (writer.checkpoint(file)) {
            rowsSinceCheckpoint = 0;
            commitsSinceCheckpoint = 0;
        }
    }

    @Override
    public void scan(long bandId, KeyRange keys, long at, Consumer<StoredRow> rows) {
        TableSchema schema = format.layout().schema();
        try (EngineSession session = workshop.engine().session();
                ShardView view =
                        view(new ShardView.Scope(keys, HashBand.ALL.last(), at), List.of(bandId), session::cancel)) {
            StoredRows.read(session, view, schema, rows);
            view.verify();
        } catch (MinitableException failure) {
            throw judge(failure);
        }
    }

    @Override
    public long rowCount() {
        return bands.values().stream().mapToLong(Band::rowCount).sum();
    }

    /** About how many rows these bands hold. It never blocks. */
    public long rowCount(List<Long> bandIds) {
        return bandIds.stream()
                .map(bands::get)
                .filter(Objects::nonNull)
                .mapToLong(Band::rowCount)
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
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        bands.values().forEach(Band::discard);
        changes.retire();
        workshop.readers().stopAll(file, ShardView.gone());
        detach(workshop, file);
    }

    static void detach(Workshop workshop, ShardFile file) {
        try {
            workshop.run(session -> session.execute("DETACH DATABASE IF EXISTS " + Sql.identifier(file.database())));
        } catch (MinitableException failure) {
            // Only its closing checkpoint can fail, and the log still has every commit.
            LOG.warn("The sample store {} did not close cleanly: {}", file.database(), failure.getMessage());
        }
    }
}
