/**
 * Turns a query about whole tables into one about their samples, or refuses it.
 *
 * <p>Counts and sums are multiplied by the inverse of the sampled fraction exactly once, where sampled rows are first
 * aggregated. To know where that is, and whether the result would mean anything, each relation gets a lineage: what its
 * rows stand for, which of its columns are the sampled key, and which are estimates already.
 *
 * <p>Each value also has a {@link io.minitable.estimate.ValueKind kind}: exact, estimate, bound, or by default unknown. A
 * {@link io.minitable.estimate.CheckDecisions decision} that its kind does not settle makes the query {@link
 * io.minitable.estimate.Unsettled}. If a wrong answer gets through, mend the kind of a function, and add no rule for the query's shape.
 *
 * <p>Some operators are refused outright, such as {@code OFFSET} over rows. Others are fair if the groups are well
 * filled. Wherever an estimate picks among groups, the rewrite leaves a marker of doubt, and an aggregate above such a marker
 * gets a {@link io.minitable.estimate.Probe probe}, which compares it between {@link io.minitable.estimate.Variant
 * variants} of the sample when the query runs. Markers that no probe covers are taken out again.
 *
 * <p>A ranking of groups is probed for its {@link io.minitable.estimate.Luck luck} even if it is only listed. Each figure of an answer
 * also gets its {@link io.minitable.estimate.Support support}, for the notice about few rows.
 *
 * <p>The bounds of a sum or an average also ask for a {@link io.minitable.estimate.Survey survey} of their table. Such a
 * query is rewritten twice: first to learn what it asks, and again with the answers as constants.
 */
@NullMarked
package io.minitable.estimate;

import org.jspecify.annotations.NullMarked;
