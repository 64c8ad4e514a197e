package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts rows on other cores, a few batches at a time. The sink gets the results on the caller's thread, in
 * order, and a failure is thrown when the sink has all the rows before it: just as if one thread did everything.
 */
public final class InParallel<T, R> {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int MAX_BATCHES_IN_FLIGHT = 4;

    /** What a value counts for beyond its own bytes, so that a batch of empty ones is bounded too. */
    private static final int VALUE_OVERHEAD_BYTES = 24;

    private record Converted<R>(List<R> results, @Nullable MinitableException failure) {}

    private final Function<T, R> converter;
    private final Consumer<R> sink;
    private final Deque<CompletableFuture<Converted<R>>> inFlight = new ArrayDeque<>();
    private List<T> batch = new ArrayList<>();
    private long batchBytes;

    public InParallel(Function<T, R> converter, Consumer<R> sink) {
        this.converter = converter;
        this.sink = sink;
    }

    /** Roughly what the values take in memory. */
    public static long sizeBytes(@Nullable Object[] values) {
        long bytes = 0;
        for (Object value : values) {
            bytes += VALUE_OVERHEAD_BYTES
                    + switch (value) {
                        case String text -> text.length();
                        case byte[] binary -> binary.length;
                        case List<?> elements -> sizeBytes(elements.toArray());
                        case null, default -> 0;
                    };
        }
        return bytes;
    }

    public void add(T row, long sizeBytes) {
        batch.add(row);
        batchBytes += sizeBytes + VALUE_OVERHEAD_BYTES;
        if (batchBytes >= BATCH_BYTES) {
            List<T> full = batch;
            batch = new ArrayList<>();
            batchBytes = 0;
            inFlight.add(CompletableFuture.supplyAsync(() -> convert(full)));
            if (inFlight.size() == MAX_BATCHES_IN_FLIGHT) {
                deliver(inFlight.remove().join());
            }
        }
    }

    /** The last batch is converted here, so a small statement meets no other thread. */
    public void finish() {
        Converted<R> last = convert(batch);
        while (!inFlight.isEmpty()) {
            deliver(inFlight.remove().join());
        }
        deliver(last);
    }

    private Converted<R> convert(List<T> rows) {
        List<R> results = new ArrayList<>(rows.size());
        try {
            rows.forEach(row -> results.add(converter.apply(row)));
            return new Converted<>(results, null);
        } catch (MinitableException failure) {
            return new Converted<>(results, failure);
        }
    }

    private void deliver(Converted<R> converted) {
        converted.results().forEach(sink);
        if (converted.failure() != null) {
            throw converted.failure();
        }
    }
}
