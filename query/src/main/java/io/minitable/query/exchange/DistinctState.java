package io.minitable.query.exchange;

import static java.util.Objects.requireNonNull;

import io.minitable.planner.Gathering;
import io.minitable.planner.GroupKeys;
import io.minitable.planner.Read;
import io.minitable.planner.Summary;
import io.minitable.query.fetch.Shards;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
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
 * @param read has the state as its only aggregate, and the state's summaries in their order
 */
record DistinctState(int number, Read.Partial read) {
    /** Each owner sends all the groups at each refresh, so beyond these the shards' changes are less to send. */
    private static final int MAX_GROUPS = 20_000;

    /** So many groups cost next to nothing. More must have {@link #VALUES_IN_A_GROUP} each in a bucket. */
    private static final int FEW_GROUPS = 64;

    private static final int VALUES_IN_A_GROUP = 2;

    static boolean isAmong(Gathering.Summarized wanted) {
        return wanted.summaries().stream().anyMatch(Summary.Distinct.class::isInstance);
    }

    static List<DistinctState> allOf(Read.Partial whole, Gathering.Summarized wanted) {
        return IntStream.range(0, wanted.stateCount())
                .filter(number -> wanted.summaries().stream()
                        .anyMatch(summary -> summary instanceof Summary.Distinct && summary.state() == number))
                .mapToObj(number -> of(whole, wanted, number))
                .toList();
    }

    /** The state's own filter becomes the last step, so that it still guards the value. */
    private static DistinctState of(Read.Partial whole, Gathering.Summarized wanted, int number) {
        Fragment all = whole.fragment();
        PartialAggregate state = stateOf(all, wanted, number);
        Scalar filter = state.filter();
        var alone = new Fragment(
                all.filter(),
                filter == null ? all.steps() : Trees.append(all.steps(), new Step.Filter(filter)),
                all.outputs(),
                true,
                List.of(new PartialAggregate(state.function(), state.arguments(), null)),
                List.of(),
                null);
        List<Summary> summaries = wanted.summaries().stream()
                .filter(summary -> summary.state() == number)
                .map(summary -> summary.ofState(0))
                .toList();
        return new DistinctState(
                number, whole.with(alone).with(new Gathering.Summarized(1, summaries, wanted.subsets(), null)));
    }

    private static PartialAggregate stateOf(Fragment whole, Gathering.Summarized wanted, int number) {
        return whole.aggregates().get(whole.aggregates().size() - wanted.stateCount() + number);
    }

    /** The state as the whole read has it. */
    PartialAggregate in(Fragment whole, Gathering.Summarized wanted) {
        return stateOf(whole, wanted, number);
    }

    List<Scalar> value() {
        return read.fragment().aggregates().getFirst().arguments();
    }

    Gathering.Summarized wanted() {
        return (Gathering.Summarized) requireNonNull(read.gathering());
    }

    /** Fetches one bucket of the values. Where the groups are too many for owners to spare a gateway much, it gives no size. */
    Layouts.Size measure(Shards shards) {
        Set<List<@Nullable Object>> groups = new HashSet<>();
        int keyCount = read.fragment().outputs().size();
        long values = BucketSample.of(read, value(), MAX_GROUPS + 1, shards, row -> {
                    if (groups.size() <= MAX_GROUPS) {
                        groups.add(GroupKeys.of(row, keyCount));
                    }
                })
                .values();
        return groups.size() <= Math.clamp(values / VALUES_IN_A_GROUP, FEW_GROUPS, MAX_GROUPS)
                ? new Layouts.Size(BucketSample.inAll(values), groups.size())
                : Layouts.Size.SMALL;
    }
}
