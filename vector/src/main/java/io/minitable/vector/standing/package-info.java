/**
 * A gateway's copy of the groups that shards keep for a read, merged into one page and updated by what has changed.
 *
 * <p>A shard's <i>group</i> has a number on that shard. A <i>row</i> of the page merges the groups of all the shards that have its keys.
 * <i>Totals</i> are counts, sums and extremes. A <i>state</i> counts how often each value occurs, as <i>pairs</i> of a group and a value,
 * and <i>summaries</i> are the distinct counts and quantiles that are read off it. A <i>scope</i> is the rows that share their summaries:
 * those that differ only in their hash part.
 *
 * <p>Invariant: the page depends only on the version that each shard's copy has, and not on the changes by which it came there.
 */
@NullMarked
package io.minitable.vector.standing;

import org.jspecify.annotations.NullMarked;
