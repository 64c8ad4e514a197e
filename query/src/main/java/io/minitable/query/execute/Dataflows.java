package io.minitable.query.execute;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.rpc.memory.LruCache;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.tree.Relation;
import io.minitable.types.SqlType;
import io.minitable.vector.heap.Claimant;
import io.minitable.vector.page.Page;
import io.minitable.vector.relational.Dataflow;
import io.minitable.vector.scan.Lifetime;
import io.minitable.vector.scan.ShapeCache;
import io.minitable.vector.scan.Unsupported;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The dataflows of a gateway's final steps, kept from one asking of a panel to the next. It also counts the final steps that they leave to
 * DuckDB. Any thread may use it.
 */
public final class Dataflows {

    private static final long NANOS_BETWEEN_CHECKS = 20_000_000;

    /** About what a dataflow takes to build for each row of its kept groups, and so how long one that is in use is worth waiting for. */
    private static final long NANOS_A_ROW = 2_000;

    private static final long NANOS_TO_LOWER = 2_000_000;
    private static final int SLOT_BYTES = 1_000;
    private static final long MAX_SMALL_BYTES = 1 << 20;

    private final MeterRegistry meters;

    /** Apart, so that a few dataflows of a million groups cannot push out thousands of small ones. */
    private final LruCache<Object, Slot> small;

    private final LruCache<Object, Slot> large;

    /** The rows of dimensions, by the name of their content and by their types. */
    private final LruCache<Object, Page> sides;

    private static final class Slot {
        private final Semaphore turn = new Semaphore(1, true);
        private Dataflow dataflow = new Dataflow();
        private volatile long sizeBytes;
    }

    public Dataflows(long maxBytes, CacheBudget budget, MeterRegistry meters) {
        this.meters = meters;
        this.small = newCache(maxBytes / 4, budget, ShapeCache.IDLE_LIMIT, slot -> slot.sizeBytes);
        this.large =
                newCache(maxBytes - maxBytes / 4 - maxBytes / 8, budget, ShapeCache.IDLE_LIMIT, slot -> slot.sizeBytes);
        this.sides = newCache(maxBytes / 8, budget, Lifetime.OF_SIDES, Page::sizeBytes);
    }

    /** It evicts by recency alone. One that admits by frequency keeps the dataflows of ended lineages, and turns their successors away. */
    private static <V> LruCache<Object, V> newCache(
            long maxBytes, CacheBudget budget, Duration life, ToLongFunction<V> bytes) {
        return new LruCache<>(
                new LruCache.Limits(maxBytes, life),
                value -> SLOT_BYTES + bytes.applyAsLong(value),
                budget,
                System::nanoTime);
    }

    /** For a node that answers no panels. */
    static Dataflows none() {
        return new Dataflows(0, CacheBudget.unlimited(), new SimpleMeterRegistry());
    }

    /** One run of a dataflow, which nobody else has meanwhile. */
    public final class Loan {
        private final @Nullable Object key;
        private final Slot slot;
        private boolean isSound = true;

        private Loan(@Nullable Object key, Slot slot, Dataflow.Host host) {
            this.key = key;
            this.slot = slot;
            slot.dataflow.begin(host);
        }

        public Page result(Relation query) {
            isSound = false;
            try {
                Page page = Claimant.run(() -> slot.dataflow.result(query), () -> new Unsupported("memory"));
                isSound = true;
                return page;
            } catch (MinitableException failure) {
                isSound = !failure.is(SqlState.OUT_OF_MEMORY);
                throw failure;
            }
        }

        /** Call it once. */
        public void giveBack() {
            if (key == null) {
                return;
            }
            try {
                slot.dataflow = isSound ? slot.dataflow : new Dataflow();
                slot.dataflow.end();
                slot.sizeBytes = slot.dataflow.sizeBytes();
                boolean isSmall = slot.sizeBytes <= MAX_SMALL_BYTES;
                (isSmall ? small : large).put(key, slot);
                (isSmall ? large : small).remove(key);
            } finally {
                slot.turn.release();
            }
        }
    }

    /** A side as a page with a history, by which a dataflow knows that nothing has changed since its last run. */
    Page pageOf(Broadcast side, List<SqlType> types, Supplier<Page> decoder) {
        Object key = List.of(side.name(), types);
        Page known = sides.find(key);
        if (known != null) {
            return known;
        }
        Page page = decoder.get().asConstant();
        sides.put(key, page);
        return page;
    }

    /** A dataflow that is not kept. */
    public Loan forOneRun(Dataflow.Host host) {
        return new Loan(null, new Slot(), host);
    }

    /**
     * The dataflow that is kept under a key, or one that is not kept if another run has that for too long.
     *
     * @param key includes the names of the reads, and the number and lineages of their pages
     * @param keptRows how many rows those pages have that have a lineage
     */
    public Loan borrow(Object key, long keptRows, Dataflow.Host host) {
        Slot slot = Objects.requireNonNullElseGet(large.find(key), () -> small.get(key, Slot::new));
        for (long nanos = NANOS_TO_LOWER + keptRows * NANOS_A_ROW; nanos >= 0; nanos -= NANOS_BETWEEN_CHECKS) {
            if (Uninterruptibles.tryAcquireUninterruptibly(
                    slot.turn, Duration.ofNanos(Math.min(nanos, NANOS_BETWEEN_CHECKS)))) {
                return new Loan(key, slot, host);
            }
            host.throwIfCancelled();
        }
        return forOneRun(host);
    }

    /** The reason is one of a few fixed words. */
    void countFallback(String reason) {
        Counter.builder("minitable.gateway.fallbacks")
                .tag("reason", reason)
                .description("Final steps of queries on samples that the vector engine left to DuckDB")
                .register(meters)
                .increment();
    }
}
