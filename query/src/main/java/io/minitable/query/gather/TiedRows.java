package io.minitable.query.gather;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.minitable.planner.Gathering;
import io.minitable.planner.GroupKeys;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Rows;
import io.minitable.query.fetch.Shards;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the rows that may have one of the first ranks of their partition. Shards send more rows than there are places. That is enough
 * unless the last one sent may tie for a place, and then they are asked for more, and at last for all.
 */
record TiedRows(Read.Partial read, Gathering.Ranks wanted, Shards shards) {
    private static final int FEW_TIES = 16;
    private static final int MANY_TIES = 512;
    /** A round is held in memory. A larger one saves little anyway. */
    private static final long MAX_BYTES = 8 << 20;

    private record Partition(int shard, List<@Nullable Object> key) {}

    Feed fetch() {
        return round(FEW_TIES).or(() -> round(MANY_TIES)).orElseGet(() -> shards.rowsOf(read));
    }

    private Optional<Feed> round(int spareRows) {
        Fragment.Top top = wanted.top();
        long limit = 2 * top.count() + spareRows;
        Fragment request = read.fragment().withTop(new Fragment.Top(top.partition(), top.order(), limit));
        List<Scalar> order = top.order().stream().map(SortKey::value).toList();
        Map<Partition, Multiset<List<@Nullable Object>>> peers = new HashMap<>();
        List<Feed> held = new ArrayList<>();

        long bytes = 0;
        try (Feed feed = shards.rowsOf(read.with(request))) {
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                held.add(Feed.of(chunk));
                for (var row : chunk.rows()) {
                    bytes += Rows.heapBytesOf(row);
                    if (bytes > MAX_BYTES) {
                        return Optional.of(shards.rowsOf(read));
                    }
                    peers.computeIfAbsent(
                                    new Partition(feed.part(), keyOf(row, top.partition())), _ -> HashMultiset.create())
                            .add(keyOf(row, order));
                }
            }
        }
        return Optional.of(Feed.of(held))
                .filter(_ -> peers.values().stream().allMatch(sent -> sent.size() < limit || fillsPlaces(sent)));
    }

    /** Whether all places are taken without the last set of peers, whichever that is. */
    private boolean fillsPlaces(Multiset<?> sent) {
        long ahead = wanted.isDense()
                ? sent.elementSet().size() - 1
                : sent.size()
                        - sent.entrySet().stream()
                                .mapToInt(Multiset.Entry::getCount)
                                .max()
                                .orElseThrow();
        return ahead >= wanted.top().count();
    }

    private static List<@Nullable Object> keyOf(@Nullable Object[] row, List<? extends Scalar> results) {
        return GroupKeys.of(
                results.stream()
                        .map(result -> row[Columns.resultPosition((Variable) result)])
                        .toArray(),
                results.size());
    }
}
