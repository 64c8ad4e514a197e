package io.minitable.tablet.state;

import io.minitable.core.Micros;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The newest part of a tablet's change log, in memory, so that live forwarding never reads the store. Changes may be added out of
 * order, since a commit's are drained after later writes to other keys.
 */
final class ChangeTail {
    private static final long MAX_BYTES = 4 << 20;
    private static final long MAX_AGE_MICROS = 2 * Micros.PER_SECOND;

    private final TreeMap<Long, List<Change>> byTimestamp = new TreeMap<>();
    private long from;
    private long bytes;

    ChangeTail(long from) {
        this.from = from;
    }

    /** The tail has all that the change log has after this timestamp. */
    long from() {
        return from;
    }

    void add(Change change) {
        if (change.timestamp() <= from) {
            return;
        }
        byTimestamp.computeIfAbsent(change.timestamp(), _ -> new ArrayList<>(1)).add(change);
        bytes += ChangeCollector.bytesOf(change);
        while (bytes > MAX_BYTES) {
            dropOldest();
        }
    }

    void trim(long last) {
        while (!byTimestamp.isEmpty() && byTimestamp.firstKey() < last - MAX_AGE_MICROS) {
            dropOldest();
        }
    }

    /** For a tablet that has absorbed keys whose changes up to this timestamp are only in the store. */
    void beginAfter(long timestamp) {
        from = Math.max(from, timestamp);
    }

    private void dropOldest() {
        Map.Entry<Long, List<Change>> dropped = byTimestamp.pollFirstEntry();
        for (Change change : dropped.getValue()) {
            bytes -= ChangeCollector.bytesOf(change);
        }
        from = Math.max(from, dropped.getKey());
    }

    /** Readers filter by key, so both halves of a split may keep all of it. */
    ChangeTail copy() {
        ChangeTail copy = new ChangeTail(from);
        byTimestamp.values().forEach(changes -> changes.forEach(copy::add));
        return copy;
    }

    Changes read(ChangeCollector collector) {
        for (Map.Entry<Long, List<Change>> changes :
                byTimestamp.tailMap(collector.from(), false).entrySet()) {
            if (!collector.wants(changes.getKey())) {
                break;
            }
            changes.getValue().forEach(collector::offer);
        }
        return collector.finish();
    }
}
