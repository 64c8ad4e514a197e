package io.minitable.estimate;

import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;

/**
 * How some groups of estimates were made.
 *
 * @param keys the columns of their aggregation that tell them apart
 * @param hasBareTotals whether they have scaled totals and no bounds, so that {@link LoneGroups} would mislead
 * @param isOfKey whether they are made of the sampled key in a way that may tell keys apart, as {@code lower(url)} is
 * @param hasCopies whether several of their rows may be of one key
 * @param spans the keys that are spans of time, if the groups are a series
 * @param surveys for the keys that are made of one table's columns
 */
record Grouping(
        List<Variable> keys,
        boolean hasBareTotals,
        boolean isOfKey,
        boolean hasCopies,
        List<Variable> spans,
        List<KeySurvey> surveys) {
    /** Whether each group is judged by itself, unlike those of a series. */
    boolean mayBeLone() {
        return hasBareTotals && spans.isEmpty();
    }
}
