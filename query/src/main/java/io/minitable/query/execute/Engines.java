package io.minitable.query.execute;

import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Settings;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.Folders;
import io.minitable.duckdb.worker.EngineSetup;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.estimate.Formula;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Spools;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.tree.Interrupts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** The workers in which a gateway's final queries run. */
final class Engines implements AutoCloseable {
    private static final Duration SPARE_IDLE_LIMIT = Duration.ofMinutes(1);

    private final Spools spools;
    private final EngineWorkers workers;
    private final Dataflows dataflows;
    private final int maxRowBytes;

    /** Gives a worker the formulas of estimates. */
    public static final class Setup implements EngineSetup {
        @Override
        public void defineIn(Engine engine) {
            Formula.forEachFunction(engine::defineFunction);
        }
    }

    Engines(Path directory, MemoryAccount memory, Settings settings, MeterRegistry meters) {
        this.spools = new Spools(Folders.create(directory), memory, settings, meters);
        this.dataflows =
                new Dataflows(memory.cacheBytes(settings, "gateway.final_step_memory", 8), memory.caches(), meters);
        var options = new WorkerOptions(
                settings.bytes("gateway.query_memory", 1L << 30),
                settings.count(
                        "gateway.query_threads",
                        Math.min(4, Runtime.getRuntime().availableProcessors())),
                SPARE_IDLE_LIMIT,
                true,
                List.of(Engines.Setup.class));
        this.maxRowBytes = WorkerOptions.maxPageBytes(options.memoryBytes());
        this.workers =
                new EngineWorkers(directory.resolve("workers"), options, Thread::startVirtualThread, meters, "gateway");
    }

    int maxRowBytes() {
        return maxRowBytes;
    }

    Spools spools() {
        return spools;
    }

    /** Starts a query, more than once if it finds no room. The result owns the execution that it was given. */
    <T> T start(Cancellation cancellation, Function<Execution, T> query) {
        WorkerSession session = workers.session();
        try {
            return cancellation.interruptibly(
                    session::cancel, () -> session.isolating(() -> attempt(session, cancellation, query)));
        } catch (RuntimeException | Error failure) {
            session.close();
            throw failure;
        }
    }

    private <T> T attempt(WorkerSession session, Cancellation cancellation, Function<Execution, T> query) {
        var execution = new Execution(session, spools, dataflows, cancellation);
        try {
            T result = Interrupts.checking(cancellation::check, () -> query.apply(execution));
            execution.handOver();
            return result;
        } catch (RuntimeException | Error failure) {
            execution.closeFeeds();
            throw failure;
        }
    }

    @Override
    public void close() {
        workers.close();
    }
}
