package io.minitable.tablet.server;

import io.minitable.rpc.Loop;
import java.time.Duration;

/**
 * The time after a start in which a node should be handed no leaders. While it applies what it missed, with code that is
 * not compiled yet, even the tablets that have caught up would be slow to commit.
 */
public final class WarmUp {
    private static final Duration STEADY = Duration.ofSeconds(3);

    /** One replica that cannot catch up, for want of a majority, must not keep the others from leading for ever. */
    private static final Duration LONGEST = Duration.ofMinutes(1);

    /** A tick that is this late was held up. It shows that the node is still cold, for ten times as long and {@link #STEADY} at most. */
    private static final Duration HELD_UP = Duration.ofMillis(50);

    private static final int CALM_FOR_EACH_DELAY = 10;

    /** On a crowded machine ticks are always late. */
    private static final Duration LONGEST_UNHEALTHY = Duration.ofSeconds(12);

    private final Loop loop;
    private final long startNanos;
    private long behindAtNanos;
    private boolean over;
    private final long tickNanos;
    private long tickedAtNanos;
    private long coldUntilNanos;
    private boolean keptPace;

    public WarmUp(Loop loop, Duration tick, boolean hasReplicas) {
        this.loop = loop;
        this.startNanos = loop.nanoTime();
        this.behindAtNanos = startNanos;
        this.tickNanos = tick.toNanos();
        this.tickedAtNanos = startNanos;
        this.coldUntilNanos = startNanos;
        this.keptPace = !hasReplicas;
    }

    /** Call it once a tick. */
    public void note(boolean allCaughtUp) {
        long nowNanos = loop.nanoTime();
        if (!allCaughtUp) {
            behindAtNanos = nowNanos;
        }
        long lateNanos = nowNanos - tickedAtNanos - tickNanos;
        tickedAtNanos = nowNanos;
        if (lateNanos > HELD_UP.toNanos()) {
            long calmNanos = Math.min(CALM_FOR_EACH_DELAY * lateNanos, STEADY.toNanos());
            coldUntilNanos = nowNanos + Math.max(coldUntilNanos - nowNanos, calmNanos);
        }
        keptPace |=
                (allCaughtUp && nowNanos - coldUntilNanos >= 0) || nowNanos - startNanos > LONGEST_UNHEALTHY.toNanos();
        over |= (keptPace && nowNanos - behindAtNanos > STEADY.toNanos()) || nowNanos - startNanos > LONGEST.toNanos();
    }

    /**
     * Whether a node that started with replicas has come to tick on time. In a rolling restart the next node stops as soon as this one is
     * healthy, and from then on every commit of the tablets that they share waits for this one.
     */
    public boolean hasKeptPace() {
        return keptPace;
    }

    /** A node that is held up later on, as when it catches up after a partition, counts as cold again for a moment. */
    public boolean isOver() {
        return over && loop.nanoTime() - coldUntilNanos >= 0;
    }
}
