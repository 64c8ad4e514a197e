package io.minitable.scheduling;

import java.time.Duration;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * The queues in which queries wait, on gateways and on servers. A query waits only behind others of about its own cost, so
 * under overload the dear ones are late and the rest are not.
 *
 * <p>A <em>build</em> computes a result that is then kept, so its cost is paid once. A <em>repeat</em> costs as much every time
 * that it is asked. Only repeats can overload a cluster for good, so builds do not wait behind them.
 */
public enum Lane {
    /** Measured at under 30 ms, as most refreshes are. */
    LIGHT(1, 50, 16),
    /** On a gateway: a new shape asks whether the shards keep it already. */
    LOOK_UP(2, 50, 4),
    /** From 2 ms. A burst of new panels must not fill the light lane, however cheap each is. */
    BRIEF_BUILD(2, 100, 4),
    /** On a gateway: a light shape that a replica lacks, as after a failover. Its analysts do not wait behind new panels. */
    REBUILD(1, 100, 8),
    /** On a sample server: the owner of a partition. It waits for queries of the other lanes, so it must not take their room. */
    OWNER(1, 20, 32),
    /** Nothing like it has been measured. Most such queries are short, so many may run and the CPU's shares sort them out. */
    UNTRIED(1, 50, 24),
    /** From 30 ms. */
    SHORT_BUILD(2, 100, 8),
    SHORT_REPEAT(2, 300, 4),
    /** From 300 ms. */
    LONG_BUILD(2, 300, 4),
    LONG_REPEAT(4, 1_000, 2),
    /** From 3 s. */
    HUGE_BUILD(4, 3_000, 2),
    HUGE_REPEAT(8, 10_000, 2);

    private static final int QUERIES_A_SEAT = 6;
    private static final long BRIEF_NANOS = Duration.ofMillis(2).toNanos();
    private static final long SHORT_NANOS = Duration.ofMillis(30).toNanos();
    private static final long LONG_NANOS = 10 * SHORT_NANOS;
    private static final long HUGE_NANOS = 10 * LONG_NANOS;

    /** It has the light lane's seats divided by this. */
    private final int narrowing;

    private final int seatMillis;

    /** How many of one user's queries may run beside those in the seats. */
    private final int slow;

    Lane(int narrowing, int seatMillis, int slow) {
        this.narrowing = narrowing;
        this.seatMillis = seatMillis;
        this.slow = slow;
    }

    /** The lane for work that keeps threads busy for this long. */
    public static Lane of(long nanos, boolean isBuild) {
        if (nanos < SHORT_NANOS) {
            return (isBuild && nanos >= BRIEF_NANOS) ? BRIEF_BUILD : LIGHT;
        } else if (nanos < LONG_NANOS) {
            return isBuild ? SHORT_BUILD : SHORT_REPEAT;
        } else if (nanos < HUGE_NANOS) {
            return isBuild ? LONG_BUILD : LONG_REPEAT;
        }
        return isBuild ? HUGE_BUILD : HUGE_REPEAT;
    }

    public boolean isForBuilds() {
        return this == UNTRIED
                || this == REBUILD
                || this == BRIEF_BUILD
                || this == SHORT_BUILD
                || this == LONG_BUILD
                || this == HUGE_BUILD;
    }

    /** Whether its queries run on background threads, which leave the cores to the other lanes whenever those have work. */
    public boolean givesWay() {
        return this == SHORT_REPEAT
                || this == LONG_BUILD
                || this == LONG_REPEAT
                || this == HUGE_BUILD
                || this == HUGE_REPEAT;
    }

    /** Whether its queries cost so little that on a gateway they mostly wait for the network and for the slowest shard. */
    public boolean isCheap() {
        return this == LIGHT || this == LOOK_UP || this == BRIEF_BUILD;
    }

    /** Makes the queue of this lane. The timer is as for {@link Turns}. */
    public Turns newTurns(int lightSeats, LongSupplier nanoTime, BiConsumer<Duration, Runnable> timer) {
        int seats = Math.ceilDiv(lightSeats, narrowing);
        return new Turns(seats, Duration.ofMillis(seatMillis), 2 * (seats + slow), nanoTime, timer);
    }

    /** The same for a gateway, where cheap queries hold their seats only while they compute, and so need more room beside those. */
    public Turns newGatewayTurns(int lightSeats, LongSupplier nanoTime, BiConsumer<Duration, Runnable> timer) {
        int seats = Math.ceilDiv(lightSeats, narrowing);
        return isCheap()
                ? new Turns(seats, Duration.ofMillis(seatMillis), 2 * (seats * QUERIES_A_SEAT + slow), nanoTime, timer)
                : newTurns(lightSeats, nanoTime, timer);
    }

    /** The same for queries that keep one of these cores busy all the time. They get a quarter of them, and hardly any beyond the seats. */
    public Turns newNarrowTurns(int cores, LongSupplier nanoTime, BiConsumer<Duration, Runnable> timer) {
        int seats = Math.ceilDiv(cores, Math.max(4, narrowing));
        return new Turns(seats, Duration.ofMillis(seatMillis), 2 * (seats + 1), nanoTime, timer);
    }

    /** Its name in metrics and in the names of threads. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
