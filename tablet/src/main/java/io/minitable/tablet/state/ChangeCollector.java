package io.minitable.tablet.state;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.sql.sampling.BandFilter;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the changes that were asked for, in any order, within a budget. Past the budget it gives up the newest
 * timestamp, and always a whole one, so what remains is still all the changes up to {@link #to}. It keeps the oldest
 * timestamp unless no message could hold that, and then nothing remains.
 */
final class ChangeCollector {
    private static final int OVERHEAD_BYTES = 32;

    /** Only an entry without {@code timestamp_bytes} can put this much at one timestamp. */
    private static final int MAX_TIMESTAMP_BYTES = 16 << 20;

    private final KeyRange keys;
    private final BandFilter band;
    private final long from;
    private final int maxBytes;
    private final TreeMap<Long, List<Change>> byTimestamp = new TreeMap<>();
    private long to;
    private long bytes;

    ChangeCollector(KeyRange keys, HashBand band, long from, long to, int maxBytes) {
        this.keys = keys;
        this.band = new BandFilter(band);
        this.from = from;
        this.to = to;
        this.maxBytes = maxBytes;
    }

    static long bytesOf(Change change) {
        return OVERHEAD_BYTES + change.key().bytes().length + bytesOf(change.before()) + bytesOf(change.after());
    }

    private static long bytesOf(@Nullable StoredRow row) {
        return row == null ? 0 : row.value().length;
    }

    KeyRange keys() {
        return keys;
    }

    long from() {
        return from;
    }

    long to() {
        return to;
    }

    void offer(Change change) {
        if (change.timestamp() <= from
                || change.timestamp() > to
                || !band.holds(change.key(), change.hash())
                || !keys.contains(change.key())) {
            return;
        }
        byTimestamp.computeIfAbsent(change.timestamp(), _ -> new ArrayList<>()).add(change);
        bytes += bytesOf(change);
        while (bytes > maxBytes && (byTimestamp.size() > 1 || bytes > MAX_TIMESTAMP_BYTES)) {
            to = byTimestamp.lastKey() - 1;
            for (Change dropped : byTimestamp.pollLastEntry().getValue()) {
                bytes -= bytesOf(dropped);
            }
        }
    }

    Changes finish() {
        List<Change> changes = new ArrayList<>();
        byTimestamp.values().forEach(changes::addAll);
        return new Changes(from, to, changes);
    }
}
