package io.minitable.query.exchange;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Gate;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.planner.Gathering;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.query.gather.Rounds;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.Scalars;
import io.minitable.vector.scan.KeyTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Chooses, for each read of a gateway, whether owners merge it or the gateway does. Any thread may use it. */
public final class Exchange {
    /** A gateway merges as many values in about the time that it takes to have owners do so. */
    private static final int DEFAULT_VALUES = 1_000_000;

    /** An owner takes up to this many times those. Each further owner costs every shard a pass over its rows, and a request at each refresh. */
    private static final int SHARES_OF_AN_OWNER = 4;

    private static final int MAX_OWNERS = 32;

    /** A limit that leaves fewer than one in so many groups spares more than owners would. */
    private static final int GROUPS_FOR_A_USED_ONE = 10;

    private final long leastValues;
    private final Layouts layouts = new Layouts();
    private final Counter requests;

    public Exchange(Settings settings, MeterRegistry meters) {
        this(settings.count("gateway.exchange_values", DEFAULT_VALUES), meters);
    }

    public Exchange(long leastValues, MeterRegistry meters) {
        this.leastValues = leastValues;
        this.requests = Counter.builder("minitable.gateway.exchange.partitions")
                .description("Partitions of large results that sample servers were asked to merge")
                .register(meters);
    }

    /** The rows of the read, as {@link Rounds#fetch} gives them. */
    public Feed fetch(Read.Partial read, long sampleRows, Rounds rounds, ClusterVersion version) {
        if (sampleRows < leastValues
                || !(read.gathering() instanceof Gathering.Summarized wanted)
                || !canPartition(read.fragment())
                || !Gate.EXCHANGE.isOpenAt(version)) {
            return rounds.fetch(read, sampleRows);
        }
        long usedGroups = usedGroups(read.fragment(), wanted);
        Map<Integer, DistinctTotals> exchanged = new HashMap<>();
        for (DistinctState state : DistinctState.allOf(read, wanted)) {
            totalsOf(state, usedGroups, rounds.shards()).ifPresent(totals -> exchanged.put(state.number(), totals));
        }
        if (exchanged.isEmpty()) {
            return rounds.fetch(read, sampleRows);
        }
        var rest = new RestOfRead(read, wanted, exchanged);
        return rest.completing(rounds.fetch(rest.read(), sampleRows));
    }

    /** Each partition evaluates the expressions anew, so they must give the same each time. */
    private static boolean canPartition(Fragment fragment) {
        return fragment.having().isEmpty()
                && fragment.scalars().stream().noneMatch(Scalars::isVolatile)
                && fragment.outputs().stream().allMatch(key -> KeyTable.canHold(key.type()));
    }

    /** At most how many groups the query uses. */
    private static long usedGroups(Fragment fragment, Gathering.Summarized wanted) {
        Gathering.Leaders leaders = wanted.leaders();
        Fragment.Top top = fragment.top();
        return top != null ? top.count() : leaders != null && leaders.rank() != null ? leaders.count() : Long.MAX_VALUE;
    }

    /** Empty if the gateway is to merge the state itself. */
    private Optional<DistinctTotals> totalsOf(DistinctState state, long usedGroups, Shards shards) {
        Layouts.Layout layout = layouts.of(state.read());
        try {
            Layouts.Size size = layout.size(() -> state.measure(shards));
            if (size.values() < leastValues || size.groups() / GROUPS_FOR_A_USED_ONE > usedGroups) {
                return Optional.empty();
            }
            int count = ownersFor(size.values(), shards.partsOf(state.read()).size());
            requests.increment(count);
            return Optional.of(new DistinctTotals(state, new Owners(shards, state.read(), state.value(), count)));
        } catch (MinitableException failure) {
            if (!Rounds.NoRoom.isCause(failure)) {
                throw failure;
            }
            var _ = layout.set(Layouts.Size.SMALL);
            return Optional.empty();
        }
    }

    /** A power of two, so that gateways which have measured a little apart mostly agree. */
    private int ownersFor(long values, int shardCount) {
        long wanted = 2 * Math.ceilDiv(values, SHARES_OF_AN_OWNER * leastValues) - 1;
        return Integer.highestOneBit(Math.clamp(wanted, 1, Math.min(shardCount, MAX_OWNERS)));
    }
}
