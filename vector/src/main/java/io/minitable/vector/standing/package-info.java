/**
 * A gateway's copy of the groups of a read, merged into one page and updated by what has changed.
 *
 * <p>A shard's <i>group</i> has a number within one answer. A <i>row</i> of the page merges the groups of all the shards that have its keys.
 * <i>Totals</i> are counts, sums and extremes. A <i>state</i> counts how often each value occurs, as <i>pairs</i> of a group and a value,
 * and <i>summaries</i> are the distinct counts and quantiles that are read off it. A <i>scope</i> is the rows that share their summaries:
 * those that differ only in their hash part.
 *
 * <p>Invariant: the page depends only on its version, which is a watermark and the read's parameters, and not on the replicas or the changes by which
 * it came there.
 */
@NullMarked
package io.minitable.vector.standing;

import org.jspecify.annotations.NullMarked;
