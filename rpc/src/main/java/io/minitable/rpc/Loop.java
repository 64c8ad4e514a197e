package io.minitable.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * One thread that runs tasks in the order given. Any thread may give it one. A task must not block, and one that throws
 * halts the node. A task given during a turn runs after the messages that arrived with that turn, which is the way to
 * batch them.
 */
public interface Loop extends Executor {
    /** The node's monotonic clock. Only differences mean anything. */
    long nanoTime();

    /** As {@link #execute}, in the same order, but a loop that sleeps may run the task only when something else wakes it. */
    default void executeLazily(Runnable task) {
        execute(task);
    }

    Timer schedule(Duration delay, Runnable task);

    /** Runs the task after each interval, counted from the end of its last run. */
    default Timer every(Duration interval, Runnable task) {
        return new RepeatingTimer(this, interval, task);
    }

    /** A future that completes on this loop after the delay. */
    default CompletableFuture<Void> after(Duration delay) {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        schedule(delay, () -> Futures.complete(elapsed));
        return elapsed;
    }

    /** Starts asynchronous work on this loop from another thread. What the work throws fails the future. */
    default <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> work) {
        return CompletableFuture.supplyAsync(work, this).thenCompose(started -> started);
    }

    /** A task that is waiting for its time. */
    interface Timer {
        void cancel();
    }
}
