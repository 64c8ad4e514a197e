package io.minitable.tablet.pin;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Parts;
import java.util.List;

/** The keys that a read needs of a tablet, which decide the commits that it has to wait for. */
public sealed interface ReadKeys {
    static ReadKeys all() {
        return new Range(KeyRange.ALL);
    }

    record Range(KeyRange keys) implements ReadKeys {
        @Override
        public boolean meet(CommitPart part) {
            return part.locksAnyOf(keys);
        }
    }

    record Points(List<Key> keys) implements ReadKeys {
        @Override
        public boolean meet(CommitPart part) {
            return keys.stream().anyMatch(part::locks);
        }
    }

    boolean meet(CommitPart part);

    /** Whether the part has promised to change some of the keys, and may do so at or below the timestamp. */
    default boolean mayBeChangedBy(CommitPart part, long timestamp) {
        return part.earliest() != Long.MAX_VALUE && part.earliest() <= timestamp && meet(part);
    }

    /** The parts that may yet change some of the keys at or below the timestamp. No other part ever will, once the time has reached it. */
    default List<CommitPart> pendingUpTo(Parts parts, long timestamp) {
        return parts.isEmpty()
                ? List.of()
                : parts.all().stream()
                        .filter(part -> mayBeChangedBy(part, timestamp))
                        .toList();
    }

    /** The parts whose commits may have been acknowledged, though some of the keys do not show that yet. */
    default List<CommitPart> pending(Parts parts) {
        return pendingUpTo(parts, Long.MAX_VALUE);
    }
}
