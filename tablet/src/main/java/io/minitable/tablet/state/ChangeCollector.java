package io.minitable.tablet.state;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.sql.sampling.BandFilter;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.StoredRow;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the changes that were asked for, in any order, within a budget. Past the budget it gives up the newest timestamps, each as a
 * whole. Only if that would leave no time at all does it give up the highest keys instead. So what remains is all the changes to some
 * keys in some span, and asking again from there always gets further.
 *
 * <p>With a commit at 50 that fills three budgets, reads from 10 give (10, 49] for all keys, and then (49, 50] for a third of them each.
 */
final class ChangeCollector {
    private static final int OVERHEAD_BYTES = 32;
    private static final Comparator<Change> ORDER =
            Comparator.comparingLong(Change::timestamp).thenComparing(Change::key);

    private final KeyRange keys;
    private final BandFilter band;
    private final long from;
    private final int maxBytes;
    private final TreeSet<Change> changes = new TreeSet<>(ORDER);
    private long to;
    private long bytes;
    /** Set once the changes at {@code from + 1} alone are too many. */
    private @Nullable Key firstKeyLeftOut;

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

    boolean wants(long timestamp) {
        return from < timestamp && timestamp <= to;
    }

    /** Whether it has given up this key, and so all higher ones. */
    boolean endsBefore(Key key) {
        return firstKeyLeftOut != null && firstKeyLeftOut.compareTo(key) <= 0;
    }

    void offer(Change change) {
        if (!wants(change.timestamp())
                || !band.holds(change.key(), change.hash())
                || !keys.contains(change.key())
                || endsBefore(change.key())) {
            return;
        }
        if (!changes.add(change)) {
            throw new IllegalStateException("two changes to " + change.key() + " at " + change.timestamp());
        }
        bytes += bytesOf(change);
        while (changes.size() > 1 && bytes > maxBytes) {
            giveUpLast();
        }
    }

    private void giveUpLast() {
        Change last = dropLast();
        to = Math.max(from + 1, last.timestamp() - 1);
        firstKeyLeftOut = last.timestamp() == to ? last.key() : null;
        while (!changes.isEmpty() && changes.getLast().timestamp() > to) {
            dropLast();
        }
    }

    private Change dropLast() {
        Change dropped = changes.removeLast();
        bytes -= bytesOf(dropped);
        return dropped;
    }

    Changes finish() {
        KeyRange reached = firstKeyLeftOut == null ? keys : new KeyRange(keys.start(), firstKeyLeftOut);
        return new Changes(reached, from, to, List.copyOf(changes));
    }
}
