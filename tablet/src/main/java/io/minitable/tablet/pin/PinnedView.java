package io.minitable.tablet.pin;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.TableCells;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** One reader's view of a pin: the rows of an earlier view, under the last change to each key since. */
final class PinnedView implements TabletView {
    private final TabletView base;
    private final KeyRange range;
    private final NavigableMap<Key, Change> overlay;
    private final long at;
    private final TableCells cells;
    private final Runnable whenClosed;
    private final List<RowCursor> cursors = new ArrayList<>();
    private boolean isClosed;

    PinnedView(
            TabletView base,
            KeyRange range,
            NavigableMap<Key, Change> overlay,
            long at,
            TableCells cells,
            Runnable whenClosed) {
        this.base = base;
        this.range = range;
        this.overlay = overlay;
        this.at = at;
        this.cells = cells;
        this.whenClosed = whenClosed;
    }

    @Override
    public long at() {
        return at;
    }

    @Override
    public TableCells cells() {
        return cells;
    }

    @Override
    public KeyRange range() {
        return range;
    }

    @Override
    public @Nullable StoredRow get(Key key) {
        Change change = overlay.get(key);
        return change == null ? base.get(key) : change.after();
    }

    @Override
    public synchronized RowCursor rows(KeyRange keys, HashBand band) {
        RowCursor stored = base.rows(keys, band);
        cursors.add(stored);
        Map<Key, Change> changed =
                keys.hasEnd() ? overlay.subMap(keys.start(), keys.end()) : overlay.tailMap(keys.start());
        return changed.isEmpty()
                ? stored
                : new OverlaidRows(
                        stored,
                        Iterators.peekingIterator(changed.values().stream()
                                .filter(change -> band.contains(change.hash()))
                                .iterator()));
    }

    @Override
    public Changes changes(KeyRange keys, HashBand band, long from, long to, int maxBytes) {
        throw new UnsupportedOperationException("a pin keeps rows, and no change log");
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            cursors.forEach(RowCursor::close);
            whenClosed.run();
        }
    }

    private static final class OverlaidRows implements RowCursor {
        private final RowCursor stored;
        private final PeekingIterator<Change> changes;
        private @Nullable StoredRow nextStored;

        OverlaidRows(RowCursor stored, PeekingIterator<Change> changes) {
            this.stored = stored;
            this.changes = changes;
            this.nextStored = stored.next();
        }

        @Override
        public @Nullable StoredRow next() {
            while (changes.hasNext()
                    && (nextStored == null || changes.peek().key().compareTo(nextStored.key()) <= 0)) {
                Change change = changes.next();
                if (nextStored != null && change.key().equals(nextStored.key())) {
                    nextStored = stored.next();
                }
                if (change.after() != null) {
                    return change.after();
                }
            }
            StoredRow row = nextStored;
            nextStored = row == null ? null : stored.next();
            return row;
        }

        @Override
        public long rowsRead() {
            return stored.rowsRead();
        }

        @Override
        public void close() {
            stored.close();
        }
    }
}
