package io.minitable.tablet.replica;

import io.minitable.core.Micros;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.state.Overrun;
import java.time.Duration;
import java.util.function.LongSupplier;

/** The cluster's clock and the node's floor, as all its leaders see them. It counts the reasons to distrust closed time. */
public final class NodeTime {
    private static final long JUMP_MICROS = 2 * Micros.PER_SECOND;

    private final ClusterClock clock;
    private LongSupplier floor = () -> 0;
    private Runnable jumpListener = () -> {};
    private long lowerMicros;
    private long checkedFloor;
    private int jumps;
    private int doubts;

    NodeTime(ClusterClock clock) {
        this.clock = clock;
    }

    public void follow(LongSupplier hostFloor) {
        floor = hostFloor;
    }

    void onJump(Runnable listener) {
        jumpListener = listener;
    }

    /** Must be called at each tick, or the gap counts as a jump. */
    public ClusterClock.Bounds read() {
        ClusterClock.Bounds now = clock.bounds();
        if (now.lowerMicros() - lowerMicros > JUMP_MICROS) {
            jumps++;
            doubts++;
            jumpListener.run();
        }
        lowerMicros = now.lowerMicros();
        return now;
    }

    /** Nothing new may commit at or below this time. */
    public long floor() {
        long current = floor.getAsLong();
        if (current > checkedFloor) {
            checkedFloor = current;
            doubts += current > clock.upperBoundMicros() ? 1 : 0;
        }
        return current;
    }

    /** How long to wait for a clock that is a little behind the floor. An entry before then would have no age. */
    Duration lag() {
        return Overrun.delayFor(floor(), clock);
    }

    /** A machine that is restored with its memory goes on leading, and only the jump of its clock gives it away. */
    int jumps() {
        return jumps;
    }

    /** Rises with each jump, and when the floor is ahead of the clock. A tablet's time then moves only after an entry. */
    public int doubts() {
        return doubts;
    }
}
