package io.minitable.query.fetch;

import com.google.common.collect.Comparators;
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

    /** After that the replicas are looked at this often at first, and then ever more rarely. */
    private static final Duration FIRST_CHECKS = Duration.ofMillis(4);

    static final Duration LAST_CHECKS = Duration.ofMillis(50);

    private final long startNanos = System.nanoTime();
    private final int shardCount;
    private final AtomicInteger answered = new AtomicInteger();
    private final AtomicInteger settled = new AtomicInteger();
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
    }

    /** Call it once for each shard, when any of its replicas has answered in full. */
    void noteSettled() {
        if (settled.incrementAndGet() == shardCount) {
            all.complete(true);
        }
    }

    /** Ends {@link #awaitAll} at once, since some shard needs more than to be waited for. */
    void interrupt() {
        all.complete(false);
    }

    /** Blocks until all are settled or it is interrupted, and then gives true; or until it is time to look at the replicas. */
    boolean awaitAll(Cancellation cancellation) {
        return all.isDone()
                || cancellation.awaitAny(
                        List.of(all), Comparators.max(LEAST_PATIENCE.minus(elapsed()), checkInterval()));
    }

    Duration checkInterval() {
        return Comparators.min(Comparators.max(elapsed().dividedBy(8), FIRST_CHECKS), LAST_CHECKS);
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
