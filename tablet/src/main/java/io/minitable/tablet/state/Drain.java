package io.minitable.tablet.state;

import io.minitable.protocol.CommitId;
import io.minitable.protocol.TabletCommand;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.storage.StoreReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One entry's share of ending decided parts. A committed part's rows become ordinary changes at its timestamp, and a dropped one's
 * are discarded. Captured keys go first, since they hold frontiers back.
 *
 * <p>The keys and the sizes of their rows are in memory. So every replica picks the same ones, and can load their rows beforehand.
 */
final class Drain {
    private final StoreReader store;
    private final long tableId;
    private final Capture capture;
    private final Parts parts;
    private final TabletCommand.Commits work;

    private record Share(CommitPart part, PartKeys from, List<SortedKeys.Entry> keys) {}

    Drain(StoreReader store, long tableId, Capture capture, Parts parts, TabletCommand.Commits work) {
        this.store = store;
        this.tableId = tableId;
        this.capture = capture;
        this.parts = parts;
        this.work = work;
    }

    /** Before the entry's steps: the store's keys of the rows that {@link #run} may read after them. */
    List<byte[]> toRead() {
        List<byte[]> places = new ArrayList<>();
        for (Share share : shares()) {
            for (SortedKeys.Entry entry : share.keys()) {
                if (PartKeys.isWritten(entry.note()) && share.part().earliest() != Long.MAX_VALUE) {
                    long hash = entry.key().hash();
                    places.add(StagedRows.locate(tableId, entry.key()));
                    if (capture.includes(entry.key(), hash)) {
                        places.add(Rows.locate(tableId, entry.key(), hash));
                    }
                }
            }
        }
        return places;
    }

    /** Gives the changes in order of timestamp. None is above the tablet's time. */
    List<Change> run(long time) {
        List<Change> changes = new ArrayList<>();
        long bytes = 0;
        for (Share share : shares()) {
            CommitPart part = share.part();
            if (!part.isDecided() || part.commitTimestamp() > time) {
                continue;
            }
            int done = 0;
            // A key that was not captured when it was staged has a row before of unknown size.
            for (; done < share.keys().size() && bytes < ChangeWriter.BATCH_BYTES; done++) {
                SortedKeys.Entry entry = share.keys().get(done);
                if (part.state() == CommitPart.State.COMMITTED && PartKeys.isWritten(entry.note())) {
                    changes.add(StagedRows.change(store, tableId, capture, part.record(), entry.key()));
                    bytes += ChangeCollector.bytesOf(changes.getLast());
                }
            }
            if (done > 0 || part.size() == 0) {
                parts.release(part, share.from(), share.keys().subList(0, done), time);
            }
        }
        changes.sort(Comparator.comparingLong(Change::timestamp));
        return changes;
    }

    private List<Share> shares() {
        List<Share> shares = new ArrayList<>();
        int count = 0;
        long bytes = 0;
        List<CommitId> commits = work.getDrainsList().stream().distinct().toList();
        for (boolean captured : new boolean[] {true, false}) {
            for (CommitId commit : commits) {
                CommitPart part = parts.get(commit);
                if (part == null) {
                    continue;
                }
                PartKeys from = part.keys(captured);
                List<SortedKeys.Entry> keys = new ArrayList<>();
                for (var rest = from.entries().iterator();
                        rest.hasNext() && count < work.getDrainKeys() && bytes < work.getDrainBytes();
                        count++) {
                    keys.add(rest.next());
                    bytes += keys.getLast().key().bytes().length
                            + PartKeys.rowBytesOf(keys.getLast().note());
                }
                shares.add(new Share(part, from, keys));
            }
        }
        return shares;
    }
}
