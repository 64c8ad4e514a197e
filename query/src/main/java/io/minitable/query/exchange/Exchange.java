package io.minitable.query.exchange;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.planner.Gathering;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Rounds;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.Scalars;
import io.minitable.vector.scan.KeyTable;
import java.util.List;

/**
 * Finds out, for each read of a gateway, whether it is too large for the gateway to merge. A new read is fetched in the usual way, and
 * shards give up early if it is large. So a small one pays nothing. Any thread may use it.
 */
public final class Exchange {
    /**
     * A gateway merges a value in about 40 ns, so these in a third of a second. Owners take about as long for any read, in three more
     * rounds, and make each of its refreshes twice as slow: see journal/exchange.md.
     */
    private static final int DEFAULT_VALUES = 8_000_000;

    /** One shard may have more than an even share of a small read. */
    private static final int MOST_SHARES = 8;

    private final long leastValues;
    private final Layouts layouts = new Layouts();
    private final Counter requests;

    public Exchange(Settings settings, MeterRegistry meters) {
        this(settings.count("gateway.exchange_values", DEFAULT_VALUES), meters);
    }

    public Exchange(long leastValues, MeterRegistry meters) {
        this.leastValues = leastValues;
        this.requests = Counter.builder("minitable.gateway.exchange.partitions")
                .description("Partitions of large results that sample servers were asked for")
                .register(meters);
    }

    /** The rows of the read, as {@link Rounds#fetch} gives them. Those of a large read are {@link LargeGroups}. */
    public Feed fetch(Read.Partial read, long sampleRows, Rounds rounds) {
        if (sampleRows < leastValues / QueryMethods.VALUES_FOR_A_GROUP || !canPartition(read)) {
            return rounds.fetch(read, sampleRows);
        }
        if (!layouts.knows(read)) {
            int shares = Math.min(rounds.shards().partsOf(read).size(), MOST_SHARES);
            var guarded = new GuardedShards(rounds.shards(), read.fragment(), Math.ceilDiv(leastValues, shares));
            try {
                return new Rounds(rounds.fewRows(), rounds.standing(), guarded).fetch(read, sampleRows);
            } catch (MinitableException failure) {
                if (!failure.is(QueryMethods.TOO_MANY_VALUES)) {
                    throw failure;
                }
            }
        }
        // A read that has come as far as all its groups has passed its spot check.
        return read.enough().equals(Read.Enough.NONE)
                ? Feed.of(List.of())
                : new LargeGroups(new LargeRead(read, sampleRows, rounds, layouts.of(read), leastValues, requests));
    }

    /** Each partition evaluates the expressions anew, so they must give the same each time. */
    private static boolean canPartition(Read.Partial read) {
        Fragment fragment = read.fragment();
        Gathering.Summarized summaries = LargeRead.summariesOf(read);
        return fragment.aggregated()
                && ((fragment.top() == null && !fragment.outputs().isEmpty())
                        || (summaries != null && DistinctState.isAmong(summaries)))
                && fragment.having().isEmpty()
                && fragment.outputs().stream().allMatch(key -> KeyTable.canHold(key.type()))
                && fragment.scalars().stream().noneMatch(Scalars::isVolatile);
    }
}
