package io.minitable.planner;

import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that the final query needs. It finds them in the relation of this {@link #name}, by position. */
public sealed interface Read {
    String name();

    /** How many rows will do, and which. */
    record Enough(long rows, Which which) {
        public static final Enough ALL = new Enough(Long.MAX_VALUE, Which.ANY);

        /** For a read that is only made to see whether it would refuse its query. */
        public static final Enough NONE = new Enough(0, Which.ANY);

        public enum Which {
            ANY,
            LOWEST_KEYS,
            HIGHEST_KEYS
        }
    }

    /**
     * The rows of a virtual table, cut down to the columns at these positions.
     *
     * @param filter only a column's tail has one
     */
    record Virtual(
            String name,
            Table.Virtual table,
            List<Integer> positions,
            @Nullable Filter filter) implements Read {
        /** A condition on all the columns of the table, under these names. */
        public record Filter(List<Scalar.Variable> columns, Scalar condition) {}
    }

    /**
     * Whole rows through the Java client, in key order, cut down to the columns at these positions.
     *
     * @param isPoints whether each range is one key
     */
    record Rows(
            String name,
            Table.Stored table,
            List<KeyRange> ranges,
            boolean isPoints,
            List<Integer> positions,
            long limit,
            boolean mustBeSmall)
            implements Read {}

    /**
     * The results of a partial query on each shard or tablet that has keys in the ranges.
     *
     * @param rate null for the source
     * @param enough when the source may stop early
     * @param gathering how the shards are asked, if not just once
     */
    record Partial(
            String name,
            Table.Stored table,
            @Nullable Rate rate,
            List<KeyRange> ranges,
            Fragment fragment,
            Enough enough,
            @Nullable Gathering gathering)
            implements Read {
        public Partial with(Fragment replacement) {
            return new Partial(name, table, rate, ranges, replacement, enough, gathering);
        }

        public Partial with(Enough other) {
            return new Partial(name, table, rate, ranges, fragment, other, gathering);
        }

        public Partial at(Rate other) {
            return new Partial(name, table, other, ranges, fragment, enough, gathering);
        }

        public Partial with(@Nullable Gathering added) {
            return new Partial(name, table, rate, ranges, fragment, enough, added);
        }
    }
}
