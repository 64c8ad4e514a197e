package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.minitable.scheduling.WorkClock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Threads of a low priority, to which a session hands its dear work. Its own thread could be lowered, but never raised again. */
record LowPriorityThreads(Executor threads) {
    /** Blocks until the work has ended, which sees to its own cancellation. It counts on the caller's {@link WorkClock}. */
    <T> T call(Supplier<T> work) {
        var workNanos = new AtomicLong();
        try {
            return CompletableFuture.supplyAsync(
                            () -> {
                                long sinceNanos = WorkClock.nanos();
                                try {
                                    return work.get();
                                } finally {
                                    workNanos.set(WorkClock.nanos() - sinceNanos);
                                }
                            },
                            threads)
                    .join();
        } catch (CompletionException wrapped) {
            Throwables.throwIfUnchecked(requireNonNull(wrapped.getCause()));
            throw wrapped;
        } finally {
            WorkClock.credit(workNanos.get());
        }
    }
}
