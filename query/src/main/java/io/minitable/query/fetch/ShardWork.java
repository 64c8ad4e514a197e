package io.minitable.query.fetch;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.scheduling.Turns;
import io.minitable.scheduling.WorkClock;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The terms on which one attempt at a query asks the shards, and what they have spent on it. It is made on the query's own thread. */
public final class ShardWork {
    private final Terms terms;
    private final Turns.@Nullable Turn turn;
    private final AtomicBoolean isSuspect;
    private final long startNanos = System.nanoTime();
    private final long startWorkNanos = WorkClock.nanos();
    private final Map<Long, Long> workNanosByShard = new HashMap<>();
    private final Map<Long, Long> repeatNanosByShard = new HashMap<>();
    private final AtomicInteger openResults = new AtomicInteger();
    private boolean hasBuilt;
    private volatile Duration longestQueueing = ChronoUnit.FOREVER.getDuration();

    /**
     * A shard declines a query that it cannot run on these.
     *
     * @param mayBuild false if shards may only refresh what they keep, or do a light scan
     * @param beginWithin how long the query may wait for its turn on a shard; zero for no limit
     * @param grace for how long shards work on even if the answer will be stale, since a later attempt can use what they build
     */
    public record Terms(boolean mayBuild, Duration beginWithin, Duration grace) {}

    /** {@code isSuspect} is shared by a query's attempts. It is set once a server has been lost while it was scanning for it. */
    public ShardWork(Terms terms, AtomicBoolean isSuspect) {
        this(terms, isSuspect, null);
    }

    /** {@code turn} stands aside whenever shards are awaited. */
    public ShardWork(Terms terms, AtomicBoolean isSuspect, Turns.@Nullable Turn turn) {
        this.turn = turn;
        this.terms = terms;
        this.isSuspect = isSuspect;
    }

    /** The attempt has waited for another query while its watermark aged, and one at a new watermark need not wait. */
    public static final class Aged extends MinitableException {
        Aged() {
            super(SqlState.UNAVAILABLE, "the query has waited for another that fetched the same groups", null);
        }
    }

    /** Has the attempt fail with {@link Aged} once it has waited for another query for longer than this. */
    public void limitQueueing(Duration limit) {
        longestQueueing = limit;
    }

    boolean startsOverAfter(Duration queueing) {
        return queueing.compareTo(longestQueueing) > 0;
    }

    public Terms terms() {
        return terms;
    }

    <T> T await(Supplier<T> answers) {
        return turn == null ? answers.get() : turn.aside(answers);
    }

    AtomicBoolean isSuspect() {
        return isSuspect;
    }

    /** Reads the later pages of a result, which takes room on its server meanwhile. */
    <T> T readOn(Supplier<T> pages) {
        openResults.incrementAndGet();
        try {
            return pages.get();
        } finally {
            openResults.decrementAndGet();
        }
    }

    boolean hasOpenResults() {
        return openResults.get() > 0;
    }

    public long elapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    public boolean isWithinGrace() {
        return elapsedNanos() < terms.grace.toNanos();
    }

    /** Notes one answer of a shard. Any thread may call. */
    public synchronized void add(long shardId, long workNanos, boolean isBuilt) {
        workNanosByShard.merge(shardId, workNanos, Long::sum);
        repeatNanosByShard.merge(shardId, isBuilt ? 0 : workNanos, Long::sum);
        hasBuilt |= isBuilt;
    }

    /**
     * What an attempt has cost.
     *
     * @param ownNanos the gateway's work
     * @param totalNanos that, and the work of the busiest shard
     * @param repeatNanos the same without the builds
     */
    public record Spent(long ownNanos, long totalNanos, long repeatNanos, boolean hasBuilt) {}

    /** Call it on the query's own thread. */
    public synchronized Spent spent() {
        long ownNanos = WorkClock.nanos() - startWorkNanos;
        return new Spent(ownNanos, ownNanos + most(workNanosByShard), ownNanos + most(repeatNanosByShard), hasBuilt);
    }

    private static long most(Map<Long, Long> nanosByShard) {
        return nanosByShard.isEmpty() ? 0 : Collections.max(nanosByShard.values());
    }
}
