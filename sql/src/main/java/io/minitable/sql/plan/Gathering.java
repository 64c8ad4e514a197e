package io.minitable.sql.plan;

import io.minitable.sql.rewrite.Merge;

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
}
