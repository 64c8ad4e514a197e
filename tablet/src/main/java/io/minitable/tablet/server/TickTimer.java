package io.minitable.tablet.server;

import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.api.TickRates;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fires when the cluster's clock passes a multiple of the interval, and so at the same instants on all nodes. */
final class TickTimer {
    private static final Logger LOG = LoggerFactory.getLogger(TickTimer.class);
    private static final Duration NOTABLY_LATE = Duration.ofMillis(250);
    private static final Duration HURRY = Duration.ofMillis(200);
    private static final long LATE_PARTS = 400;
    private static final int REMEMBERED_TICKS = 64;
    private static final int DELAYS_IN_AN_INTERVAL = 3;

    private final Loop loop;
    private final ClusterClock clock;
    private final TickRates rates;
    private final Runnable onTick;
    private Loop.@Nullable Timer timer;
    private long wantedMicros;
    private long intervalMicros;
    private long hurryUntilNanos;
    private long usualDelayNanos;
    private long worstDelayNanos;

    TickTimer(Loop loop, ClusterClock clock, TickRates rates, Runnable onTick) {
        this.loop = loop;
        this.clock = clock;
        this.rates = rates;
        this.onTick = onTick;
        this.wantedMicros = rates.usualMicros();
        this.intervalMicros = wantedMicros;
        this.hurryUntilNanos = loop.nanoTime();
    }

    TickRates rates() {
        return rates;
    }

    /** The interval that ends with the coming or running tick. */
    long intervalMicros() {
        return intervalMicros;
    }

    void tickEvery(long micros) {
        wantedMicros = micros;
    }

    /** Ticks as quickly as it can for a moment. */
    void hurry() {
        hurryUntilNanos = loop.nanoTime() + HURRY.toNanos();
        if (timer != null && intervalMicros > quickestMicros()) {
            timer.cancel();
            start();
        }
    }

    void start() {
        intervalMicros =
                hurryUntilNanos - loop.nanoTime() > 0 ? quickestMicros() : Math.max(wantedMicros, quickestMicros());
        long untilTick = intervalMicros - clock.lowerBoundMicros() % intervalMicros;
        // A clock that was just set back a little, or that stands still, must not give the same tick twice.
        long micros = untilTick < intervalMicros / 4 ? untilTick + intervalMicros : untilTick;
        // The lower bound runs a little slow, and has to pass the multiple.
        long delayNanos = TimeUnit.MICROSECONDS.toNanos(micros + micros / LATE_PARTS);
        long dueNanos = loop.nanoTime() + delayNanos;
        timer = loop.schedule(Duration.ofNanos(delayNanos), () -> {
            timer = null;
            noteDelay(loop.nanoTime() - dueNanos);
            onTick.run();
            start();
        });
    }

    /** Where timers are late for want of CPU, more ticks would only make answers older. */
    private long quickestMicros() {
        return rates.intervalFor(1 + DELAYS_IN_AN_INTERVAL * TimeUnit.NANOSECONDS.toMicros(usualDelayNanos));
    }

    private void noteDelay(long nanos) {
        usualDelayNanos += (Math.clamp(nanos, 0, TimeUnit.MICROSECONDS.toNanos(rates.usualMicros())) - usualDelayNanos)
                / REMEMBERED_TICKS;
        worstDelayNanos = Math.max(worstDelayNanos, nanos);
        if (nanos > NOTABLY_LATE.toNanos()) {
            LOG.warn(
                    "The loop was held up for {} ms: by a long task, a collection of garbage, or a pause of the machine",
                    TimeUnit.NANOSECONDS.toMillis(nanos));
        }
    }

    /** The most that a tick has been late since the last call. */
    long takeWorstDelayMicros() {
        long micros = TimeUnit.NANOSECONDS.toMicros(worstDelayNanos);
        worstDelayNanos = 0;
        return micros;
    }
}
