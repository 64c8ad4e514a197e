package io.minitable.replication.exchange;

import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets one of a node's leaders at a time read old entries for a follower that lags, with a rest after each. When a zone returns, every
 * group has such a follower, and together they would hold up the live writes and the watermark for seconds. A turn includes its wait
 * for the loop, so a busy node rests longer. On the loop only.
 */
public final class CatchUpTurns {
    private static final int REST_PER_WORK = 4;
    private static final Duration LONGEST_REST = Duration.ofMillis(100);

    private final Loop loop;
    private final SequencedSet<GroupOutput> waiting = new LinkedHashSet<>();
    private @Nullable GroupOutput offeredTo;
    private boolean taken;
    private long takenNanos;

    public CatchUpTurns(Loop loop) {
        this.loop = loop;
    }

    /** If it is not this group's turn, the group is called on once it is. Otherwise it must {@link #end} the turn. */
    boolean take(GroupOutput group) {
        if (taken || (offeredTo != null && !offeredTo.equals(group))) {
            waiting.add(group);
            return false;
        }
        offeredTo = null;
        taken = true;
        takenNanos = loop.nanoTime();
        return true;
    }

    void end() {
        long restNanos = Math.min(REST_PER_WORK * (loop.nanoTime() - takenNanos), LONGEST_REST.toNanos());
        loop.schedule(Duration.ofNanos(restNanos), this::offer);
    }

    /** A group that has spoken without taking the turn that it was offered no longer needs one. */
    void noteSpoken(GroupOutput group) {
        if (group.equals(offeredTo)) {
            offeredTo = null;
            taken = true;
            loop.execute(this::offer);
        }
    }

    private void offer() {
        taken = false;
        if (!waiting.isEmpty()) {
            offeredTo = waiting.removeFirst();
            offeredTo.sendSoon();
        }
    }
}
