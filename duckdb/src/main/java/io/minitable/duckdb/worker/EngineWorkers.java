package io.minitable.duckdb.worker;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.duckdb.Folders;
import io.minitable.rpc.Futures;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's workers: one that its queries share, and a spare for one query at a time. A worker has one memory limit, and
 * fails whichever query asks next, or all of them. So a query that fails in that way {@linkplain WorkerSession#isolating
 * runs again} in the spare, where a failure is its own.
 */
public final class EngineWorkers implements AutoCloseable {
    static final int PLACES_FOR_RETRIES = 16;

    final WorkerSlot shared;
    final WorkerSlot spare;
    final Semaphore spareIsFree = new Semaphore(1);

    /** Whether an idle result may still take memory in the spare. */
    final AtomicBoolean spareIsShared = new AtomicBoolean();

    /** A crowd that has filled the shared worker would only fill the next one too, if it all came back at once. */
    final Semaphore placesForRetries = new Semaphore(PLACES_FOR_RETRIES);

    final Counter retries;

    private final Path folder;
    private final WorkerOptions options;
    private final Executor background;
    private final Counter starts;
    private final ScheduledThreadPoolExecutor timer;
    private final AtomicLong lastNumber = new AtomicLong();

    /**
     * Makes them, without starting any unless one is to stay warm.
     *
     * @param folder for their spill files; whatever it holds is deleted
     * @param background threads other than the sessions', which read scans, and whose priority workers take
     * @param role the prefix of the metrics
     */
    public EngineWorkers(Path folder, WorkerOptions options, Executor background, MeterRegistry meters, String role) {
        Folders.delete(folder);
        this.folder = folder;
        this.options = options;
        this.background = background;
        this.retries = Counter.builder("minitable." + role + ".memory.retries")
                .description("Queries that found no room in the shared engine worker, or lost it")
                .register(meters);
        this.starts = Counter.builder("minitable." + role + ".worker.starts")
                .description("Engine workers started")
                .register(meters);
        this.timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("minitable-worker-timer").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        this.shared = new WorkerSlot(this::start, timer, options.idleLimit(), options.staysWarm());
        this.spare = new WorkerSlot(this::start, timer, options.idleLimit(), false);
        shared.warm();
    }

    private WorkerProcess start() {
        starts.increment();
        Path own = folder.resolve(Long.toString(nextNumber()));
        return Futures.await(
                CompletableFuture.supplyAsync(() -> WorkerProcess.start(own, options, background), background));
    }

    /** A folder for scratch files, which may not exist yet. */
    public Path folder() {
        return folder;
    }

    /** For a session, a scan or a folder. */
    long nextNumber() {
        return lastNumber.incrementAndGet();
    }

    /** A session costs nothing until it is given work. */
    public WorkerSession session() {
        return new WorkerSession(this);
    }

    @Override
    public void close() {
        shared.close();
        spare.close();
        timer.shutdownNow();
    }
}
