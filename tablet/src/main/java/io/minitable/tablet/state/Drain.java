package io.minitable.tablet.state;

import com.google.common.collect.Lists;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.TabletCommand;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.StoreReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One entry's share of ending decided parts. A committed part's rows become ordinary changes at its timestamp, and a dropped one's
 * are discarded. Captured keys go first, since they hold frontiers back.
 *
 * <p>The keys and the sizes of their rows are in memory. So every replica picks the same ones, and can load their rows beforehand.
 */
public final class Drain {
    private final long tableId;
    private final Capture capture;
    private final Parts parts;
    private final List<Share> shares = new ArrayList<>();

    private long committedBytes;

    private record Share(CommitPart part, PartKeys from, List<Row> rows) {}

    /** One key of a share. */
    public static final class Row {
        private final CommitId commit;
        private final SortedKeys.Entry entry;

        /** Without its timestamp, which the entry itself may bring. */
        private @Nullable Change loaded;

        private Row(CommitId commit, SortedKeys.Entry entry) {
            this.commit = commit;
            this.entry = entry;
        }
    }

    /** Picks the keys before the entry's steps, which add and remove none. */
    Drain(long tableId, Capture capture, Parts parts, TabletCommand.Commits work) {
        this.tableId = tableId;
        this.capture = capture;
        this.parts = parts;
        List<CommitPart> named = work.getDrainsList().stream()
                .distinct()
                .flatMap(commit -> Stream.ofNullable(parts.get(commit)))
                .toList();
        int count = 0;
        long bytes = 0;
        for (boolean captured : new boolean[] {true, false}) {
            for (CommitPart part : named) {
                var share = new Share(part, part.keys(captured), new ArrayList<>());
                long bytesBefore = bytes;
                for (var rest = share.from().entries().iterator();
                        rest.hasNext() && count < work.getDrainKeys() && bytes < work.getDrainBytes();
                        count++) {
                    SortedKeys.Entry entry = rest.next();
                    share.rows().add(new Row(part.id(), entry));
                    bytes += entry.key().bytes().length + PartKeys.rowBytesOf(entry.note());
                }
                shares.add(share);
                committedBytes += part.earliest() == Long.MAX_VALUE ? 0 : bytes - bytesBefore;
            }
        }
    }

    /** About the size of the changes that it may make. */
    public long bytes() {
        return committedBytes;
    }

    /** The rows that it may have to read. */
    public List<Row> toLoad() {
        List<Row> rows = new ArrayList<>();
        for (Share share : shares) {
            if (share.part().earliest() != Long.MAX_VALUE) {
                share.rows().stream()
                        .filter(row -> PartKeys.isWritten(row.entry.note()))
                        .forEach(rows::add);
            }
        }
        return rows;
    }

    /** Any thread may call it until the entry is applied, since nothing else writes a locked key. */
    public void load(StoreReader store, List<Row> rows) {
        List<byte @Nullable []> staged =
                store.getAll(Space.ROWS, Lists.transform(rows, row -> StagedRows.locate(tableId, row.entry.key())));
        long bytes = 0;
        for (int i = 0; i < rows.size() && bytes < ChangeWriter.BATCH_BYTES; i++) {
            Row row = rows.get(i);
            row.loaded = StagedRows.change(store, tableId, capture, row.commit, 0, row.entry.key(), staged.get(i));
            bytes += ChangeCollector.bytesOf(row.loaded);
        }
    }

    private Change read(StoreReader store, Row row) {
        return StagedRows.change(store, tableId, capture, row.commit, 0, row.entry.key());
    }

    /** Gives the changes in order of timestamp. None is above the tablet's time. It reads the rows that were not loaded. */
    List<Change> run(StoreReader store, long time) {
        List<Change> changes = new ArrayList<>();
        long bytes = 0;
        for (Share share : shares) {
            CommitPart part = share.part();
            long timestamp = part.commitTimestamp();
            if (!part.isDecided() || timestamp > time || part.isInDoubt()) {
                continue;
            }
            List<SortedKeys.Entry> done = new ArrayList<>(share.rows().size());
            // A key that was not captured when it was staged has a row before of unknown size.
            while (done.size() < share.rows().size() && bytes < ChangeWriter.BATCH_BYTES) {
                Row row = share.rows().get(done.size());
                done.add(row.entry);
                if (timestamp != 0 && PartKeys.isWritten(row.entry.note())) {
                    changes.add(at(timestamp, row.loaded == null ? read(store, row) : row.loaded));
                    bytes += ChangeCollector.bytesOf(changes.getLast());
                }
            }
            if (!done.isEmpty() || part.size() == 0) {
                parts.release(part, share.from(), done, time);
            }
        }
        changes.sort(Comparator.comparingLong(Change::timestamp));
        return changes;
    }

    private static Change at(long timestamp, Change change) {
        StoredRow after = change.after();
        return new Change(
                change.key(),
                change.hash(),
                timestamp,
                change.before(),
                after == null ? null : new StoredRow(change.key(), timestamp, after.value()));
    }
}
