package io.minitable.sql.estimate;

import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;

/**
 * How some groups of estimates were made.
 *
 * @param keys the columns of their aggregation that tell them apart
 * @param surveys what would show that they hold one row each, if they have scaled totals
 * @param hasRowForEachKey whether they are groups of rows, none of which shares its sampled key with another
 */
record Grouping(List<Variable> keys, List<KeySurvey> surveys, boolean hasRowForEachKey) {}
