/**
 * Answers partial queries on a tablet, for exact queries on the source.
 *
 * <p>Invariants: all the pages of a query come from one linearizable view; no row is stored, and the groups held are
 * those of one chunk of rows,
 * however large the tablet; users' SQL runs only in a worker process, and the server itself never loads DuckDB.
 */
@NullMarked
package io.minitable.tablet.query;

import org.jspecify.annotations.NullMarked;
