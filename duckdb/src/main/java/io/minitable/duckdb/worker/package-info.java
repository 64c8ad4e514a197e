/**
 * Runs users' SQL in a child process, because DuckDB counts only part of its memory, can crash, and cannot always be
 * interrupted. A {@link io.minitable.duckdb.worker.WorkerSession} gives a worker rows and SQL, and gets rows back.
 *
 * <p>Invariants: a worker holds nothing that its node cannot give it again; on Linux the kernel caps its memory; it ends
 * when its node does; nothing is taken from it once it has reported a shortage; and a query is blamed for a worker's end only if it had that worker to itself.
 */
@NullMarked
package io.minitable.duckdb.worker;

import org.jspecify.annotations.NullMarked;
