/**
 * DuckDB, as sample servers, tablet servers and gateways use it. They run it in a {@code worker} process.
 *
 * <p>An {@link io.minitable.duckdb.Engine} is one locked-down instance with bounded memory and
 * threads. Work runs in an {@link io.minitable.duckdb.EngineSession}, which can be cancelled. It holds only temporary tables, and
 * results travel between engines as {@linkplain io.minitable.types.batch row batches}.
 *
 * <p>Invariants: SQL reaches no file outside the engine's directory and changes no setting; every
 * failure is a {@code MinitableException} with PostgreSQL's SQLSTATE; nothing depends on the
 * machine's time zone. All calls block, so none belongs on a loop.
 */
@NullMarked
package io.minitable.duckdb;

import org.jspecify.annotations.NullMarked;
