/**
 * What a write costs in Minitable, PostgreSQL and Cassandra. Each keeps three synced copies, and the first two a 1% sample.
 *
 * <p>All get the same mutations, the CPU time of all their server processes counts, and a run fails unless each ends
 * with exactly the rows that it should have.
 */
@NullMarked
package io.minitable.lab.writes;

import org.jspecify.annotations.NullMarked;
