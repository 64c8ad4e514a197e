package io.minitable.vector.heap;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs full collections. All who want one at the same time share it, so none waits for more than one. Any thread may use it. */
final class HeapCollector {
    /** Between two collections the node runs for at least so many times as long as the first took. */
    private static final int REST_TO_PAUSE = 3;

    private final HeapGauge heap;
    private final AtomicReference<@Nullable CompletableFuture<Boolean>> underWay = new AtomicReference<>();
    private final LongConsumer evictor;

    /** The most that a caller has asked to have evicted since the last collection began. */
    private final AtomicLong wantedBytes = new AtomicLong();

    private volatile long nextNanos = System.nanoTime();

    /** The evictor makes garbage of so many cached bytes. */
    HeapCollector(HeapGauge heap, LongConsumer evictor) {
        this.heap = heap;
        this.evictor = evictor;
    }

    /** Evicts so many bytes and collects. If a collection has begun, it only waits for that one, and leaves the eviction to the next. */
    void collect(long evictedBytes) {
        wantedBytes.accumulateAndGet(evictedBytes, Math::max);
        var mine = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> other = underWay.compareAndExchange(null, mine);
        if (other != null) {
            boolean _ = other.join();
            return;
        }
        try {
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(nextNanos - System.nanoTime()));
            evictor.accept(wantedBytes.getAndSet(0));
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
