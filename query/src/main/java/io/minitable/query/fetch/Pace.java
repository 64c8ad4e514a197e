package io.minitable.query.fetch;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Judges a shard by the others that were asked with it. If half of them have answered after 30 ms, the rest are due after 70. So
 * when all are slow, as under overload, none is late. Any thread may call.
 */
final class Pace {
    static final Duration SLACK = Duration.ofMillis(10);

    /** One answer alone may be from a shard that had nothing to do. */
    private static final int LEAST_ANSWERS = 2;

    private final long startNanos = System.nanoTime();
    private final AtomicInteger answersLeft;
    private final CompletableFuture<Long> dueNanos = new CompletableFuture<>();

    Pace(int shards) {
        this.answersLeft = new AtomicInteger(Math.max(LEAST_ANSWERS, Math.ceilDiv(shards, 2)));
    }

    void noteAnswer() {
        if (answersLeft.decrementAndGet() == 0) {
            long now = System.nanoTime();
            dueNanos.complete(now + (now - startNanos) + SLACK.toNanos());
        }
    }

    /** When the rest are due, on {@link System#nanoTime}. A round of one shard never finds out. */
    CompletableFuture<Long> dueNanos() {
        return dueNanos;
    }
}
