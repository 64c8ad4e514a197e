/**
 * Answers partial queries on a tablet, for exact queries on the source.
 *
 * <p>Invariants: all the pages of a query come from one linearizable view; no row is stored, and the groups held are
 * those of one chunk of rows,
 * however large the tablet; a server that is never queried never loads DuckDB.
 */
@NullMarked
package io.minitable.tablet.query;

import org.jspecify.annotations.NullMarked;
