package io.minitable.tablet.state;

import io.minitable.core.Micros;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import java.util.ArrayDeque;
import java.util.Deque;

/** The newest part of a tablet's change log, in memory, so that live forwarding never reads the store. */
final class ChangeTail {
    private static final long MAX_BYTES = 4 << 20;
    private static final long MAX_AGE_MICROS = 2 * Micros.PER_SECOND;

    private final Deque<Change> changes = new ArrayDeque<>();
    private long from;
    private long bytes;

    ChangeTail(long from) {
        this.from = from;
    }

    /** The tail has every captured change after this timestamp. */
    long from() {
        return from;
    }

    void add(Change change) {
        changes.addLast(change);
        bytes += ChangeCollector.bytesOf(change);
        while (bytes > MAX_BYTES) {
            dropOldest();
        }
    }

    void trim(long last) {
        while (!changes.isEmpty() && changes.getFirst().timestamp() < last - MAX_AGE_MICROS) {
            dropOldest();
        }
    }

    /** For a tablet that has absorbed keys whose changes up to this timestamp are only in the store. */
    void beginAfter(long timestamp) {
        from = Math.max(from, timestamp);
    }

    private void dropOldest() {
        Change dropped = changes.removeFirst();
        bytes -= ChangeCollector.bytesOf(dropped);
        from = Math.max(from, dropped.timestamp());
    }

    /** Readers filter by key, so both halves of a split may keep all of it. */
    ChangeTail copy() {
        ChangeTail copy = new ChangeTail(from);
        changes.forEach(copy::add);
        return copy;
    }

    Changes read(ChangeCollector collector) {
        for (Change change : changes.reversed()) {
            if (change.timestamp() <= collector.from()) {
                break;
            }
            collector.offer(change);
        }
        return collector.finish();
    }
}
