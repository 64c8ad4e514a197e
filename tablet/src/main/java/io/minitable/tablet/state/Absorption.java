package io.minitable.tablet.state;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.Micros;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.FrozenState;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletProgress;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletRecord.KeysHistory;
import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Leads;
import io.minitable.rpc.history.MergedLineages;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.LockPages;
import io.minitable.tablet.storage.Space;
import java.util.Optional;

/** What a frozen tablet adds to its left neighbour. It travels whole in one entry of that one's log. */
public final class Absorption {
    /** More than a frozen tablet's version can still rise, by entries that do nothing, changes of members and forces. */
    private static final long VERSION_STEP = 1_000_000;

    /** How far back the change log is taken, in turn, until it fits. A sample that is further behind gets a snapshot. */
    private static final long[] LOG_SPANS_MICROS = {
        Long.MAX_VALUE, 60 * Micros.PER_SECOND, 5 * Micros.PER_SECOND, Micros.PER_SECOND, Micros.PER_SECOND / 5
    };

    private final FrozenState state;
    private final TabletRecord right;
    private final TabletProgress progress;

    public Absorption(FrozenState state) {
        this.state = state;
        this.right = state.getHeader().getRecord();
        this.progress = state.getHeader().getProgress();
    }

    /** Reads a frozen tablet, with as much of the newest part of its change log as fits in the bytes. It blocks. */
    public static FrozenState read(FrozenTablet tablet, long maxChangeBytes) {
        TabletSnapshotHeader.Builder header = tablet.header().toBuilder();
        FrozenState.Builder state = FrozenState.newBuilder();
        tablet.parts().stream()
                .filter(part -> part.space() != Space.CHANGES)
                .forEach(part -> state.addChunks(part.read(Long.MAX_VALUE).orElseThrow()));
        for (long span : LOG_SPANS_MICROS) {
            long from = Math.max(header.getRecord().getLogFrom(), tablet.at() - span);
            Optional<TabletSnapshotChunk> changes = tablet.changesSince(from).read(maxChangeBytes);
            if (changes.isPresent()) {
                header.getRecordBuilder().setLogFrom(from);
                return state.setHeader(header).addChunks(changes.get()).build();
            }
        }
        header.getRecordBuilder().setLogFrom(tablet.at());
        return state.setHeader(header).build();
    }

    /** The entry that absorbs it. That brings the columns which it has logged, since its rows may be those of later ones than its neighbour's. */
    public TabletCommand.Builder command() {
        return TabletCommand.newBuilder().setAbsorb(state).setColumns(right.getColumns());
    }

    public long tabletId() {
        return right.getTabletId();
    }

    public KeyRange keys() {
        return Messages.range(right.getKeys());
    }

    /** A sample replica with a frontier below this time needs a snapshot after the merge, in the keys of either half. */
    public long changesFrom() {
        return Math.min(progress.getUnchangedSince(), right.getLogFrom());
    }

    public TabletSnapshotHeader header() {
        return state.getHeader();
    }

    TabletProgress progress() {
        return progress;
    }

    private long version() {
        return right.getEpochBase() + progress.getAppliedIndex();
    }

    /** Whether this is the tablet's right neighbour now, and not one that was absorbed before the keys were split off again. */
    public boolean fits(TabletRecord left) {
        return !left.getSealed()
                && !left.getFrozen()
                && left.getTableId() == right.getTableId()
                && left.getKeys().getEnd().equals(right.getKeys().getStart())
                && left.getEndVersion() <= version();
    }

    /** Whether a tablet of these keys can only have come from a split after this merge. */
    public boolean precedes(TabletRecord other) {
        return other.getEpochBase() >= version() + VERSION_STEP;
    }

    /** The record of both. It has yet to begin the branch that they share. */
    TabletRecord merge(TabletRecord left, Lineage leftLineage, long index, long branchId) {
        KeyRange leftKeys = Messages.range(left.getKeys());
        Lineage lineage = MergedLineages.join(
                leftKeys, leftLineage, keys(), Tablet.lineage(right, progress.getLast()), ~branchId);
        long grownVersion = Math.max(left.getEpochBase(), version()) + VERSION_STEP;
        KeyRangeMap<Long> histories = new KeyRangeMap<>();
        ChangeLog.putHistories(left, histories);
        ChangeLog.putHistories(right, histories);
        TabletRecord.Builder merged = Tablet.withLineage(left, lineage).toBuilder()
                .setKeys(Messages.of(new KeyRange(leftKeys.start(), keys().end())))
                .setEpochBase(grownVersion)
                .setGrownVersion(grownVersion)
                .setEndVersion(right.getEndVersion())
                .setShapeIndex(index)
                .setWritten(left.getWritten() || right.getWritten())
                .setWrittenSince(Math.max(left.getWrittenSince(), right.getWrittenSince()))
                .setMostCells(Math.max(left.getMostCells(), right.getMostCells()))
                .clearFences()
                .addAllFences(TableFences.union(left.getFencesList(), right.getFencesList()))
                .clearReadFences()
                .addAllReadFences(TableFences.union(left.getReadFencesList(), right.getReadFencesList()))
                .clearLastChildId()
                .clearHistories();
        histories.parts().stream()
                .filter(part -> part.value() != left.getHistory())
                .forEach(part -> merged.addHistories(KeysHistory.newBuilder()
                        .setKeys(Messages.of(part.range()))
                        .setHistory(part.value())));
        for (HashBand band : new Capture(left).bands()) {
            merged.setLogFrom(Math.max(merged.getLogFrom(), completeFrom(band)));
        }
        right.getUnsampledUntilMap()
                .forEach((cell, until) -> merged.putUnsampledUntil(
                        cell,
                        Math.max(
                                left.getUnsampledUntilOrDefault(cell, 0),
                                Math.min(until, progress.getUnchangedSince()))));
        return merged.build();
    }

    /** Even hashes that it did not capture have had no change since its last. */
    private long completeFrom(HashBand band) {
        return Math.min(
                progress.getUnchangedSince(),
                new Capture(right).completeFrom(right, band).orElse(Long.MAX_VALUE));
    }

    /** The era in which the timestamps of both are honest. */
    ClockEra era(ClockEra left) {
        return Leads.merged(
                left,
                progress.getEra().getId() == left.getId()
                        ? progress.getEra()
                        : ClockEra.newBuilder().setSince(progress.getLast() + 1).build());
    }

    boolean wasWritten() {
        return right.getWritten();
    }

    /** It has no parts, since a tablet with one does not freeze. */
    TabletMemory memory() {
        TabletMemory memory = new TabletMemory(right, progress, LockPages.onHeap());
        state.getChunksList().forEach(memory::add);
        return memory;
    }

    /** Stores its rows and changes. No other replica on this node may have its keys. */
    void write(Batch batch) {
        state.getChunksList().stream()
                .filter(chunk -> Space.valueOf(chunk.getSpace()) != Space.STATE)
                .forEach(chunk -> FrozenTablet.Part.write(chunk, batch));
    }
}
