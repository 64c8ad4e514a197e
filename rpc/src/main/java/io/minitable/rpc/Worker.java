package io.minitable.rpc;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Threads for work that blocks, such as an fsync or a scan. With one thread, tasks run in the order given. The queue has
 * no bound of its own: the caller limits what it has outstanding.
 */
public interface Worker {
    /** Runs the task off the loop. The future completes on the loop of the environment that made this worker. */
    <T> CompletableFuture<T> call(Callable<T> task);

    /** As {@link #call}, for a task without a result. */
    default CompletableFuture<Void> run(Task task) {
        return call(() -> {
                    task.run();
                    return true;
                })
                .thenRun(() -> {});
    }

    /** Blocking work without a result. */
    interface Task {
        void run() throws Exception;
    }

    /** For tasks that deliver their own results. */
    default Executor asExecutor() {
        return task -> {
            var _ = run(task::run);
        };
    }
}
