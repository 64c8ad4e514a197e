package io.minitable.sample.query;

import com.google.common.base.Ticker;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Settings;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.vector.derive.Derivations;
import io.minitable.vector.scan.Rescan;
import io.minitable.vector.scan.ScanExecutor;
import io.minitable.vector.scan.ScanPool;
import io.minitable.vector.scan.Unsupported;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/** What a sample server's queries run on: the executor, the columns derived for it, and DuckDB's workers. */
final class QueryEngines implements AutoCloseable {
    private static final Duration SPARE_WORKER_IDLE_LIMIT = Duration.ofMinutes(1);

    private final MeterRegistry meters;
    private final int threads;
    private final boolean reuse;
    private final EngineWorkers workers;
    private final Derivations derivations;
    private final ScanPool pool;
    private final ScanExecutor executor;
    private final FragmentCosts costs = new FragmentCosts();

    /** The folder is for scratch files. {@code background} makes so many threads that give way to others. */
    QueryEngines(
            Settings settings,
            CacheBudget caches,
            MeterRegistry meters,
            Path folder,
            IntFunction<Executor> background) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long memoryBytes = settings.bytes("sample.memory", Math.max(machineBytes / 6, 256L << 20));
        long heapBytes = Math.min(memoryBytes, Runtime.getRuntime().maxMemory() / 4 * 3);
        this.meters = meters;
        this.threads = settings.count(
                "sample.query_threads", Math.min(Runtime.getRuntime().availableProcessors(), 16));
        this.reuse = settings.flag("sample.reuse", true);
        int scanThreads = settings.count("sample.scan_threads", threads);
        this.workers = new EngineWorkers(
                folder,
                new WorkerOptions(memoryBytes, Math.ceilDiv(scanThreads, 2), SPARE_WORKER_IDLE_LIMIT, true, List.of()),
                Thread::startVirtualThread,
                meters,
                "sample");
        this.derivations = new Derivations(workers, heapBytes / 6, caches, meters, Ticker.systemTicker());
        this.pool = new ScanPool(scanThreads, background.apply(scanThreads));
        // A table that doubles takes thrice its size for a moment, which the count does not see.
        this.executor = new ScanExecutor(
                pool,
                heapBytes / 5,
                settings.orZero()
                        .bytes("sample.reuse_memory", Runtime.getRuntime().maxMemory() / 4),
                folder,
                caches,
                Ticker.systemTicker());
        Gauge.builder("minitable.sample.query.bytes", executor, ScanExecutor::workBytes)
                .description("Memory of the groups and lists of running queries")
                .register(meters);
        for (Rescan.Reason reason : Rescan.Reason.values()) {
            FunctionCounter.builder("minitable.sample.scans", executor, counted -> counted.scans(reason))
                    .tag("reason", reason.name().toLowerCase(Locale.ROOT))
                    .description("Partial queries that could not start from a kept result")
                    .register(meters);
        }
        Gauge.builder("minitable.sample.reuse.bytes", executor, ScanExecutor::reuseBytes)
                .description("Memory of the groups that are kept for repeated queries")
                .register(meters);
    }

    /** How many queries can keep a core busy at once. */
    int threads() {
        return threads;
    }

    boolean reuses() {
        return reuse;
    }

    ScanExecutor executor() {
        return executor;
    }

    FragmentCosts costs() {
        return costs;
    }

    ShardSession session() {
        return new ShardSession(workers.session(), derivations.open());
    }

    void countFallback(Unsupported cause) {
        Counter.builder("minitable.sample.fallbacks")
                .tag("reason", cause.reason())
                .description("Partial queries that the executor left to DuckDB")
                .register(meters)
                .increment();
    }

    @Override
    public void close() {
        pool.close();
        workers.close();
    }
}
