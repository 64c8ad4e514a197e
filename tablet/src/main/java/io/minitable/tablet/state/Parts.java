package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.protocol.CommitId;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The parts that a tablet has of commits. No two lock the same key. */
public final class Parts {
    /** The same on every replica, however it came by its state. */
    static final Comparator<CommitId> ORDER =
            Comparator.comparingLong(CommitId::getHigh).thenComparingLong(CommitId::getLow);

    private final TreeMap<CommitId, CommitPart> byId = new TreeMap<>(ORDER);

    Parts() {}

    public boolean isEmpty() {
        return byId.isEmpty();
    }

    /** It changes with the next entry. */
    public Collection<CommitPart> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    public @Nullable CommitPart get(CommitId commit) {
        return byId.get(commit);
    }

    public @Nullable CommitPart locking(Key key) {
        for (CommitPart part : byId.values()) {
            if (part.locks(key)) {
                return part;
            }
        }
        return null;
    }

    /** The lowest timestamp that a captured change may have which is not in the change log, or {@code Long.MAX_VALUE}. */
    long capturedFrom() {
        long lowest = Long.MAX_VALUE;
        for (CommitPart part : byId.values()) {
            lowest = part.hasCapturedRows() ? Math.min(lowest, part.earliest()) : lowest;
        }
        return lowest;
    }
}
