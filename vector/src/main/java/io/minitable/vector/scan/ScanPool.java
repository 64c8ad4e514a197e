package io.minitable.vector.scan;

import com.google.common.base.Throwables;
import io.minitable.core.SqlState;
import io.minitable.scheduling.Requester;
import io.minitable.scheduling.WorkClock;
import io.minitable.vector.heap.Claimant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that help queries through their blocks. A query's own thread starts alone, and calls for helpers when what is
 * left will take long enough to repay them, as each has state to merge. Helpers work in brief turns, which
 * {@link CpuShares} gives out. The thread of a long query hands its own work to them too, and so does any when there are
 * more scans than threads.
 */
public final class ScanPool implements AutoCloseable {
    private static final long TURN_NANOS = Duration.ofMillis(2).toNanos();

    /** A job's pace is judged only after this part of a helper's share. Its first unit also sets it up, and would make any refresh look long. */
    private static final int TRIALS_IN_A_SHARE = 8;

    /** The least work that is worth another thread. */
    private final long helperNanos;

    private final int threads;
    private final ExecutorService helpers;
    private final CpuShares shares;

    /** The jobs that could use helpers. They divide the threads, since more workers than threads only have more to merge. */
    private final AtomicInteger shortJobs = new AtomicInteger();

    private final AtomicInteger longJobs = new AtomicInteger();

    /** The background has as many threads again, of a lower priority, for long queries. */
    public ScanPool(int threads, Executor background) {
        this(threads, background, Duration.ofMillis(4));
    }

    ScanPool(int threads, Executor background, Duration leastShare) {
        this.helperNanos = leastShare.toNanos();
        this.threads = threads;
        this.helpers = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("sample-scan-", 0).daemon().factory());
        this.shares = new CpuShares(helpers, background, System::nanoTime);
    }

    /**
     * Gives each unit to one of several workers, in order, and returns when all are done. A worker is used by one thread at a
     * time. The first failure stops the others at their next unit, and is thrown.
     *
     * @param first the worker of the calling thread
     * @param more makes a helper's worker
     */
    <U, W extends Consumer<U>> List<W> run(Requester requester, List<U> units, W first, Supplier<W> more) {
        return run(requester, units, first, more, 0);
    }

    /** Likewise, and calls helpers at once if the time that the work is expected to take repays them. */
    <U, W extends Consumer<U>> List<W> run(
            Requester requester, List<U> units, W first, Supplier<W> more, long expectedNanos) {
        return new Job<>(shares.new Share(requester), units, more).run(first, expectedNanos);
    }

    @Override
    public void close() {
        helpers.shutdown();
    }

    private final class Job<U, W extends Consumer<U>> {
        private final CpuShares.Share share;
        private final List<U> units;
        private final Supplier<W> more;
        private final AtomicInteger next = new AtomicInteger();
        private final List<W> workers = new ArrayList<>();
        private volatile long worthThreads;
        private @Nullable AtomicInteger counted;
        private int called;
        private int busyHelpers;
        private long helpedNanos;
        private @Nullable Throwable failure;

        Job(CpuShares.Share share, List<U> units, Supplier<W> more) {
            this.share = share;
            this.units = units;
            this.more = more;
        }

        List<W> run(W first, long expectedNanos) {
            workers.add(first);
            long startNanos = System.nanoTime();
            try {
                if (expectedNanos > helperNanos) {
                    var _ = callHelpers(expectedNanos);
                }
                for (int done = 1; step(first); done++) {
                    long spentNanos = System.nanoTime() - startNanos;
                    long leftNanos = spentNanos / done * (units.size() - next.get());
                    if (spentNanos > helperNanos / TRIALS_IN_A_SHARE
                            && leftNanos > helperNanos
                            && (callHelpers(leftNanos) || share.isLong())) {
                        call(first);
                        break;
                    }
                }
                awaitHelpers();
            } finally {
                countAmong(null);
            }
            if (failure != null) {
                Throwables.throwIfUnchecked(failure);
            }
            return workers;
        }

        /** Calls as many as its share of the threads allows, and says whether the jobs outnumber those. */
        private boolean callHelpers(long leftNanos) {
            worthThreads = 1 + leftNanos / helperNanos;
            return callHelpers();
        }

        private synchronized boolean callHelpers() {
            int jobs = countAmong(share.isLong() ? longJobs : shortJobs);
            long width = Math.min(Math.min(Math.ceilDiv(threads, jobs), worthThreads), units.size() - next.get());
            for (; called < width - 1; called++) {
                call(null);
            }
            return jobs > threads;
        }

        /** Leaves the count that it was in for another, if any, and gives that. */
        private synchronized int countAmong(@Nullable AtomicInteger jobs) {
            if (counted != null) {
                counted.decrementAndGet();
            }
            counted = jobs;
            return jobs == null ? 0 : jobs.incrementAndGet();
        }

        private boolean step(W worker) {
            int unit = next.getAndIncrement();
            try {
                if (unit < units.size()) {
                    long startNanos = System.nanoTime();
                    worker.accept(units.get(unit));
                    share.charge(System.nanoTime() - startNanos);
                    return true;
                }
            } catch (RuntimeException | Error thrown) {
                fail(thrown);
            }
            return false;
        }

        private void call(@Nullable W worker) {
            share.execute(Claimant.shared(() -> help(worker)));
        }

        private void help(@Nullable W known) {
            if (!enter()) {
                return;
            }
            long beganNanos = WorkClock.nanos();
            try {
                W worker = known == null ? join(more.get()) : known;
                long startNanos = System.nanoTime();
                while (step(worker)) {
                    if (System.nanoTime() - startNanos > TURN_NANOS) {
                        var _ = callHelpers();
                        call(worker);
                        return;
                    }
                }
            } catch (RuntimeException | Error thrown) {
                fail(thrown);
            } finally {
                leave(WorkClock.nanos() - beganNanos);
            }
        }

        private synchronized W join(W worker) {
            workers.add(worker);
            return worker;
        }

        private synchronized void fail(Throwable thrown) {
            failure = failure == null ? thrown : failure;
            next.set(units.size());
        }

        private synchronized boolean enter() {
            boolean needed = next.get() < units.size();
            busyHelpers += needed ? 1 : 0;
            return needed;
        }

        private synchronized void leave(long workNanos) {
            helpedNanos += workNanos;
            busyHelpers--;
            notifyAll();
        }

        /** An interrupt stops the job, but cannot end the wait: helpers are reading a view that the caller is about to close. */
        private synchronized void awaitHelpers() {
            boolean interrupted = false;
            while (busyHelpers > 0 || next.get() < units.size()) {
                try {
                    wait();
                } catch (InterruptedException e) {
                    interrupted = true;
                    fail(SqlState.UNAVAILABLE.error("the node is stopping"));
                }
            }
            WorkClock.credit(helpedNanos);
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
