package io.minitable.tablet.tail;

import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes that a tail has yet to get, in order. The loop adds them, and then hands them to a worker as a whole. */
final class QueuedChanges {
    /** What a change takes on the heap beside its key and rows. */
    private static final int CHANGE_BYTES = 128;

    private final Backlog backlog;
    private final List<List<Change>> entries = new ArrayList<>();
    private long bytes;

    /** Bounds the sum of several queues. For use on the loop. */
    static final class Backlog {
        private static final long MAX_BYTES = 128L << 20;

        private long bytes;

        boolean isEmpty() {
            return bytes == 0;
        }
    }

    QueuedChanges(Backlog backlog) {
        this.backlog = backlog;
    }

    /** False if the backlog is full. */
    boolean add(List<Change> changes) {
        if (backlog.bytes > Backlog.MAX_BYTES) {
            return false;
        }
        long added = 0;
        for (Change change : changes) {
            added += CHANGE_BYTES + change.key().bytes().length + bytesOf(change.before()) + bytesOf(change.after());
        }
        entries.add(changes);
        bytes += added;
        backlog.bytes += added;
        return true;
    }

    private static int bytesOf(@Nullable StoredRow row) {
        return row == null ? 0 : row.value().length;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void applyTo(TabletTail tail) {
        entries.forEach(changes -> changes.forEach(tail::apply));
    }

    /** Drops the changes, and takes them off the backlog. */
    void clear() {
        entries.clear();
        backlog.bytes -= bytes;
        bytes = 0;
    }
}
