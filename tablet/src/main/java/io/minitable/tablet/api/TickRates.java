package io.minitable.tablet.api;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The intervals at which a node can tick: the usual one, and that halved down to the shortest. With 50 and 10 ms they are 50, 25 and
 * 12.5. Ticks fall on multiples of the interval, so a slower node's ticks are also those of every quicker one.
 */
public record TickRates(long usualMicros, long shortestMicros) {
    private static final long LEAST_MICROS = 1_000;

    public static TickRates of(Duration usual, Duration shortest) {
        return new TickRates(
                Math.max(LEAST_MICROS, TimeUnit.MICROSECONDS.convert(usual)),
                Math.max(LEAST_MICROS, TimeUnit.MICROSECONDS.convert(shortest)));
    }

    /** The shortest interval that is no shorter than the one offered, or the usual one if that is 0. */
    public long intervalFor(long offeredMicros) {
        long micros = usualMicros;
        while (offeredMicros > 0 && micros % 2 == 0 && micros / 2 >= Math.max(offeredMicros, shortestMicros)) {
            micros /= 2;
        }
        return micros;
    }
}
