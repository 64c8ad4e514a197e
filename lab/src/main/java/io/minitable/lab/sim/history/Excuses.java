package io.minitable.lab.sim.history;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** The writes that a history may have lost: those that the operator was told of, or that no node could know of. */
public final class Excuses {
    private final List<Excuse> excuses = new ArrayList<>();

    /** It covers the writes to its keys that are within all three of its bounds. */
    record Excuse(long tableId, KeyRange keys, long afterTimestamp, long unknownAtNanos, long invokedByNanos) {
        boolean covers(long timestamp, long invokedNanos, long knownNanos) {
            return timestamp > afterTimestamp && knownNanos >= unknownAtNanos && invokedNanos <= invokedByNanos;
        }
    }

    /** A report speaks of the writes that committed after its timestamp, and not of any that began after it was given. */
    public void addReported(long tableId, KeyRange keys, long afterTimestamp, long givenNanos) {
        excuses.add(new Excuse(tableId, keys, afterTimestamp, Long.MIN_VALUE, givenNanos));
    }

    /** For a loss that cannot be reported: the writes that were under way at some instant of the interval. */
    public void addUnwitnessed(long tableId, KeyRange keys, Interval interval) {
        excuses.add(new Excuse(tableId, keys, Long.MIN_VALUE, interval.invokedNanos(), interval.answeredNanos()));
    }

    public boolean coversAnyKey() {
        return !excuses.isEmpty();
    }

    List<Excuse> of(long tableId, Key key) {
        return excuses.stream()
                .filter(excuse -> excuse.tableId == tableId && excuse.keys.contains(key))
                .toList();
    }
}
