package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.Hold;
import io.minitable.protocol.PartRecord;

/**
 * One commit's rows on one tablet, which readers do not see until they are drained into place. It changes only as entries are
 * applied, on the loop. It exists as long as it has a key, and each of those is locked.
 */
public final class CommitPart {
    public enum State {
        /** It promises nothing, and holds up no reader. */
        STAGED,
        /** It may commit at any timestamp from {@link #heldAt} on. */
        HELD,
        /** Its rows go into place once the tablet's time has reached {@link #commitTimestamp}. */
        COMMITTED,
        /** It is being discarded, and holds up no reader. */
        DROPPED
    }

    private final PartRecord record;
    private final SortedKeys captured = new SortedKeys();
    private final SortedKeys others = new SortedKeys();

    CommitPart(PartRecord record) {
        this.record = record;
    }

    public CommitId id() {
        return record.getCommit();
    }

    public State state() {
        return switch (record.getOutcome().getKind()) {
            case UNDECIDED -> record.getHeldAt() == 0 ? State.STAGED : State.HELD;
            case COMMITTED -> State.COMMITTED;
            case ABORTED, FORGOTTEN, UNRECOGNIZED -> State.DROPPED;
        };
    }

    /** When its commit's first attempt began. */
    public long beganAt() {
        return record.getBeganAt();
    }

    /** With its home and its deadline. Empty unless it has been held. */
    public Hold hold() {
        return record.getHold();
    }

    /** 0 unless it has been held. */
    public long heldAt() {
        return record.getHeldAt();
    }

    /** 0 unless it is committed. */
    public long commitTimestamp() {
        return record.getOutcome().getKind() == CommitOutcome.Kind.COMMITTED
                ? record.getOutcome().getCommitTimestamp()
                : 0;
    }

    /** The lowest timestamp that its rows may get, or {@code Long.MAX_VALUE} if it has promised nothing or is dropped. */
    public long earliest() {
        return switch (state()) {
            case HELD -> heldAt();
            case COMMITTED -> commitTimestamp();
            case STAGED, DROPPED -> Long.MAX_VALUE;
        };
    }

    /** Whether it has captured rows that are not yet in the change log. */
    public boolean hasCapturedRows() {
        return !captured.isEmpty();
    }

    /** Whether some of its rows are in place, so that a reader would see half of it. */
    public boolean isDraining() {
        return record.getDraining();
    }

    /** Whether it has the key, and has not drained it. */
    public boolean locks(Key key) {
        return others.contains(key) || captured.contains(key);
    }

    public boolean locksAnyOf(KeyRange keys) {
        return others.overlaps(keys) || captured.overlaps(keys);
    }

    /** How many keys it locks. */
    public int size() {
        return captured.size() + others.size();
    }
}
