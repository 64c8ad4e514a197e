package io.minitable.sample.refresh;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.engine.EngineSession;
import io.minitable.engine.TableName;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import io.minitable.sample.replica.ReadGate;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * All the kept results of a sample server.
 *
 * <p>When the budget is spent, new shapes are scanned and nothing is evicted. Dashboards ask for their panels in a cycle,
 * so evicting the least recent would evict exactly the one that is due next. Room comes from expiry: a result that goes
 * unused falls below the floors within minutes.
 */
public final class KeptResults {
    private static final int MAX_WINDOWS_OF_A_SHAPE = 32;
    private static final int MAX_SPARE_CELLS = 8192;
    private static final int HEAP_TO_BUDGET = 4;
    private static final int BUDGET_TO_LARGEST = 4;
    private static final Duration CANCEL_CHECK_INTERVAL = Duration.ofMillis(10);
    private static final double GOLDEN_RATIO = 0.618034;

    private final long budgetBytes;
    private final long unstagedRows;
    private final ListMultimap<Shape, KeptResult> results = ArrayListMultimap.create();
    private final Queue<TableName> garbage = new ConcurrentLinkedQueue<>();
    private final AtomicLong usedBytes = new AtomicLong();
    private final long heapBudgetBytes = Runtime.getRuntime().maxMemory() / HEAP_TO_BUDGET;
    private final AtomicLong heapBytes = new AtomicLong();
    private final AtomicLong tableNames = new AtomicLong();
    private final Counter compactions;
    private double spread;

    private record Shape(long tableId, KeyRange keys, Rate rate, PartialQuery query) {
        static Shape of(ReadGate.Read read, PartialQuery query) {
            PartialQuery.Builder shape = query.toBuilder().clearCut().clearFinish();
            if (query.getWindow().hasFromMicros()) {
                shape.getWindowBuilder().setFromMicros(0);
            }
            if (query.getWindow().hasToMicros()) {
                shape.getWindowBuilder().setToMicros(0);
            }
            return new Shape(read.tableId(), read.keys(), read.rate(), shape.build());
        }
    }

    /**
     * With a budget of 0 nothing is kept.
     *
     * @param unstagedRows the most rows that are scanned straight into the heap, at the risk of a second scan
     */
    public KeptResults(long budgetBytes, long unstagedRows, MeterRegistry meters) {
        this.unstagedRows = unstagedRows;
        this.budgetBytes = budgetBytes;
        this.compactions = Counter.builder("minitable.sample.reuse.compactions")
                .description("Times that a kept result was rewritten in fewer rows")
                .register(meters);
        Gauge.builder("minitable.sample.reuse.bytes", usedBytes::get)
                .description("Memory of the results kept for refreshing")
                .register(meters);
        Gauge.builder("minitable.sample.reuse.heap.bytes", heapBytes::get)
                .description("The part of that which is in Java's heap")
                .register(meters);
    }

    /**
     * The kept result for a query that {@link CellSql#suits}, or null if there is no room for one. It waits for any query
     * that has it, so analysts who ask the same thing at once share one scan.
     */
    public @Nullable KeptResult claim(EngineSession session, ReadGate.Read read, PartialQuery query) {
        Shape shape = Shape.of(read, query);
        TimeWindow window = query.getWindow();
        while (true) {
            KeptResult found;
            synchronized (this) {
                List<KeptResult> windows = results.get(shape);
                found = windows.stream()
                        .filter(result -> result.covers(window))
                        .findFirst()
                        .orElse(null);
                if (found == null) {
                    return add(windows, window, read.watermark());
                }
            }
            if (Uninterruptibles.tryAcquireUninterruptibly(found.turn(), CANCEL_CHECK_INTERVAL)) {
                if (found.covers(window)) {
                    return found;
                }
                found.turn().release();
            }
            session.throwIfCancelled();
        }
    }

    /** Whether a query will probably be refreshed. It does not wait for any query. */
    public synchronized boolean has(ReadGate.Read read, PartialQuery query) {
        return results.get(Shape.of(read, query)).stream()
                .anyMatch(result -> result.hasCells() && result.covers(query.getWindow()));
    }

    private @Nullable KeptResult add(List<KeptResult> windows, TimeWindow window, long now) {
        if (windows.size() >= MAX_WINDOWS_OF_A_SHAPE || usedBytes.get() + TableCells.EMPTY_BYTES > budgetBytes) {
            return null;
        }
        spread = (spread + GOLDEN_RATIO) % 1;
        var result = new KeptResult(this, Reach.around(window, now, spread));
        account(KeptResult.EMPTY_BYTES);
        windows.add(result);
        return result;
    }

    /** Frees the results that have expired, and the tables that were replaced. It blocks. */
    public void sweep(EngineSession session) {
        synchronized (this) {
            results.values().removeIf(KeptResult::removeIfExpired);
        }
        for (TableName table = garbage.peek(); table != null; table = garbage.peek()) {
            session.execute("DROP TABLE IF EXISTS " + table);
            garbage.remove();
        }
    }

    /** How many needless cells even a small result may have. Reading them costs less than a statement to remove them. */
    long spareCells() {
        return Math.min(MAX_SPARE_CELLS, budgetBytes / TableCells.EMPTY_BYTES);
    }

    long unstagedRows() {
        return unstagedRows;
    }

    void countCompaction() {
        compactions.increment();
    }

    TableName newTableName() {
        return TableName.inMemory("cells_" + tableNames.incrementAndGet());
    }

    void dropLater(TableName table) {
        garbage.add(table);
    }

    /** Whether new shapes may go to the heap. The rest of its budget is for the old ones to grow into. */
    boolean hasHeapRoom() {
        return heapBytes.get() < heapBudgetBytes * 3 / 4;
    }

    /** Counts a change in the heap that cells take, and returns whether they are within its budget. */
    boolean accountHeap(long addedBytes) {
        return heapBytes.addAndGet(addedBytes) <= heapBudgetBytes;
    }

    void account(long addedBytes) {
        usedBytes.addAndGet(addedBytes);
    }

    boolean mayKeep(long bytes) {
        return bytes <= budgetBytes / BUDGET_TO_LARGEST && usedBytes.get() <= budgetBytes;
    }
}
