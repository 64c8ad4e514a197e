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

    private final Loop loop;
    private final long startNanos;
    private long behindAtNanos;
    private boolean over;

    public WarmUp(Loop loop) {
        this.loop = loop;
        this.startNanos = loop.nanoTime();
        this.behindAtNanos = startNanos;
    }

    /** Call it once a tick. */
    public void note(boolean allCaughtUp) {
        long nowNanos = loop.nanoTime();
        if (!allCaughtUp) {
            behindAtNanos = nowNanos;
        }
        over |= nowNanos - behindAtNanos > STEADY.toNanos() || nowNanos - startNanos > LONGEST.toNanos();
    }

    boolean isOver() {
        return over;
    }
}
