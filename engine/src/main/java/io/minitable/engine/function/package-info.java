/**
 * What DuckDB cannot compute as PostgreSQL does, written in Java: numerics with all their digits, and JSON. Every engine
 * has these functions, so they run beside the rows on any server.
 *
 * <p>Invariant: a call cannot be interrupted and its memory is not counted, so each function bounds its input.
 */
@NullMarked
package io.minitable.engine.function;

import org.jspecify.annotations.NullMarked;
