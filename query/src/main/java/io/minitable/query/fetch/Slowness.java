package io.minitable.query.fetch;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How many times as long as the other shards each server has lately taken over the same requests. A machine that is short of CPU, or has
 * a queue, makes every query wait, so its work is better sent to the other replicas. Any thread may use it.
 */
final class Slowness {
    private static final int MAX_SERVERS = 10_000;

    /** The weight of the latest request. */
    private static final double WEIGHT = 1.0 / 16;

    /** One request counts as no more than so many times slower or quicker, so that a pause is soon forgotten. */
    private static final double MOST_TIMES = 8;

    /** It is added to both times. 3 ms against 1 ms is no reason to move. */
    private static final long NOISE_NANOS = Duration.ofMillis(3).toNanos();

    /** A server that gets no requests is thought less slow with time, so that it is tried again. */
    private static final Duration HALF_LIFE = Duration.ofSeconds(10);

    private final LongSupplier nanoTime;
    private final LoadingCache<Long, Estimate> byNode =
            CacheBuilder.newBuilder().maximumSize(MAX_SERVERS).build(CacheLoader.from(() -> new Estimate()));

    private final class Estimate {
        private double logOfTimes;
        private long notedNanos = nanoTime.getAsLong();

        synchronized double logOfTimes() {
            return logOfTimes * Math.pow(0.5, (double) (nanoTime.getAsLong() - notedNanos) / HALF_LIFE.toNanos());
        }

        synchronized void add(double times) {
            logOfTimes = (1 - WEIGHT) * logOfTimes() + WEIGHT * Math.log(Math.clamp(times, 1 / MOST_TIMES, MOST_TIMES));
            notedNanos = nanoTime.getAsLong();
        }
    }

    Slowness(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    void note(long nodeId, long nanos, long typicalNanos) {
        byNode.getUnchecked(nodeId).add((double) (nanos + NOISE_NANOS) / (typicalNanos + NOISE_NANOS));
    }

    double timesOf(long nodeId) {
        return Math.exp(byNode.getUnchecked(nodeId).logOfTimes());
    }

    /**
     * The share of its requests that a server should keep, when another could take them. It falls smoothly, so that the load settles where
     * the two are about as quick, and does not swing between them.
     *
     * @param tolerated it keeps all while it is up to so many times slower
     */
    double shareToKeep(long nodeId, long otherId, double tolerated) {
        return Math.min(1, Math.pow(tolerated * timesOf(otherId) / timesOf(nodeId), 4));
    }
}
