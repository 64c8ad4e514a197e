package io.minitable.query.evaluate;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Shares work among the idle cores. The caller takes part, and waits only for items that another thread has begun. So calls can be nested,
 * and a busy pool makes them slower but never stops them.
 */
public final class Cores {
    private Cores() {}

    /** The results, in order. After a failure no more items are begun. */
    public static <T, R> List<R> map(List<T> items, Function<T, R> work) {
        if (items.size() == 1) {
            return List.of(work.apply(items.getFirst()));
        }
        var results = new AtomicReferenceArray<R>(items.size());
        var next = new AtomicInteger();
        var unfinished = new CountDownLatch(items.size());
        var failure = new AtomicReference<@Nullable Throwable>();
        Runnable worker = () -> {
            for (int item = next.getAndIncrement(); item < items.size(); item = next.getAndIncrement()) {
                try {
                    if (failure.get() == null) {
                        results.set(item, work.apply(items.get(item)));
                    }
                } catch (RuntimeException | Error thrown) {
                    failure.compareAndSet(null, thrown);
                } finally {
                    unfinished.countDown();
                }
            }
        };
        for (int helpers = Math.min(items.size() - 1, ForkJoinPool.getCommonPoolParallelism());
                helpers > 0;
                helpers--) {
            ForkJoinPool.commonPool().execute(worker);
        }
        worker.run();
        Uninterruptibles.awaitUninterruptibly(unfinished);
        Optional.ofNullable(failure.get()).ifPresent(Throwables::throwIfUnchecked);
        return IntStream.range(0, items.size()).mapToObj(results::get).toList();
    }
}
