package io.minitable.sample.store;

import com.google.common.collect.Lists;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoredRow;
import io.minitable.sample.replica.ShardStore.Snapshot;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockMerger;
import io.minitable.vector.block.RowEncoder;
import io.minitable.vector.block.ShardColumns;
import io.minitable.vector.block.Visibility;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The rows of one band. Readers take its state with no lock. Each change of state is made under the band's lock, which no
 * encoding of a snapshot or a compaction holds. Any thread may use it, under a lease.
 */
final class ColumnBand {
    private static final int MIN_SHARE_ROWS = 2048;

    /** Fewer changes are applied by one thread, into one block. */
    private static final int MIN_BACKLOG = 8192;

    private final ShardColumns columns;
    private final BlockFiles files;
    private final Helpers helpers;
    private final KeyRangeMap<Long> savedFrontiers;
    private final ChangeQueue queue = new ChangeQueue();

    /** The rows that are alive once the queue is applied. */
    private final AtomicLong rowCount;

    private volatile BandState state;
    private volatile boolean filling;
    private boolean dropped;

    private record Rewritten(StoredBlock stored, List<BlockMerger.Move> moves) {}

    ColumnBand(
            ShardColumns columns,
            BlockFiles files,
            Helpers helpers,
            BandState state,
            KeyRangeMap<Long> savedFrontiers) {
        this.columns = columns;
        this.files = files;
        this.helpers = helpers;
        this.state = state;
        this.savedFrontiers = savedFrontiers;
        this.rowCount = new AtomicLong(state.aliveRows());
    }

    BandState state() {
        return state;
    }

    KeyRangeMap<Long> savedFrontiers() {
        return savedFrontiers;
    }

    long rowCount() {
        return rowCount.get();
    }

    long queuedBytes() {
        return queue.bytes();
    }

    /** Whether many more changes are queued than come between two turns of the upkeep. */
    boolean isBehind() {
        return queue.bytes() >= ChangeQueue.FULL_BATCH_BYTES / 2;
    }

    /** Whether a snapshot has come since the last fold, so that more may follow. */
    boolean isFilling() {
        return filling;
    }

    /** It never blocks. */
    void append(List<RowChange> changes) {
        rowCount.addAndGet(growth(changes));
        queue.add(changes);
    }

    private static long growth(List<RowChange> changes) {
        long rows = 0;
        for (RowChange change : changes) {
            rows += (change.hasAfter() ? 1 : 0) - (change.hasBeforeTimestamp() ? 1 : 0);
        }
        return rows;
    }

    /** The state with exactly the changes appended so far, once they are applied. It never blocks. */
    CompletableFuture<BandState> mark() {
        return queue.mark();
    }

    boolean lacksChangesUpTo(long timestamp) {
        return queue.hasChangesUpTo(timestamp);
    }

    void applyUpTo(long timestamp) {
        while (queue.hasChangesUpTo(timestamp)) {
            applySome();
        }
    }

    /** Applies the oldest queued changes, and says whether any are left. */
    synchronized boolean applySome() {
        List<ChangeQueue.Item> batch = queue.nextBatch();
        List<RowChange> changes = new ArrayList<>();
        for (ChangeQueue.Item item : batch) {
            if (item instanceof ChangeQueue.Changes appended) {
                appended.changes().stream().filter(this::counts).forEach(changes::add);
            }
        }
        if (!changes.isEmpty() && !dropped) {
            apply(changes);
        }
        if (!batch.isEmpty() && batch.getLast() instanceof ChangeQueue.Marker marker) {
            marker.state().complete(state);
        }
        queue.removeBatch(batch.size());
        return !queue.isEmpty();
    }

    private boolean counts(RowChange change) {
        if (change.getTimestamp() > state.highestFloor()) {
            return true;
        }
        Long floor = state.floors().get(Key.from(change.getKey()));
        boolean counts = floor != null && floor < change.getTimestamp();
        rowCount.addAndGet(counts ? 0 : -growth(List.of(change)));
        return counts;
    }

    private void apply(List<RowChange> changes) {
        List<List<RowChange>> shares =
                Lists.partition(changes, changes.size() < MIN_BACKLOG ? changes.size() : shareSize(changes.size()));
        List<Part> parts = new ArrayList<>(state.parts());
        helpers.map(shares, this::encodeVersions).forEach(parts::addAll);
        Deaths.record(shares, parts, helpers);
        publish(parts, state.floors());
    }

    /** How many rows each thread takes. */
    private int shareSize(int rows) {
        return Math.max(MIN_SHARE_ROWS, Math.ceilDiv(rows, helpers.threads() + 1));
    }

    private List<Part> encodeVersions(List<RowChange> changes) {
        List<StoredRow> versions = changes.stream()
                .filter(RowChange::hasAfter)
                .map(change -> StoredRow.newBuilder()
                        .setKey(change.getKey())
                        .setValue(change.getAfter())
                        .setCommitTimestamp(change.getTimestamp())
                        .build())
                .toList();
        return encode(RowEncoder.sorted(versions), false);
    }

    private List<Part> encode(List<StoredRow> rows, boolean inBase) {
        List<Part> parts = new ArrayList<>();
        RowEncoder.encode(
                columns, state.blocks().hashes().by(), rows, block -> parts.add(Part.whole(files.add(block, inBase))));
        return parts;
    }

    /** Every part of the last state must be among these, if only with no rows. */
    private void publish(List<Part> parts, KeyRangeMap<Long> floors) {
        state = state.with(dropped ? List.of() : parts, floors);
        for (Part part : parts) {
            if (dropped || part.visibility.keptCount() == 0) {
                files.retire(part.stored);
            }
        }
    }

    void replace(List<Snapshot> snapshots) {
        filling = true;
        List<Part> added = new ArrayList<>();
        helpers.inBackground()
                .map(shares(snapshots), rows -> encode(rows, true))
                .forEach(added::addAll);
        synchronized (this) {
            applyUpTo(snapshots.stream().mapToLong(Snapshot::at).max().orElse(Long.MIN_VALUE));
            long aliveBefore = state.aliveRows();
            List<Part> parts = new ArrayList<>(state.parts());
            KeyRangeMap<Long> floors = state.floors().copy();
            for (Snapshot snapshot : snapshots) {
                parts.replaceAll(part -> withoutKeys(part, snapshot.keys()));
                floors.put(snapshot.keys(), snapshot.at());
            }
            parts.addAll(added);
            publish(parts, floors);
            rowCount.addAndGet(state.aliveRows() - aliveBefore);
        }
    }

    /** Cuts the rows into a share for each thread, where there are fewer snapshots than threads. */
    private List<List<StoredRow>> shares(List<Snapshot> snapshots) {
        int size = shareSize(
                snapshots.stream().mapToInt(each -> each.rows().size()).sum());
        return snapshots.stream()
                .flatMap(snapshot -> Lists.partition(snapshot.rows(), size).stream())
                .toList();
    }

    private static Part withoutKeys(Part part, KeyRange keys) {
        if (!part.block().mayHold(keys)) {
            return part;
        }
        long[] rows = part.visibility.kept();
        part.block().keepKeys(rows, keys);
        return part.without(rows);
    }

    synchronized void fold(long cut) {
        filling = false;
        applyUpTo(cut);
        KeyRangeMap<Long> floors = new KeyRangeMap<>();
        state.floors().parts().forEach(floor -> floors.put(floor.range(), Math.max(floor.value(), cut)));
        publish(state.parts().stream().map(part -> part.foldedAt(cut)).toList(), floors);
    }

    /** Moves rows into new blocks, and gives their number. No read can tell, and any other work may go on meanwhile. */
    int rewrite(Compaction plan) {
        List<Rewritten> blocks = new ArrayList<>();
        BlockMerger.merge(
                columns,
                plan.sources(),
                (block, moves) -> blocks.add(new Rewritten(files.add(block, plan.intoBase()), moves)));
        swap(blocks);
        return blocks.stream().mapToInt(each -> each.stored.block.rowCount()).sum();
    }

    /** Each copy takes over what has become of its original by now, which is then no longer kept. */
    private synchronized void swap(List<Rewritten> blocks) {
        Map<Block, Part> originals = new HashMap<>();
        state.parts().forEach(part -> originals.put(part.block(), part));
        Map<Block, long[]> moved = new HashMap<>();
        List<Part> copies = new ArrayList<>();
        for (Rewritten block : blocks) {
            copies.add(new Part(block.stored, visibilityOf(block, originals)));
            for (BlockMerger.Move move : block.moves) {
                long[] rows = moved.computeIfAbsent(move.source(), source -> Bitmaps.none(source.rowCount()));
                Arrays.stream(move.from()).forEach(row -> Bitmaps.set(rows, row));
            }
        }
        List<Part> parts = new ArrayList<>(state.parts());
        parts.replaceAll(part -> moved.containsKey(part.block()) ? part.without(moved.get(part.block())) : part);
        parts.addAll(copies);
        publish(parts, state.floors());
    }

    private static Visibility visibilityOf(Rewritten copy, Map<Block, Part> originals) {
        long[] kept = Bitmaps.none(copy.stored.block.rowCount());
        for (BlockMerger.Move move : copy.moves) {
            Part original = originals.get(move.source());
            for (int i = 0; original != null && i < move.from().length; i++) {
                if (original.visibility.keeps(move.from()[i])) {
                    Bitmaps.set(kept, move.to()[i]);
                }
            }
        }
        Visibility visibility = Visibility.of(kept);
        for (BlockMerger.Move move : copy.moves) {
            Part original = originals.get(move.source());
            for (int death = 0; original != null && death < original.visibility.deathCount(); death++) {
                int i = Arrays.binarySearch(move.from(), original.visibility.deadRow(death));
                if (i >= 0) {
                    visibility = visibility.withDeath(move.to()[i], original.visibility.deathTime(death));
                }
            }
        }
        return visibility;
    }

    /** Retires its blocks, and any that work under way would add. */
    synchronized void drop() {
        dropped = true;
        publish(state.parts(), new KeyRangeMap<>());
    }
}
