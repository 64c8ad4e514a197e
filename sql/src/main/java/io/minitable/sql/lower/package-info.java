/**
 * Rewrites a plan so that an engine which joins, groups and evaluates in an order of its own still gives PostgreSQL's rows and
 * errors. {@link io.minitable.sql.lower.LowerForDuckDb} applies the rewrites, after all planning and estimating.
 */
@NullMarked
package io.minitable.sql.lower;

import org.jspecify.annotations.NullMarked;
