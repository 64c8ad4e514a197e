package io.minitable.query.execute;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.engine.query.Turns;
import io.minitable.query.fetch.Cancellation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets a few sample queries at a time go to the shards. In a burst the others wait here, and take their watermarks
 * afterwards, so that their answers are late but not old. The queues are bounded by the gateway's sessions.
 */
final class Admission {
    private static final Duration SEAT_TIME = Duration.ofMillis(100);

    /** How many of one user's queries may run beside those in the seats. */
    private static final int SLOW = 16;

    /** A queue for each tenfold of the rate, so that small samples do not wait behind large ones. */
    private final TreeMap<Rate, Turns> turnsFromRate = new TreeMap<>();

    private final Duration waitLimit;

    Admission(Settings settings, MeterRegistry meters) {
        int seats = settings.count("gateway.sample_queries_at_once", 8);
        this.waitLimit = settings.duration("gateway.sample_wait_limit", Duration.ofMinutes(5));
        for (String rate : List.of("0.01%", "0.1%", "1%", "10%", "100%")) {
            var turns = new Turns(seats, SEAT_TIME, 2 * (seats + SLOW), System::nanoTime, Admission::runAfter);
            turnsFromRate.put(Rate.parse(rate), turns);
            Gauge.builder("minitable.gateway.sample.waiting", turns::waiting)
                    .tag("from_rate", rate)
                    .description("Sample queries that wait for their turn")
                    .register(meters);
        }
    }

    private static void runAfter(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                .execute(task);
    }

    Turns turnsAt(Rate rate) {
        return Objects.requireNonNullElse(turnsFromRate.floorEntry(rate), turnsFromRate.firstEntry())
                .getValue();
    }

    /** Blocks until the turn has begun. Fails with 53000 if that takes too long. */
    void await(Turns.Turn turn, Cancellation cancellation) {
        if (!cancellation.awaitAny(List.of(turn.begun()), waitLimit)) {
            throw SqlState.OVERLOADED.error(
                    "the sample servers are overloaded: this query has waited %d ms for its turn"
                            .formatted(waitLimit.toMillis()),
                    "Try again later, or use a smaller sample.");
        }
    }
}
