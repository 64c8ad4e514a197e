package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.Cancellation;
import io.minitable.scheduling.Lane;
import io.minitable.scheduling.SharedBuilds;
import io.minitable.scheduling.Turns;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lets a few sample queries of each {@link Lane} run at a time. The others wait here, and take their watermarks afterwards, so that
 * their answers are late but not old. The queues are bounded by the gateway's sessions.
 */
final class Admission {
    /** If every answer that was slow for no fault of its own were computed again, an overload would double itself. */
    private static final int ANSWERS_FOR_A_SECOND_RUN = 10;

    private static final int MAX_SAVED_ANSWERS = 100 * ANSWERS_FOR_A_SECOND_RUN;

    private static final List<Lane> DEAR_REPEATS = List.of(Lane.SHORT_REPEAT, Lane.LONG_REPEAT, Lane.HUGE_REPEAT);
    private static final int BACKLOG_OF_DEAR_REPEATS = 8;

    private final Map<Lane, Turns> lanes = new EnumMap<>(Lane.class);

    /** For the queries whose final steps cost more than their reads. These are as wide as this gateway's cores allow. */
    private final Map<Lane, Turns> ownLanes = new EnumMap<>(Lane.class);

    private final SharedBuilds builds = new SharedBuilds();
    private final AtomicInteger savedAnswers = new AtomicInteger(MAX_SAVED_ANSWERS);
    private final Settings settings;
    private final LowPriorityThreads background;

    /** {@code lowThreads} makes so many threads that give way to others. */
    Admission(Settings settings, MeterRegistry meters, IntFunction<Executor> lowThreads) {
        int seats = settings.count("gateway.sample_queries_at_once", 8);
        this.settings = settings;
        for (Lane lane : Lane.values()) {
            Turns turns = lane.newGatewayTurns(seats, System::nanoTime, Admission::runAfter);
            Turns own = lane.newNarrowTurns(
                    Runtime.getRuntime().availableProcessors(), System::nanoTime, Admission::runAfter);
            lanes.put(lane, turns);
            ownLanes.put(lane, own);
            Gauge.builder("minitable.gateway.sample.waiting", () -> turns.waiting() + own.waiting())
                    .tag("lane", lane.label())
                    .description("Sample queries that wait for their turn")
                    .register(meters);
        }
        this.background = new LowPriorityThreads(lowThreads.apply(Stream.of(Lane.values())
                .filter(Lane::givesWay)
                .mapToInt(lane ->
                        turnsOf(lane, false).room() + turnsOf(lane, true).room())
                .sum()));
    }

    /** Does the work of a turn in the lane, on the caller's thread unless the lane gives way. */
    <T> T runIn(Lane lane, Supplier<T> work) {
        return lane.givesWay() ? background.call(work) : work.get();
    }

    private static void runAfter(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                .execute(task);
    }

    Turns turnsOf(Lane lane, boolean isOwn) {
        return requireNonNull((isOwn ? ownLanes : lanes).get(lane));
    }

    SharedBuilds builds() {
        return builds;
    }

    /** How many queries are running outside the light lane. */
    int crowd() {
        return Stream.concat(lanes.values().stream(), ownLanes.values().stream())
                        .mapToInt(Turns::running)
                        .sum()
                - turnsOf(Lane.LIGHT, false).running();
    }

    void countAnswer() {
        savedAnswers.updateAndGet(saved -> Math.min(saved + 1, MAX_SAVED_ANSWERS));
    }

    /** Whether enough answers have been counted to pay for computing one again. */
    boolean takeSecondRun() {
        return savedAnswers.getAndUpdate(
                        saved -> saved < ANSWERS_FOR_A_SECOND_RUN ? saved : saved - ANSWERS_FOR_A_SECOND_RUN)
                >= ANSWERS_FOR_A_SECOND_RUN;
    }

    /**
     * Fails with 53000 if a dear repeat would join a standing queue of its user's. A dashboard server has a small pool of connections, and once
     * dear panels wait on all of them, its light ones are not even sent.
     *
     * @param patience the wait that makes a queue a standing one
     */
    void requireNoBacklog(Lane lane, Turns queue, String user, Duration patience) {
        if (!DEAR_REPEATS.contains(lane) || queue.backlogOf(user).age().compareTo(patience) <= 0) {
            return;
        }
        int waiting = DEAR_REPEATS.stream()
                .flatMap(dear -> Stream.of(turnsOf(dear, false), turnsOf(dear, true)))
                .mapToInt(turns -> turns.backlogOf(user).queries())
                .sum();
        if (waiting >= BACKLOG_OF_DEAR_REPEATS) {
            throw SqlState.OVERLOADED.error(
                    "the cluster is overloaded with queries that are dear every time, as this one is: %d of this user's are waiting"
                            .formatted(waiting),
                    "Try again later, use a smaller sample, or raise minitable.max_staleness to wait longer.");
        }
    }

    /** Fails with 53000 if a query has waited for too long. */
    void requireWithinLimit(Duration waited) {
        if (waited.compareTo(settings.get(LiveSettings.SAMPLE_WAIT_LIMIT)) >= 0) {
            throw SqlState.OVERLOADED.error(
                    "the cluster is overloaded with queries as dear as this one, which has waited %d ms for its turn"
                            .formatted(waited.toMillis()),
                    "Try again later, or use a smaller sample.");
        }
    }

    /** Blocks until the event, for a query that has waited so long already. */
    void await(CompletableFuture<?> event, Duration waited, Cancellation cancellation) {
        Duration waitLimit = settings.get(LiveSettings.SAMPLE_WAIT_LIMIT);
        if (!cancellation.awaitAny(List.of(event), waitLimit.minus(waited))) {
            requireWithinLimit(waitLimit);
            // The limit was raised meanwhile.
            await(event, waitLimit, cancellation);
        }
    }
}
