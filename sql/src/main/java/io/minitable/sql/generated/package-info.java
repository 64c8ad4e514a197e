/**
 * Columns that are generated from the key alone. The source stores nothing for them, so one can be added to a live table: whoever
 * reads a row computes them, and samples store what they compute.
 *
 * <p>Invariant: every node computes them with this code, and never in DuckDB, so a key has one value everywhere.
 */
@NullMarked
package io.minitable.sql.generated;

import org.jspecify.annotations.NullMarked;
