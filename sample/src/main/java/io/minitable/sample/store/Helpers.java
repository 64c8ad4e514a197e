package io.minitable.sample.store;

import io.minitable.core.MinitableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Threads that share a caller's work when they are free. The caller does what they have not begun, so it never queues. */
record Helpers(Executor executor, Executor background, int threads) {
    static final Helpers NONE = new Helpers(Runnable::run, Runnable::run, 0);

    /** As many threads of a low priority, for work that no analyst waits for. */
    Helpers inBackground() {
        return new Helpers(background, background, threads);
    }

    /** It ends only when all the work has, even if some has failed. */
    <T, R> List<R> map(List<T> inputs, Function<T, R> work) {
        List<CompletableFuture<R>> results =
                inputs.stream().map(_ -> new CompletableFuture<R>()).toList();
        var next = new AtomicInteger();
        Runnable share = () -> {
            for (int taken = next.getAndIncrement(); taken < inputs.size(); taken = next.getAndIncrement()) {
                T input = inputs.get(taken);
                results.get(taken).completeAsync(() -> work.apply(input), Runnable::run);
            }
        };
        for (int helper = 0; helper < Math.min(threads, inputs.size() - 1); helper++) {
            executor.execute(share);
        }
        share.run();
        try {
            CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException failure) {
            throw MinitableException.from(failure);
        }
        return results.stream().map(CompletableFuture::join).toList();
    }
}
