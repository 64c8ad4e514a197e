package io.minitable.vector.scan;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How long a kept result may be used after it was built. Nothing notices a bit that flips in it, or in the scan or merge that made it, so
 * only a new build ends such an error.
 *
 * <p>An error can pass from a derived value to a replica's result, to a gateway's, and from there to the side of a join. Their limits add
 * up to an hour.
 */
public final class Lifetime {
    /** Of computed columns, look-up tables, indexes of times and codes of strings. */
    public static final Duration OF_DERIVED = Duration.ofMinutes(14);

    /** Of a replica's copy of a side, and of the index that is made of that. The two take the place of a derived value. */
    public static final Duration OF_SENT_SIDES = OF_DERIVED.dividedBy(2);

    public static final Duration OF_RESULTS = Duration.ofMinutes(18);
    public static final Duration OF_SIDES = Duration.ofMinutes(10);

    /** The last stretch, in which a successor is built in the background. */
    public static final Duration RENEWAL = Duration.ofMinutes(4);

    /** After a restart all results are built within a minute. They must not end within one too. */
    private static final Duration JITTER = Duration.ofMinutes(5);

    private final Ticker clock;
    private final long endNanos;

    /** Of a result whose build begins now. */
    public Lifetime(Ticker clock) {
        this.clock = clock;
        this.endNanos = clock.read()
                + OF_RESULTS.toNanos()
                - ThreadLocalRandom.current().nextLong(JITTER.toNanos());
    }

    public boolean wantsRenewal() {
        return endNanos - clock.read() <= RENEWAL.toNanos();
    }

    public boolean isOver() {
        return endNanos - clock.read() <= 0;
    }
}
