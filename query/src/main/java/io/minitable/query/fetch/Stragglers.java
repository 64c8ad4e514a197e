package io.minitable.query.fetch;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells when the shards that have not yet answered one request are late, by what the others show. They all do about the same work, so
 * one is late once it has taken twice as long as the quicker half. That holds for a refresh of 2 ms and for a scan of 2 s. Any thread may
 * use it.
 */
final class Stragglers {
    /** Less is the noise of a network and a scheduler. */
    private static final Duration LEAST_PATIENCE = Duration.ofMillis(10);

    private final long startNanos = System.nanoTime();
    private final int shardCount;
    private final AtomicInteger answered = new AtomicInteger();
    private final AtomicInteger scanned = new AtomicInteger();
    private final CompletableFuture<Boolean> all = new CompletableFuture<>();

    /** When half of the shards had answered, or 0. */
    private volatile long halfNanos;

    Stragglers(int shardCount) {
        this.shardCount = shardCount;
    }

    /** Call it once for each shard, when its first replica has answered. */
    void noteAnswer(boolean isFromAScan) {
        scanned.addAndGet(isFromAScan ? 1 : 0);
        int count = answered.incrementAndGet();
        if (count == Math.ceilDiv(shardCount, 2)) {
            halfNanos = elapsed().toNanos();
        }
        if (count == shardCount) {
            all.complete(true);
        }
    }

    /** Ends {@link #awaitBriefly} at once, since some shard needs more than to be waited for. */
    void interrupt() {
        all.complete(false);
    }

    /** Blocks until all have answered, or some could be late. */
    void awaitBriefly(Cancellation cancellation) {
        boolean _ = all.isDone() || cancellation.awaitAny(List.of(all), LEAST_PATIENCE.minus(elapsed()));
    }

    Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** Whether a shard is late, if it is known to take so many times as long as the others, as one with most of a window's rows does. */
    boolean isLate(double times) {
        return halfNanos > 0
                && elapsed().toNanos()
                        >= Math.max(LEAST_PATIENCE.toNanos(), (long) (2 * Math.max(1, times) * halfNanos));
    }

    /** Whether half of the shards have had to scan, and that took a while. A late one is then unlikely to have much more to do. */
    boolean haveScanned() {
        return 2 * scanned.get() >= shardCount && halfNanos >= LEAST_PATIENCE.toNanos();
    }

    /** Empty until half of the shards have answered. */
    OptionalLong typicalNanos() {
        return halfNanos > 0 ? OptionalLong.of(halfNanos) : OptionalLong.empty();
    }
}
