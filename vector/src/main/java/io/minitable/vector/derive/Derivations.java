package io.minitable.vector.derive;

import com.google.common.base.Ticker;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.rpc.memory.CacheBudget;

/** What the queries of one server share. Any thread may use it. */
public final class Derivations {
    private final EngineWorkers workers;
    private final DerivedCache cache;
    private final Scratch.Pool scratch = new Scratch.Pool();
    private final LongResults longResults = new LongResults();
    private final Evaluator.Counts evaluated;

    /** With a cache that only its own limit bounds. */
    public Derivations(EngineWorkers workers, long cacheBytes, MeterRegistry meters) {
        this(workers, cacheBytes, CacheBudget.unlimited(), meters, Ticker.systemTicker());
    }

    /** The cache is on the heap. The clock is that of its entries' lifetimes. */
    public Derivations(EngineWorkers workers, long cacheBytes, CacheBudget budget, MeterRegistry meters, Ticker clock) {
        this.workers = workers;
        this.cache = new DerivedCache(cacheBytes, budget, clock);
        this.evaluated = new Evaluator.Counts(counter("server", meters), counter("worker", meters));
        Gauge.builder("minitable.sample.derived.bytes", cache, DerivedCache::sizeBytes)
                .description("Memory of the cached look-up tables and derived columns")
                .register(meters);
    }

    private static Counter counter(String process, MeterRegistry meters) {
        return Counter.builder("minitable.sample.derived.values")
                .description("Values for which an expression was computed, by the process that did it")
                .tag("by", process)
                .register(meters);
    }

    /** It costs nothing until it is given work. */
    public QueryDeriver open() {
        return new QueryDeriver(
                cache, scratch, longResults, new Evaluator(workers, longResults, evaluated, cache.maxEntryBytes()));
    }
}
