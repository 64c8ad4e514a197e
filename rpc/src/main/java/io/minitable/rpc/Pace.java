package io.minitable.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Runs tasks together, and while the node is busy no more often than once an interval. Most of a small write's cost is
 * for its messages and its fsync, which the writes of one turn share. A node that is not busy adds no delay, as a lone
 * client would gain nothing by waiting. For use on the loop.
 */
public final class Pace {
    /** How many intervals a sign of load counts for. */
    private static final int BUSY_INTERVALS = 4;

    private final Loop loop;
    private final LongSupplier intervalNanos;
    private List<Runnable> due = new ArrayList<>();
    private long nextTurnNanos;
    private long busyUntilNanos;

    public Pace(Loop loop, Duration interval) {
        this(loop, interval::toNanos);
    }

    /** One whose interval changes. */
    public Pace(Loop loop, LongSupplier intervalNanos) {
        this.loop = loop;
        this.intervalNanos = intervalNanos;
        this.nextTurnNanos = loop.nanoTime();
        this.busyUntilNanos = nextTurnNanos;
    }

    /** Notes that work has arrived while other work was under way. */
    public void markBusy() {
        busyUntilNanos = loop.nanoTime() + BUSY_INTERVALS * intervalNanos.getAsLong();
    }

    public void atNextTurn(Runnable task) {
        due.add(task);
        if (due.size() == 1) {
            long now = loop.nanoTime();
            if (busyUntilNanos - now > 0 && nextTurnNanos - now > 0) {
                loop.schedule(Duration.ofNanos(nextTurnNanos - now), this::turn);
            } else {
                loop.execute(this::turn);
            }
        }
    }

    private void turn() {
        nextTurnNanos = loop.nanoTime() + intervalNanos.getAsLong();
        List<Runnable> tasks = due;
        due = new ArrayList<>();
        tasks.forEach(Runnable::run);
    }
}
