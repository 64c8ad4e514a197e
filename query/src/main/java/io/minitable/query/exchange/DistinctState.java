package io.minitable.query.exchange;

import io.minitable.estimate.Variant;
import io.minitable.planner.Gathering;
import io.minitable.planner.GroupKeys;
import io.minitable.planner.Read;
import io.minitable.planner.Summary;
import io.minitable.protocol.PartitionRequest;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.HashBuckets;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One state of a read, from which only distinct counts are taken, as a read of its own. A value lies in one partition, so the
 * partitions' counts add up.
 *
 * @param number among the states of the whole read
 * @param read has the state as its only aggregate
 * @param timesSeen the {@link Summary.Distinct#times} of its summaries, in their order
 */
record DistinctState(int number, Read.Partial read, List<Integer> timesSeen, boolean isInParts) {
    /** Each owner sends all the groups at each refresh, so beyond these the shards' changes are less to send. */
    private static final int MAX_GROUPS = 20_000;

    /** So many groups cost next to nothing. More must have {@link #VALUES_IN_A_GROUP} each in a bucket. */
    private static final int FEW_GROUPS = 64;

    private static final int VALUES_IN_A_GROUP = 2;

    static List<DistinctState> allOf(Read.Partial whole, Gathering.Summarized wanted) {
        return IntStream.range(0, wanted.stateCount())
                .mapToObj(number -> of(whole, wanted, number))
                .filter(state -> !state.timesSeen.isEmpty())
                .toList();
    }

    /** The state's own filter becomes the last step, so that it still guards the value. */
    private static DistinctState of(Read.Partial whole, Gathering.Summarized wanted, int number) {
        Fragment all = whole.fragment();
        PartialAggregate state = all.aggregates().get(all.aggregates().size() - wanted.stateCount() + number);
        Scalar filter = state.filter();
        var alone = new Fragment(
                all.filter(),
                filter == null ? all.steps() : Trees.append(all.steps(), new Step.Filter(filter)),
                all.outputs(),
                true,
                List.of(new PartialAggregate(state.function(), state.arguments(), null)),
                List.of(),
                null);
        List<Integer> timesSeen = wanted.summaries().stream()
                .filter(summary -> summary instanceof Summary.Distinct && summary.state() == number)
                .map(summary -> ((Summary.Distinct) summary).times())
                .toList();
        return new DistinctState(
                number,
                whole.with(alone).with((Gathering) null),
                timesSeen,
                wanted.subsets().size() > 1);
    }

    Scalar value() {
        return read.fragment().aggregates().getFirst().arguments().getFirst();
    }

    PartitionRequest.Builder request() {
        return PartitionRequest.newBuilder().addAllTimesSeen(timesSeen).setInParts(isInParts);
    }

    /** How an owner gathers what a {@link #request} asks for. */
    static Gathering gatheringOf(PartitionRequest request) {
        return new Gathering.Summarized(
                1,
                request.getTimesSeenList().stream()
                        .<Summary>map(times -> new Summary.Distinct(0, times))
                        .toList(),
                request.getInParts() ? Variant.subsets() : List.of(Variant.WHOLE),
                null);
    }

    /** Fetches one bucket of the values. Where the groups are too many for owners to spare a gateway much, it gives no size. */
    Layouts.Size measure(Shards shards) {
        Fragment bucket = Partition.oneBucket(value())
                .of(read.fragment())
                .withTop(new Fragment.Top(List.of(), List.of(), MAX_GROUPS + 1));
        int keyCount = bucket.outputs().size();
        boolean isWide = ValueCounts.hasWideCodes(value().type());
        Set<List<@Nullable Object>> groups = new HashSet<>();
        long values = 0;
        try (Feed feed = shards.rowsOf(read.with(bucket))) {
            for (Feed.Chunk chunk = feed.next(); chunk != null && groups.size() <= MAX_GROUPS; chunk = feed.next()) {
                for (var row : chunk.rows()) {
                    groups.add(GroupKeys.of(row, keyCount));
                    values += row[keyCount] instanceof byte[] state ? ValueCounts.mostEntries(state, isWide) : 0;
                }
            }
        }
        return groups.size() <= Math.clamp(values / VALUES_IN_A_GROUP, FEW_GROUPS, MAX_GROUPS)
                ? new Layouts.Size(values * HashBuckets.COUNT, groups.size())
                : Layouts.Size.SMALL;
    }
}
