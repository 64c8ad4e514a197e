/**
 * Splits a query into reads, which run beside the rows, and a final query over their results.
 *
 * <p>The small input of a join may be planned apart, as a side, and be joined beside the rows.
 *
 * <p>The split never changes the answer, however the rows are divided among shards, tablets and chunks. What cannot be
 * split runs at the gateway, over filtered and projected rows. No plan depends on how many shards there are.
 */
@NullMarked
package io.minitable.planner;

import org.jspecify.annotations.NullMarked;
