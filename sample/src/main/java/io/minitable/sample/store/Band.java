package io.minitable.sample.store;

import static java.util.stream.Collectors.joining;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.engine.EngineSession;
import io.minitable.engine.TableName;
import io.minitable.sample.replica.ShardStore.Snapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One band of one shard. Snapshots and folds, which write its base, come one at a time. */
final class Band {
    /** A fold needs memory for each generation that it reads. */
    private static final int MAX_GENERATIONS_A_STEP = 4;

    private final long id;
    private final HashBand hashes;
    private final ShardFile file;
    private final ShardWriter writer;
    private final Floors floors;
    private final SignedRows changes;
    private final AtomicLong rowCount;
    private volatile long cut;
    private volatile long sealedCut;
    private volatile boolean discarded;

    Band(ShardFile.StoredBand stored, ShardFile file, SignedRows changes, ShardWriter writer) {
        this.id = stored.id();
        this.hashes = stored.hashes();
        this.cut = stored.cut();
        this.file = file;
        this.writer = writer;
        this.floors = new Floors(stored.floors());
        this.changes = changes;
        this.sealedCut = stored.cut();
        this.rowCount = new AtomicLong(stored.rowCount());
    }

    long id() {
        return id;
    }

    HashBand hashes() {
        return hashes;
    }

    TableName base() {
        return file.base(id);
    }

    /** The committed cut, or for a moment the one before. */
    long cut() {
        return cut;
    }

    Floors floors() {
        return floors;
    }

    /**
     * The lowest cut that folds a change that is drained now. A range that is installed after a fold may have a floor below
     * its cut, and so changes below the cut that the base lacks. They are due just above it.
     */
    long due(long timestamp) {
        return Math.max(timestamp, sealedCut + 1);
    }

    void seal(long nextCut) {
        sealedCut = nextCut;
    }

    void countRows(long added) {
        rowCount.addAndGet(added);
    }

    /** The rows in the base and the changes together, which a fold leaves as they are. */
    long rowCount() {
        return rowCount.get();
    }

    boolean isDiscarded() {
        return discarded;
    }

    /** Stores the snapshots in one transaction, and returns how many rows they had. */
    long replace(List<Snapshot> snapshots, RowFormat format) {
        // A backfill never needs a delete, which would scan the keys again for each chunk.
        List<KeyRange> stale =
                snapshots.stream().map(Snapshot::keys).filter(floors::anyWithin).toList();
        List<KeyRangeMap.Part<Long>> raised = snapshots.stream()
                .map(snapshot -> new KeyRangeMap.Part<>(snapshot.keys(), snapshot.at()))
                .toList();
        if (!stale.isEmpty()) {
            changes.drain();
        }
        // Ahead of any change to the rows, so that nothing computed from the mixed rows in between is ever reused.
        floors.putAll(raised);
        stale.forEach(keys -> changes.forget(this, keys));
        long deleted = writer.commit(session -> {
            long gone = 0;
            for (KeyRange keys : stale) {
                gone += session.execute(
                        "DELETE FROM " + base() + " WHERE " + format.keys().within(keys, KeyRange.ALL));
            }
            session.append(
                    base(),
                    table -> snapshots.forEach(
                            snapshot -> snapshot.rows().forEach(row -> format.writeBase(table, row))));
            file.addFloors(session, id, raised);
            return gone;
        });
        long added =
                snapshots.stream().mapToLong(snapshot -> snapshot.rows().size()).sum();
        rowCount.addAndGet(added - deleted);
        return added;
    }

    /** Folds, and returns how many rows of the base it wrote or deleted. */
    long fold(long newCut) {
        long written = 0;
        // Leaving a late range's floor lower than asked is safe: its changes are still kept.
        while (cut < newCut) {
            written += foldStep(nextStep(newCut));
        }
        return written;
    }

    /** The furthest cut toward the goal that few generations reach. */
    private long nextStep(long goal) {
        List<Generation> held = changes.hold(List.of(this), goal);
        try {
            // Those that even the smallest step reads cannot be avoided.
            int limit = Math.max(MAX_GENERATIONS_A_STEP, due(held, cut + 1).size());
            long step = cut + 1;
            for (long highest = goal; step < highest; ) {
                long middle = highest - (highest - step) / 2;
                if (due(held, middle).size() <= limit) {
                    step = middle;
                } else {
                    highest = middle - 1;
                }
            }
            return step;
        } finally {
            held.forEach(Generation::release);
        }
    }

    private List<Generation> due(List<Generation> generations, long newCut) {
        return generations.stream()
                .filter(generation -> generation.mayHold(this, cut, newCut))
                .toList();
    }

    private long foldStep(long newCut) {
        List<Generation> held = changes.seal(this, newCut);
        try {
            List<Generation> due = due(held, newCut);
            List<KeyRangeMap.Part<Long>> raised = floors.raisedTo(newCut).parts();
            long written = writer.commit(session -> {
                long moved = due.isEmpty() ? 0 : moveIntoBase(session, due, newCut);
                file.saveCut(session, id, newCut, raised);
                return moved;
            });
            floors.putAll(raised);
            cut = newCut;
            changes.retire();
            return written;
        } finally {
            held.forEach(Generation::release);
        }
    }

    private long moveIntoBase(EngineSession session, List<Generation> due, long newCut) {
        String rows = "SELECT * FROM " + union(due) + " WHERE _band = " + id + " AND _due > " + cut + " AND _due <= "
                + newCut;
        String added = "(" + rows + " AND _sign > 0)";
        String removed = "(" + rows + " AND _sign < 0)";
        long removedCount = ShardFile.count(session, removed);
        long deleted = removedCount == 0
                ? 0
                : session.execute("DELETE FROM " + base() + " AS base USING " + removed
                        + " AS removed WHERE base._id = removed._id AND base._commit_ts = removed._commit_ts");
        // In order of key, so that a read of some keys skips most row groups of a large fold.
        long inserted = session.execute("INSERT INTO " + base() + " SELECT * EXCLUDE (_band, _sign, _ts, _due) FROM "
                + added + " ANTI JOIN " + removed + " " + RowFormat.SAME_VERSION + " ORDER BY " + changes.keyColumns());
        hideUntilCommitted(session, added);
        long cancelled = ShardFile.count(session, added) - inserted;
        if (deleted + cancelled != removedCount) {
            throw SqlState.DATA_CORRUPTED.error("changes replaced %s rows of band %s, but %s of them were stored"
                    .formatted(removedCount, id, deleted + cancelled));
        }
        return deleted + inserted;
    }

    /**
     * DuckDB commits a large insert, or the first into a table, by attaching its row groups whole, and older transactions
     * then see those rows until the commit ends. A transaction that has deleted one of its own rows copies them instead,
     * which is safe.
     */
    private void hideUntilCommitted(EngineSession session, String added) {
        session.execute("INSERT INTO " + base()
                + " SELECT * EXCLUDE (_band, _sign, _ts, _due) REPLACE (-1 AS _commit_ts) FROM " + added + " LIMIT 1");
        session.execute("DELETE FROM " + base() + " WHERE _commit_ts = -1");
    }

    private static String union(List<Generation> generations) {
        return generations.stream()
                .map(generation -> "FROM " + generation.table())
                .collect(joining(" UNION ALL ", "(", ")"));
    }

    void discard() {
        discarded = true;
    }
}
