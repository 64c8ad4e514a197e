package io.minitable.workload.run;

import io.minitable.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Jobs that run side by side, each on a thread of its own. */
final class Crew {
    static final Thread.Builder PLATFORM_THREAD =
            Thread.ofPlatform().name("workload").daemon();

    private final List<CompletableFuture<Boolean>> jobs = new ArrayList<>();

    interface Job {
        void run() throws Exception;
    }

    void start(Thread.Builder thread, Job job) {
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        jobs.add(outcome);
        thread.start(() -> {
            try {
                job.run();
                outcome.complete(true);
            } catch (Exception | Error failed) {
                outcome.completeExceptionally(failed);
            }
        });
    }

    /** Waits for all of them, and throws what one of them threw. */
    void await() {
        Futures.await(Futures.all(jobs));
    }
}
