package io.minitable.rpc.net;

import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.rpc.Histogram;
import io.minitable.rpc.Loop;
import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A loop on one of Netty's threads. Once that has been shut down, tasks are dropped. */
final class ThreadLoop implements Loop {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(25);

    private final SingleThreadEventExecutor executor;
    private final Consumer<Throwable> onFailure;

    ThreadLoop(SingleThreadEventExecutor executor, Consumer<Throwable> onFailure) {
        this.executor = executor;
        this.onFailure = onFailure;
    }

    /** Runs the task at once if this is the loop's thread, and otherwise queues it. */
    void runSoon(Runnable task) {
        if (executor.inEventLoop()) {
            guard(task);
        } else {
            execute(task);
        }
    }

    @Override
    public void execute(Runnable task) {
        try {
            executor.execute(() -> guard(task));
        } catch (RejectedExecutionException shutDown) {
            // Nobody is left to want the result.
        }
    }

    @Override
    public void executeLazily(Runnable task) {
        try {
            executor.lazyExecute(() -> guard(task));
        } catch (RejectedExecutionException shutDown) {
            // As above.
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        try {
            ScheduledFuture<?> scheduled = executor.schedule(() -> guard(task), delay.toNanos(), TimeUnit.NANOSECONDS);
            return () -> scheduled.cancel(false);
        } catch (RejectedExecutionException shutDown) {
            return () -> {};
        }
    }

    /**
     * Counts how late a frequent timer fires. A stall shows once, whether a long task, the collector or the machine caused
     * it, and as up to {@link #PROBE_INTERVAL} shorter than it was.
     */
    void reportDelays(MeterRegistry meters, String name) {
        var delays = Histogram.timer("loop.delay", "How late a role's loop runs a timer")
                .tag("role", name)
                .register(meters);
        probe(nanos -> delays.record(nanos, TimeUnit.NANOSECONDS));
    }

    private void probe(LongConsumer delays) {
        long dueNanos = nanoTime() + PROBE_INTERVAL.toNanos();
        var _ = schedule(PROBE_INTERVAL, () -> {
            delays.accept(nanoTime() - dueNanos);
            probe(delays);
        });
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    private void guard(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error thrown) {
            onFailure.accept(thrown);
        }
    }
}
