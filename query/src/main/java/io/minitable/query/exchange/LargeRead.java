package io.minitable.query.exchange;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.MinitableException;
import io.minitable.planner.Gathering;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Rounds;
import io.minitable.rpc.Futures;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Scalar;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A read that some shard has found large, in one attempt at a query. It measures the read for each way to partition it, and says how many
 * partitions each takes.
 *
 * @param leastValues the size from which owners pay
 * @param requests counts the partitions that are asked for
 */
record LargeRead(
        Read.Partial read, long sampleRows, Rounds rounds, Layouts.Layout layout, long leastValues, Counter requests) {
    /**
     * A partition takes up to this many times the least size. Each further one costs every shard a pass over its rows in a build, and over
     * its changes in every refresh, so they are few and large: see journal/exchange.md.
     */
    private static final int SHARES = 2;

    private static final int MOST_BY_VALUE = 8;

    /** A group takes twenty times the memory of a value, and one core reduces each partition. */
    private static final int MOST_BY_KEY = 32;

    /** A limit that leaves fewer than one in so many groups spares more than owners would. */
    private static final int GROUPS_FOR_A_USED_ONE = 10;

    /** With fewer groups in a bucket, their values would be dealt unevenly. */
    private static final int EVEN_GROUPS = 16;

    static Gathering.@Nullable Summarized summariesOf(Read.Partial read) {
        return switch (read.gathering()) {
            case Gathering.Summarized wanted -> wanted;
            case Gathering.Filled filled -> filled.then();
            case null, default -> null;
        };
    }

    /** Has the owners of partitions by these keys do something. It is empty if that does not pay, or if they cannot. */
    <T> Optional<T> byKeys(List<Integer> keys, Function<Owners, T> work) {
        Fragment fragment = read.fragment();
        List<Scalar> by = keys.stream().map(fragment.outputs()::get).toList();
        Gathering.Summarized wanted = summariesOf(read);
        return unlessRuledOut(keys, () -> {
            long values = layout.size(keys, () -> measureGroups(by)).values();
            return owners(read.with(wanted), by, values, MOST_BY_KEY).map(work);
        });
    }

    private Layouts.Size measureGroups(List<Scalar> by) {
        Gathering.Summarized wanted = summariesOf(read);
        List<PartialAggregate> states = wanted == null
                ? List.of()
                : DistinctState.allOf(read, wanted).stream()
                        .map(state -> state.in(read.fragment(), wanted))
                        .toList();
        long enoughGroups = 2
                        * MOST_BY_KEY
                        * SHARES
                        * leastValues
                        / QueryMethods.VALUES_FOR_A_GROUP
                        / BucketSample.inAll(0)
                        / shardCount()
                + EVEN_GROUPS;
        var bucket = BucketSample.of(
                read.with(read.fragment().withAggregates(states)),
                by,
                (int) Math.min(enoughGroups, Integer.MAX_VALUE),
                rounds.shards(),
                _ -> {});
        long values = bucket.groups() < (long) EVEN_GROUPS * shardCount() ? 0 : bucket.values();
        return new Layouts.Size(BucketSample.inAll(QueryMethods.VALUES_FOR_A_GROUP * bucket.groups() + values), 0);
    }

    /** All the groups. Owners count the distinct values of those states that have many. */
    Feed fetch() {
        Gathering.Summarized wanted = summariesOf(read);
        return wanted == null ? rounds.fetch(read, sampleRows) : fetch(wanted, DistinctState.allOf(read, wanted));
    }

    private Feed fetch(Gathering.Summarized wanted, List<DistinctState> states) {
        List<CompletableFuture<Optional<Owners>>> measured = states.stream()
                .map(state -> beside(() -> unlessRuledOut(state.number(), () -> ownersOf(state))))
                .toList();
        Map<Integer, CompletableFuture<Optional<DistinctTotals>>> asked = new HashMap<>();
        try {
            for (int i = 0; i < states.size(); i++) {
                DistinctState state = states.get(i);
                Futures.await(measured.get(i))
                        .ifPresent(owners -> asked.put(
                                state.number(),
                                beside(() -> unlessRuledOut(
                                        state.number(), () -> Optional.of(new DistinctTotals(state, owners))))));
            }
            return asked.isEmpty() ? rounds.fetch(read, sampleRows) : withTheRest(wanted, asked);
        } finally {
            // Nothing of a failed attempt runs beside the next.
            CompletableFuture.allOf(Stream.concat(measured.stream(), asked.values().stream())
                            .toArray(CompletableFuture<?>[]::new))
                    .handle((_, _) -> true)
                    .join();
        }
    }

    /** The gateway's own part takes the same round as the owners'. Where those fail, the next try leaves their state to the gateway. */
    private Feed withTheRest(
            Gathering.Summarized wanted, Map<Integer, CompletableFuture<Optional<DistinctTotals>>> asked) {
        var rest = new RestOfRead(read, wanted, asked.keySet());
        Feed own = rounds.fetch(rest.read(), sampleRows);
        Map<Integer, DistinctTotals> totals = new HashMap<>();
        try {
            asked.forEach((number, answer) -> Futures.await(answer).ifPresent(found -> totals.put(number, found)));
        } catch (RuntimeException failure) {
            own.close();
            throw failure;
        }
        if (totals.size() == asked.size()) {
            return rest.completing(own, totals);
        }
        own.close();
        return fetch(
                wanted,
                DistinctState.allOf(read, wanted).stream()
                        .filter(state -> totals.containsKey(state.number()))
                        .toList());
    }

    /** The work holds nothing that must be closed, and ends with the query's cancellation or with the shards' answers. */
    private static <T> CompletableFuture<T> beside(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
    }

    private Optional<Owners> ownersOf(DistinctState state) {
        Layouts.Size size = layout.size(state.number(), () -> state.measure(rounds.shards()));
        Fragment.Top top = read.fragment().top();
        return top != null && size.groups() / GROUPS_FOR_A_USED_ONE > top.count()
                ? Optional.empty()
                : owners(state.read(), state.value(), size.values(), Math.min(shardCount(), MOST_BY_VALUE));
    }

    /** Their number is a power of two, so that gateways which have measured a little apart mostly agree. */
    private Optional<Owners> owners(Read.Partial part, List<Scalar> by, long values, int most) {
        if (values < leastValues) {
            return Optional.empty();
        }
        int count = Integer.highestOneBit(Math.clamp(2 * Math.ceilDiv(values, SHARES * leastValues) - 1, 1, most));
        requests.increment(count);
        return Optional.of(new Owners(rounds.shards(), part, by, count));
    }

    private int shardCount() {
        return rounds.shards().partsOf(read).size();
    }

    /** What owners have no room or no operator for is left to the gateway. */
    private <T> Optional<T> unlessRuledOut(Object way, Supplier<Optional<T>> exchange) {
        try {
            return exchange.get();
        } catch (MinitableException failure) {
            if (!Rounds.NoRoom.isCause(failure)) {
                throw failure;
            }
            layout.ruleOut(way);
            return Optional.empty();
        }
    }
}
