package io.minitable.query.exchange;

import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.HashBuckets;
import io.minitable.sql.tree.Scalar;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all the shards together send of one bucket of a read, whose aggregates are all states of counted values. */
record BucketSample(long groups, long values) {
    /** Each shard sends at most so many groups. The reader is shown them. */
    static BucketSample of(
            Read.Partial read, List<Scalar> by, int maxGroups, Shards shards, Consumer<@Nullable Object[]> reader) {
        Fragment bucket =
                Partition.oneBucket(by).of(read.fragment()).withTop(new Fragment.Top(List.of(), List.of(), maxGroups));
        long groups = 0;
        long values = 0;
        try (Feed feed = shards.rowsOf(read.with(bucket))) {
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                for (var row : chunk.rows()) {
                    reader.accept(row);
                    groups++;
                    values += valuesIn(row, bucket);
                }
            }
        }
        return new BucketSample(groups, values);
    }

    private static long valuesIn(@Nullable Object[] row, Fragment fragment) {
        long values = 0;
        int column = fragment.outputs().size();
        for (PartialAggregate state : fragment.aggregates()) {
            boolean isWide =
                    ValueCounts.hasWideCodes(state.arguments().getFirst().type());
            values += row[column++] instanceof byte[] entries ? ValueCounts.mostEntries(entries, isWide) : 0;
        }
        return values;
    }

    /** About how many all the buckets have, if one has so many. */
    static long inAll(long inOne) {
        return (inOne + 1) * HashBuckets.COUNT;
    }
}
