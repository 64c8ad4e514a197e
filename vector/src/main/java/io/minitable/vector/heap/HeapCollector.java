package io.minitable.vector.heap;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs full collections. All who want one at the same time share it, so none waits for more than one. Any thread may use it. */
final class HeapCollector {
    /** Between two collections the node runs for at least so many times as long as the first took. */
    private static final int REST_TO_PAUSE = 3;

    private final HeapGauge heap;
    private final AtomicReference<@Nullable CompletableFuture<Boolean>> underWay = new AtomicReference<>();
    private volatile long nextNanos = System.nanoTime();

    HeapCollector(HeapGauge heap) {
        this.heap = heap;
    }

    /** Runs a step that makes garbage, and collects. If a collection is under way, it only waits for that one. */
    void collectAfter(Runnable release) {
        var mine = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> other = underWay.compareAndExchange(null, mine);
        if (other != null) {
            boolean _ = other.join();
            return;
        }
        try {
            release.run();
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(nextNanos - System.nanoTime()));
            long startNanos = System.nanoTime();
            heap.collect();
            long endNanos = System.nanoTime();
            nextNanos = endNanos + REST_TO_PAUSE * (endNanos - startNanos);
        } finally {
            underWay.set(null);
            mine.complete(true);
        }
    }
}
