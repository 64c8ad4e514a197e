package io.minitable.client;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.Stage;
import java.time.Duration;

/** What the attempts of one commit hand on to each other: its age, and how often it has failed. On the loop only. */
final class CommitHistory {
    /** Each is lost to an older commit, and there are only so many of those. */
    private static final int MAX_CONFLICTS = 1_000;

    /** The lead has long reached its limit by then. */
    private static final int MAX_OTHER_RESTARTS = 12;

    private Duration lockPatience = KeyLockedException.NEVER;
    private boolean keepsLocks;
    private volatile long identity;
    private long beganAt;
    private long lastEarlierWrite = -1;
    private int conflicts;
    private int otherRestarts;
    private int misses;
    private long attemptNanos;
    private long slowNanos;

    /** For an {@link OpenCommit}. */
    static CommitHistory keepingLocks() {
        var history = new CommitHistory();
        history.keepsLocks = true;
        return history;
    }

    /** For a commit that fails with {@link KeyLockedException} after so long. */
    static CommitHistory waitingAtMost(Duration lockPatience) {
        var history = new CommitHistory();
        history.lockPatience = lockPatience;
        return history;
    }

    Duration lockPatience() {
        return lockPatience;
    }

    /** Whether it has locked its keys before it stages their writes, and relies on those locks. */
    boolean keepsLocks() {
        return keepsLocks;
    }

    /** The high half of its ids, or 0 before the first. Any thread may ask. */
    long identity() {
        return identity;
    }

    long beganAt() {
        return beganAt;
    }

    /** A process that was restored with its memory must not use an id again, so random numbers will not do. */
    CommitId newId(Coordinator coordinator) {
        attemptNanos = coordinator.loop().nanoTime();
        long fresh = coordinator.environment().entropy();
        if (identity == 0) {
            identity = fresh ^ coordinator.writer().newId();
        }
        return CommitId.newBuilder().setHigh(identity).setLow(fresh).build();
    }

    /** The commit's age counts from its first stage. */
    Stage.Builder newStage(CommitId id, Writer writer) {
        if (beganAt == 0) {
            beganAt = writer.estimatedTime();
        }
        return Stage.newBuilder().setCommit(id).setBeganAt(beganAt);
    }

    /** The number of the client's last single write before the commit began. */
    long lastEarlierWrite(Writer writer) {
        if (lastEarlierWrite < 0) {
            lastEarlierWrite = writer.lastWriteNumber();
        }
        return lastEarlierWrite;
    }

    /** Then its own locks may still be in the way of a try in one round. */
    boolean hasRestarted() {
        return conflicts + otherRestarts > 0;
    }

    /** How often its holds or its decision have come too late. */
    int misses() {
        return misses;
    }

    /** The time from a hold to its decision that the next attempt should allow for, or 0. */
    long slowNanos() {
        return slowNanos;
    }

    /** A first miss after quick stages may have met a failover, so it counts for no more than those took. */
    void noteMiss(Holds holds) {
        long stagingNanos = holds.sentNanos() - attemptNanos;
        slowNanos = misses++ == 0 ? Math.min(stagingNanos, holds.elapsedNanos()) : holds.elapsedNanos();
    }

    /** Counts a restart, and gives what the caller is to get: the same, unless there are to be no more attempts. */
    MinitableException judge(RestartCommitException restart) {
        boolean mayGoOn = restart.isConflict() ? ++conflicts < MAX_CONFLICTS : ++otherRestarts < MAX_OTHER_RESTARTS;
        return mayGoOn
                ? restart
                : new MinitableException(SqlState.SERIALIZATION_FAILURE, restart.getMessage(), restart.hint());
    }
}
