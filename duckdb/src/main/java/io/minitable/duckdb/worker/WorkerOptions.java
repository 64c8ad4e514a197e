package io.minitable.duckdb.worker;

import java.time.Duration;
import java.util.List;

/**
 * How a node's workers are run.
 *
 * @param memoryBytes DuckDB's limit, for what it counts and can spill
 * @param threads how many may work on one query
 * @param idleLimit how long a worker lives on without a session
 * @param staysWarm whether the shared worker is started at once, and kept even when idle
 * @param setups the functions that queries may call, besides those of every engine
 */
public record WorkerOptions(
        long memoryBytes,
        int threads,
        Duration idleLimit,
        boolean staysWarm,
        List<Class<? extends EngineSetup>> setups) {
    /** Pages are held on the node's heap, so one row must not be able to fill that. */
    public static int maxPageBytes(long memoryBytes) {
        return Math.clamp(memoryBytes / 16, 16 << 20, 256 << 20);
    }
}
