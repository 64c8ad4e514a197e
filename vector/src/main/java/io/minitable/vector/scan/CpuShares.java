package io.minitable.vector.scan;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.scheduling.Requester;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Shares threads among users, and among the sessions of one user, by what each has used lately. Any thread may call.
 *
 * <p>A free thread serves the user who has used least. Of that user's queries it serves the one whose session has used
 * least, and the oldest of those that are about equal. The queries of a session that has used much are <em>long</em>, as are those that begin on a background thread. They
 * run on other threads, which the operating system interrupts for the rest, so no short query waits for a long one's unit.
 */
final class CpuShares {
    /** Use is forgotten by halves. */
    private static final long HALF_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long LONG_NANOS = Duration.ofMillis(250).toNanos();

    /** Sessions are about equal if both have used less than this, or between the same two of its multiples by powers of 4. */
    private static final long LEAST_NANOS = Duration.ofMillis(8).toNanos();

    private static final int MAX_ACCOUNTS = 100_000;

    private final LongSupplier nanoTime;
    private final Lane foreground;
    private final Lane background;

    /** By a user's name, or by a {@link Requester}. */
    private final LoadingCache<Object, Usage> accounts = CacheBuilder.newBuilder()
            .maximumSize(MAX_ACCOUNTS)
            .expireAfterAccess(Duration.ofMinutes(10))
            .build(CacheLoader.from(Usage::new));

    CpuShares(Executor foreground, Executor background, LongSupplier nanoTime) {
        this.foreground = new Lane(foreground);
        this.background = new Lane(background);
        this.nanoTime = nanoTime;
    }

    private static final class Usage {
        private long nanos;
        private long period;

        synchronized long add(long moreNanos, long nowNanos) {
            long halvings = Math.floorDiv(nowNanos, HALF_LIFE_NANOS) - period;
            if (halvings > 0 || nanos == 0) {
                nanos >>= Math.clamp(halvings, 0, Long.SIZE - 1);
                period += halvings;
            }
            nanos += moreNanos;
            return nanos;
        }

        long at(long nowNanos) {
            return add(0, nowNanos);
        }
    }

    /** One query's claim on the threads. */
    final class Share {
        private final Usage user;
        private final Usage session;
        private final long startNanos = nanoTime.getAsLong();
        private final boolean isOfBackground = Thread.currentThread().getPriority() < Thread.NORM_PRIORITY;

        Share(Requester requester) {
            this.user = accounts.getUnchecked(requester.user());
            this.session = accounts.getUnchecked(requester);
        }

        void charge(long nanos) {
            long now = nanoTime.getAsLong();
            long _ = user.add(nanos, now);
            long _ = session.add(nanos, now);
        }

        boolean isLong() {
            return isOfBackground || session.at(nanoTime.getAsLong()) >= LONG_NANOS;
        }

        /** Has a thread run the task when this query's turn comes. The task should be brief. */
        void execute(Runnable task) {
            (isLong() ? background : foreground).add(this, task);
        }

        private boolean precedes(Share other, long now) {
            if (!user.equals(other.user)) {
                return user.at(now) < other.user.at(now);
            }
            int order = Integer.compare(level(now), other.level(now));
            return order == 0 ? startNanos - other.startNanos < 0 : order < 0;
        }

        private int level(long now) {
            return (Long.SIZE + 1 - Long.numberOfLeadingZeros(session.at(now) / LEAST_NANOS)) / 2;
        }
    }

    /** Some threads, and the tasks that wait for them. */
    private final class Lane {
        private final Executor threads;
        private final Map<Share, Queue<Runnable>> waiting = new LinkedHashMap<>();

        Lane(Executor threads) {
            this.threads = threads;
        }

        void add(Share share, Runnable task) {
            synchronized (this) {
                waiting.computeIfAbsent(share, _ -> new ArrayDeque<>()).add(task);
            }
            threads.execute(() -> takeFirst().run());
        }

        private synchronized Runnable takeFirst() {
            long now = nanoTime.getAsLong();
            var first = waiting.entrySet().iterator().next();
            for (var entry : waiting.entrySet()) {
                first = entry.getKey().precedes(first.getKey(), now) ? entry : first;
            }
            Runnable task = first.getValue().remove();
            if (first.getValue().isEmpty()) {
                waiting.remove(first.getKey());
            }
            return task;
        }
    }
}
