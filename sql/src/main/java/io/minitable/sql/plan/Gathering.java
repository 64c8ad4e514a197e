package io.minitable.sql.plan;

import io.minitable.sql.estimate.Variant;
import io.minitable.sql.rewrite.Merge;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has a sample's shards asked in several rounds, so that they send little. This is sound only because every round is
 * read at the same watermark.
 */
public sealed interface Gathering {
    /** What the rounds do, for {@code EXPLAIN}. */
    String purpose();

    /**
     * Only the groups that lead by one aggregate are used, so the others may be left out. A group is ahead if its sum
     * or maximum is larger, or its minimum smaller.
     *
     * @param column the position of the aggregate among the results
     * @param count how many of the leaders are used; 0 if the limit is the other one
     * @param least what a group's sum must reach to be used
     */
    record Leaders(int column, Merge merge, int count, double least) implements Gathering {
        @Override
        public String purpose() {
            return "find the leading groups, and fetch only those";
        }
    }

    /**
     * The fragment's last aggregates are states of counted values, which the gateway merges in Java. In the read's rows
     * the summaries take their place. Those are NULL in the rows that shards sent, and the other aggregates are NULL in
     * the rows that have them.
     *
     * @param subsets each summary has a column for each of these. If there are several, the last output is the hash part
     */
    record Summarized(
            int stateCount,
            List<Summary> summaries,
            List<Variant> subsets,
            @Nullable Leaders leaders) implements Gathering {
        @Override
        public String purpose() {
            return (leaders == null ? "" : "find the leading groups, and ")
                    + (summaries.stream().anyMatch(Summary.Quantile.class::isInstance)
                            ? "find roughly where the quantiles lie, and fetch the values there"
                            : "merge the sets of values");
        }
    }
}
