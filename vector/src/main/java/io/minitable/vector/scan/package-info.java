/**
 * Runs a {@link io.minitable.sql.fragment.Fragment} over a shard's blocks.
 *
 * <p>Rows come in {@link io.minitable.vector.scan.Source sources}. Conditions clear bits in a bitmap of a source's rows,
 * and expressions turn the rows that remain into vectors, a batch at a time. What is not computed here is asked of a
 * {@link io.minitable.vector.scan.Deriver}.
 *
 * <p>Invariant: a result, or an error that an expression raises, comes only from rows that are visible and have passed
 * the conditions before it.
 */
@NullMarked
package io.minitable.vector.scan;

import org.jspecify.annotations.NullMarked;
