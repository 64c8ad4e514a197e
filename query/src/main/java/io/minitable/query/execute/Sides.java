package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Probe;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Layers;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.planner.Side;
import io.minitable.query.exchange.LargeGroups;
import io.minitable.query.fetch.Feed;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.BroadcastCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Computes the sides of one attempt at a query.
 *
 * @param known the rows of some sides, by name
 * @param fetcher reads at the query's moment
 * @param announcer is told of each read that joins a side before any of them is fetched, so that they can overlap
 * @param executions gives some work an execution of its own
 */
record Sides(
        PreparedQuery query,
        SideRoom room,
        Map<String, Broadcast> known,
        Function<Read, Feed> fetcher,
        Consumer<Read> announcer,
        Function<Function<Execution, Broadcast>, Broadcast> executions) {
    /** The query must be planned with fewer sides. */
    static final class Unfit extends MinitableException {
        Unfit(String reason) {
            super(SqlState.LIMIT_EXCEEDED, reason, null);
        }

        /** It reads as the failure does, since the client gets it if the plain plan fails too. */
        Unfit(MinitableException failure) {
            super(failure.state(), failure.getMessage(), failure.hint());
        }
    }

    /** Feeds the execution by the first plan with sides that is fit, or else by the plain one. Returns the one that was used. */
    static Plan feedFirstFit(
            Execution execution,
            List<Supplier<Optional<JoinedPlan>>> candidates,
            Supplier<Plan> plain,
            Consumer<JoinedPlan> feeder) {
        for (Supplier<Optional<JoinedPlan>> candidate : candidates) {
            Optional<JoinedPlan> joined = candidate.get();
            try {
                if (joined.isPresent()) {
                    feeder.accept(joined.get());
                    return joined.get().plan();
                }
            } catch (Unfit _) {
                execution.closeFeeds();
            }
        }
        Plan plan = plain.get();
        feeder.accept(new JoinedPlan(plan));
        return plan;
    }

    /** Computes the plan's sides, and then gives the execution the feeds of its reads. */
    void feed(Execution execution, JoinedPlan plan) {
        Map<String, Broadcast> rows = new HashMap<>(known);
        plan.sides().forEach(side -> rows.computeIfAbsent(side.name(), _ -> compute(side)));
        plan.sides().stream()
                .filter(side -> side.onShards() == null)
                .forEach(side -> execution.add(side.name(), requireNonNull(rows.get(side.name()))));
        try {
            List<Runnable> fetches = plan.plan().reads().stream()
                    .flatMap(read -> fetchesOf(execution, read, plan, name -> requireNonNull(rows.get(name))).stream())
                    .toList();
            fetches.forEach(Runnable::run);
        } catch (MinitableException failure) {
            boolean isUnfit =
                    failure.is(BroadcastCache.MISSING) || (failure.state().isDataException() && plan.computesAhead());
            throw isUnfit ? new Unfit(failure) : failure;
        }
    }

    static boolean isJoined(Read read) {
        return read instanceof Read.Partial partial
                && !partial.fragment().joins().isEmpty();
    }

    /** Binds a read to its sides, and announces the result. The steps that it returns give the execution the rows. */
    private List<Runnable> fetchesOf(
            Execution execution, Read read, JoinedPlan plan, Function<String, Broadcast> sides) {
        if (!(read instanceof Read.Partial partial) || !isJoined(read)) {
            return List.of(() -> fetch(execution, read, plan));
        }
        List<Layers.Layer> layers = Layers.of(partial, plan.sides(), sides);
        Read first = layers.getFirst().read().get();
        announcer.accept(first);
        List<Runnable> fetches = new ArrayList<>(List.of(() -> fetch(execution, first, plan)));
        layers.stream().skip(1).forEach(layer -> {
            if (Probe.OTHER_HALVES.contains(layer.first())) {
                fetches.add(() -> execution.addForOtherHalves(
                        read, () -> fetcher.apply(layer.read().get())));
            } else {
                Read later = layer.read().get();
                announcer.accept(later);
                fetches.add(() -> execution.extend(read.name(), fetcher.apply(later)));
            }
        });
        return fetches;
    }

    private void fetch(Execution execution, Read read, JoinedPlan plan) {
        try {
            Feed feed = fetcher.apply(read);
            if (feed instanceof LargeGroups groups) {
                execution.add(read, groups, FinalStep.firstQueries(plan.plan().finalQuery(), query));
            } else {
                execution.add(read, feed);
            }
        } catch (MinitableException failure) {
            if (!DeferFailures.isOfValue(failure)
                    || plan.computesAhead()
                    || !DeferFailures.hasSubquery(plan.plan().finalQuery())) {
                throw failure;
            }
            execution.addFailed(read, failure);
        }
    }

    /** A side is computed whether or not any row needs it, so an error in one of its values is not yet the query's. */
    Broadcast compute(Side side) {
        try {
            Optional<Read.Partial> plain = side.plainRead();
            if (plain.isPresent()) {
                try (Feed feed = fetcher.apply(plain.get())) {
                    return new SideRows(side, room).of(feed);
                }
            }
            return executions.apply(execution -> {
                try (execution) {
                    feed(execution, side.plan());
                    return rows(side, execution);
                }
            });
        } catch (MinitableException failure) {
            throw DeferFailures.isOfValue(failure) ? new Unfit(failure.getMessage()) : failure;
        }
    }

    private Broadcast rows(Side side, Execution execution) {
        FinalStep step = FinalStep.checked(side.plan().plan().finalQuery(), query, execution);
        if (!side.variants().isEmpty()) {
            execution.fetchOtherHalves();
        }
        var rows = new SideRows(side, room);
        return side.variants().isEmpty()
                ? rows.of(execution.start(step.answer()))
                : rows.ofVariants(variant -> execution.query(step.in(variant)));
    }
}
