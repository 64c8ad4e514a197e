package io.minitable.planner;

import io.minitable.estimate.ThinLimit;
import io.minitable.estimate.Variant;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.rewrite.Merge;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a sample's shards asked in several rounds, so that they send little. This is sound only because every round is
 * read at the same watermark.
 */
public sealed interface Gathering {
    /** Relative to a total, this covers its rounding to a double, and to {@code real}. */
    double MARGIN = 1e-6;

    /** What the rounds do, for {@code EXPLAIN}. */
    String purpose();

    /**
     * Only some groups are used, so the others may be left out. Columns are positions among the results.
     *
     * @param rank null if all the groups that reach the floors are used
     * @param count how many of those that lead by the rank are used
     * @param floors with a rank, these are all the conditions on the groups
     * @param partition the keys within whose equal values so many are used; empty for one list of all the groups
     * @param variants if the last key is the hash part, what each variant uses of the groups by the other keys. The rest is then that of the whole
     */
    record Leaders(
            @Nullable Rank rank, int count, List<Floor> floors, List<Integer> partition, Map<Variant, Leaders> variants)
            implements Gathering {
        public Leaders(@Nullable Rank rank, int count, List<Floor> floors) {
            this(rank, count, floors, List.of(), Map.of());
        }

        /** Whether a shard names the leaders of each of several partitions or hash parts. */
        public boolean isDivided() {
            return !partition.isEmpty() || !variants.isEmpty();
        }

        @Override
        public String purpose() {
            return "find the leading groups, and fetch only those";
        }
    }

    /**
     * Only the rows with the first ranks of each partition are used.
     *
     * @param top of the fragment's results. Its count is the last rank
     */
    record Ranks(Fragment.Top top, boolean isDense) implements Gathering {
        @Override
        public String purpose() {
            return "fetch the first rows, and more if those may be tied";
        }
    }

    /**
     * A probe refuses the query unless the groups are well filled, so they need not be fetched if a few of them show that they are not.
     *
     * @param keys the positions of the outputs that tell those groups apart. Others, such as the hash part, divide them further
     * @param then how the groups are fetched otherwise
     */
    record Filled(
            List<Integer> keys,
            List<ThinLimit> limits,
            @Nullable Summarized then) implements Gathering {
        @Override
        public String purpose() {
            return "try a few groups for thin ones" + (then == null ? "" : ", and " + then.purpose());
        }
    }

    /** A condition on a sum. It fails below {@code least}, and holds from {@code sure} on. Rounding decides in between. */
    record Floor(int column, double least, double sure) {}

    /** What groups are ordered by. A group that trails another by less than the slack may be rounded to the same value. */
    sealed interface Rank {
        /**
         * A group is ahead if its sum or maximum is larger, or its minimum smaller.
         *
         * @param isBare whether the aggregate is compared as it is, with no arithmetic that could make two values equal
         * @param nullsMayLead false for a sum whose NULL is no further ahead than 0, as in {@code coalesce(sum(x), 0)}
         */
        record Total(int column, Merge merge, double slack, boolean isBare, boolean nullsMayLead) implements Rank {}

        /**
         * The quotient of two sums, such as an average or a rate.
         *
         * @param nullsMayLead whether the groups without a quotient are needed too
         */
        record Ratio(int dividend, int divisor, boolean isLargestFirst, double slack, boolean nullsMayLead)
                implements Rank {}

        /**
         * The largest distinct count, which no group has more of than its rows stand for.
         *
         * @param rows the column that counts all of a group's rows
         * @param summaries the positions of the summaries that are the components of {@code Frequencies}
         * @param fraction of the table's rows that the sample has
         */
        record Distinct(int rows, List<Integer> summaries, double fraction) implements Rank {}
    }

    /**
     * The fragment's last aggregates are states of counted values, which the gateway merges in Java. In the read's rows
     * the summaries take their place. They are NULL in all but some of a group's rows.
     *
     * @param subsets each summary has a column for each of these. If there are several, the last output is the hash part
     */
    record Summarized(
            int stateCount,
            List<Summary> summaries,
            List<Variant> subsets,
            @Nullable Leaders leaders) implements Gathering {
        /** The lengths of the windows that slide over its groups. A group's summaries then depend on other groups. */
        public List<Long> windowsMicros() {
            return summaries.stream()
                    .flatMap(summary ->
                            Stream.ofNullable(summary instanceof Summary.Distinct count ? count.edge() : null))
                    .map(Summary.Edge::windowMicros)
                    .distinct()
                    .toList();
        }

        @Override
        public String purpose() {
            return (leaders == null ? "" : "find the leading groups, and ")
                    + (summaries.stream().anyMatch(Summary.Quantile.class::isInstance)
                            ? "find roughly where the quantiles lie, and fetch the values there"
                            : windowsMicros().isEmpty()
                                    ? "merge the sets of values"
                                    : "slide windows over the sets of values");
        }
    }
}
