package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.UnfinishedWrites;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Stores an entry's changes, in batches of bounded size. Each batch but the last also stores the writes that are left, so
 * an entry takes effect with its first batch, and after a crash it is finished before its tablet is used.
 */
final class ChangeWriter {
    /** A batch ends with the change that takes its rows, before and after, past this size. */
    static final long BATCH_BYTES = 4 << 20;

    private final Store store;
    private final TabletRecord tablet;
    private final RowsBefore stored;
    private final ChangeTail tail;
    private final Consumer<List<Change>> watcher;

    ChangeWriter(Store store, TabletRecord tablet, RowsBefore stored, ChangeTail tail, Consumer<List<Change>> watcher) {
        this.watcher = watcher;
        this.store = store;
        this.tablet = tablet;
        this.stored = stored;
        this.tail = tail;
    }

    /** Stores an entry's changes, with {@code state} in the first batch. */
    void write(List<Change> changes, List<UnfinishedWrites.Write> unfinished, Consumer<Batch> state) {
        store.write(batch -> {
            write(batch, changes, unfinished);
            state.accept(batch);
        });
        finish(unfinished);
    }

    /** Stores whatever a crash has kept the last entry from storing. */
    void recover() {
        byte[] left = store.get(Space.STATE, StateKeys.unfinished(tablet.getTabletId()));
        if (left != null) {
            finish(Formats.parse(UnfinishedWrites.parser(), left).getWritesList());
        }
    }

    private void finish(List<UnfinishedWrites.Write> writes) {
        for (int done = 0; done < writes.size(); ) {
            List<Change> changes = firstChanges(writes.subList(done, writes.size()));
            done += changes.size();
            List<UnfinishedWrites.Write> left = writes.subList(done, writes.size());
            store.write(batch -> {
                batch.delete(Space.STATE, StateKeys.unfinished(tablet.getTabletId()));
                write(batch, changes, left);
            });
        }
    }

    private List<Change> firstChanges(List<UnfinishedWrites.Write> writes) {
        List<Change> changes = new ArrayList<>();
        Map<Key, Change> latest = new HashMap<>();
        for (long bytes = 0; bytes < BATCH_BYTES && changes.size() < writes.size(); ) {
            UnfinishedWrites.Write write = writes.get(changes.size());
            Key key = Key.from(write.getMutation().getKey());
            long hash = key.hash();
            Change earlier = latest.get(key);
            StoredRow before = null;
            if (stored.needsValue(write.getMutation(), key, hash)) {
                before = earlier == null ? Rows.get(store, tablet.getTableId(), key, hash) : earlier.after();
            }
            StoredRow after = Mutations.rowAfter(write.getMutation(), key, write.getTimestamp(), before);
            var change = new Change(key, hash, write.getTimestamp(), before, after);
            changes.add(change);
            latest.put(key, change);
            bytes += ChangeCollector.bytesOf(change);
        }
        return changes;
    }

    private void write(Batch batch, List<Change> changes, List<UnfinishedWrites.Write> left) {
        for (Change change : changes) {
            Rows.write(batch, tablet.getTableId(), change);
            // Erasing a row that was not there changes no sample.
            if (stored.isCaptured(change.key(), change.hash()) && (change.before() != null || change.after() != null)) {
                Change logged = stored.asLogged(change);
                ChangeLog.write(batch, tablet, logged);
                tail.add(logged);
            }
        }
        watcher.accept(changes);
        if (!left.isEmpty()) {
            batch.put(
                    Space.STATE,
                    StateKeys.unfinished(tablet.getTabletId()),
                    UnfinishedWrites.newBuilder().addAllWrites(left).build().toByteArray());
        }
    }
}
