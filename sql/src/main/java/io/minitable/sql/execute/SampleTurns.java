package io.minitable.sql.execute;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.sql.fetch.Cancellation;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets a few sample queries at a time go to the shards. In a burst the others wait here, before they take a watermark,
 * so that their answers are late but not old. A slow query loses its turn and runs on beside the others, unless many
 * have done so, as when the shards are overloaded.
 *
 * <p>The queue is bounded by the gateway's sessions, each of which runs one query.
 */
final class SampleTurns {
    private static final Duration TURN = Duration.ofSeconds(1);
    private static final int MAX_SLOW = 16;

    private final Set<Turn> waiting = new LinkedHashSet<>();
    private final Semaphore slow = new Semaphore(MAX_SLOW);
    private int free;

    private static final class Turn {
        private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
    }

    SampleTurns(Rate fromRate, Settings settings, MeterRegistry meters) {
        this.free = settings.count("gateway.sample_queries_at_once", 8);
        Gauge.builder("minitable.gateway.sample.waiting", this::waitingCount)
                .tag("from_rate", fromRate.toString())
                .description("Sample queries that wait for their turn")
                .register(meters);
    }

    /** Does the work in its turn, or without one after the longest wait. */
    <T> T inTurn(Duration longestWait, Cancellation cancellation, Supplier<T> work) {
        var turn = new Turn();
        var ended = new CompletableFuture<Boolean>();
        var _ = turn.begun.thenCompose(_ -> endedOrSlow(ended)).thenRun(this::passOn);
        try {
            if (enter(turn)) {
                turn.begun.complete(true);
            } else {
                boolean _ = cancellation.awaitAny(List.of(turn.begun), longestWait);
                leave(turn);
            }
            return work.get();
        } finally {
            leave(turn);
            ended.complete(true);
        }
    }

    private CompletableFuture<Boolean> endedOrSlow(CompletableFuture<Boolean> ended) {
        return ended.copy()
                .completeOnTimeout(false, TURN.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(hasEnded -> {
                    if (hasEnded || !slow.tryAcquire()) {
                        return ended;
                    }
                    var _ = ended.thenRun(slow::release);
                    return CompletableFuture.completedFuture(false);
                });
    }

    private synchronized boolean enter(Turn turn) {
        if (free == 0) {
            waiting.add(turn);
            return false;
        }
        free--;
        return true;
    }

    private synchronized void leave(Turn turn) {
        waiting.remove(turn);
    }

    private synchronized void passOn() {
        Iterator<Turn> queue = waiting.iterator();
        if (queue.hasNext()) {
            Turn next = queue.next();
            queue.remove();
            next.begun.complete(true);
        } else {
            free++;
        }
    }

    private synchronized int waitingCount() {
        return waiting.size();
    }
}
