package io.minitable.rpc;

import io.minitable.rpc.cluster.ClusterClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Runs tasks together in turns, which a busy node puts off so that more can join. Most of a small write's cost is for its
 * messages and its fsync, which the writes of one turn share. A node that is not busy adds no delay, as a lone client
 * would gain nothing by waiting. For use on the loop.
 */
public final class Pace {
    /** A sign of load counts for this many intervals, and at least for a time that spans a few commits. */
    private static final int BUSY_INTERVALS = 4;

    private static final long MIN_BUSY_NANOS = Duration.ofMillis(5).toNanos();

    private final Loop loop;
    private final LongSupplier intervalNanos;

    /** From the nanoseconds since the last turn to those until the next. */
    private final LongUnaryOperator delay;

    private List<Runnable> due = new ArrayList<>();
    private BooleanSupplier isHurried = () -> false;
    private long lastTurnNanos;
    private long busyUntilNanos;

    private Pace(Loop loop, LongSupplier intervalNanos, LongUnaryOperator delay) {
        this.loop = loop;
        this.intervalNanos = intervalNanos;
        this.delay = delay;
        this.lastTurnNanos = loop.nanoTime();
        this.busyUntilNanos = lastTurnNanos;
    }

    /** Busy turns are at least an interval apart. */
    public static Pace spaced(Loop loop, LongSupplier intervalNanos) {
        return new Pace(loop, intervalNanos, sinceNanos -> intervalNanos.getAsLong() - sinceNanos);
    }

    /** Busy turns fall on multiples of the interval on the cluster's clock, and so at the same instants on all nodes. */
    public static Pace aligned(Loop loop, LongSupplier intervalNanos, ClusterClock clock) {
        return new Pace(loop, intervalNanos, _ -> {
            long nowNanos = TimeUnit.MICROSECONDS.toNanos(clock.lowerBoundMicros());
            return intervalNanos.getAsLong() - nowNanos % Math.max(1, intervalNanos.getAsLong());
        });
    }

    /** A busy turn comes a fixed time after its first task. */
    public static Pace lingering(Loop loop, Duration time) {
        return new Pace(loop, time::toNanos, _ -> time.toNanos());
    }

    /** Notes that work has arrived while other work was under way. */
    public void markBusy() {
        busyUntilNanos = loop.nanoTime() + Math.max(MIN_BUSY_NANOS, BUSY_INTERVALS * intervalNanos.getAsLong());
    }

    /** Puts off no turn while the condition holds, however busy the node is. */
    public void hurryWhile(BooleanSupplier condition) {
        isHurried = condition;
    }

    public void atNextTurn(Runnable task) {
        due.add(task);
        if (due.size() == 1) {
            long now = loop.nanoTime();
            long delayNanos =
                    busyUntilNanos - now > 0 && !isHurried.getAsBoolean() ? delay.applyAsLong(now - lastTurnNanos) : 0;
            if (delayNanos > 0) {
                loop.schedule(Duration.ofNanos(delayNanos), this::turn);
            } else {
                loop.execute(this::turn);
            }
        }
    }

    private void turn() {
        lastTurnNanos = loop.nanoTime();
        List<Runnable> tasks = due;
        due = new ArrayList<>();
        tasks.forEach(Runnable::run);
    }
}
