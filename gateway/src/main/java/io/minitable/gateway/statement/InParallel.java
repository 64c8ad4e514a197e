package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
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
public final class InParallel<T, R> implements AutoCloseable {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int MAX_BATCHES_IN_FLIGHT = 4;

    /** A row is held as it came and as it is converted. */
    private static final int HEAP_BYTES_FOR_A_BYTE = 3;

    /** What a value counts for beyond its own bytes, so that a batch of empty ones is bounded too. */
    private static final int VALUE_OVERHEAD_BYTES = 24;

    private record Converted<R>(List<R> results, @Nullable MinitableException failure) {}

    private final Function<T, R> converter;
    private final Consumer<R> sink;
    private final Deque<CompletableFuture<Converted<R>>> inFlight = new ArrayDeque<>();
    private List<T> batch = new ArrayList<>();
    private long batchBytes;
    private final Claim claim;
    private long unfinishedBytes;
    private long largestBytes;

    /** While memory is short, it converts a few rows at a time by itself. */
    public InParallel(MemoryAccount memory, Function<T, R> converter, Consumer<R> sink) {
        this.claim = memory.claim(Use.SPARE);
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
        unfinishedBytes = Math.min(
                unfinishedBytes + sizeBytes + VALUE_OVERHEAD_BYTES, MAX_BATCHES_IN_FLIGHT * (long) BATCH_BYTES);
        largestBytes = Math.max(largestBytes, sizeBytes);
        if (!claim.tryResize(HEAP_BYTES_FOR_A_BYTE * (unfinishedBytes + (inFlight.size() + 1) * largestBytes))) {
            finish();
        } else if (batchBytes >= BATCH_BYTES) {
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
        batch = new ArrayList<>();
        batchBytes = 0;
        unfinishedBytes = 0;
        largestBytes = 0;
        while (!inFlight.isEmpty()) {
            deliver(inFlight.remove().join());
        }
        deliver(last);
        claim.close();
    }

    @Override
    public void close() {
        claim.close();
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
