package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Findings;
import io.minitable.planner.JoinedPlan;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link QueryShape}, prepared and planned once for all its {@link Literals}. The planner is given parameters in their places, so nothing that
 * it decides can rest on their values.
 *
 * <p>It might have done better with the values, as when a time narrows the range of keys. So a stage is kept only if it comes out
 * just as it does for a query with real values. The later stages are then made for each query, as they are for
 * one that calls {@code minitable_watermark()}.
 *
 * @param plan null unless it is kept
 */
record GenericPlan(PreparedQuery generic, @Nullable JoinedPlan plan, boolean isJoined) {
    /**
     * Empty if not even the estimates can be kept.
     *
     * @param example the same query with real values
     */
    static Optional<GenericPlan> of(Supplier<PreparedQuery> preparer, PreparedQuery example, Literals literals) {
        try {
            PreparedQuery generic = preparer.get();
            if (!generic.origins().equals(example.origins())
                    || !generic.estimates()
                            .conclusions()
                            .equals(example.estimates().conclusions())
                    || !literals.putInto(generic.digits().relation())
                            .equals(example.digits().relation())) {
                return Optional.empty();
            }
            // Such a query is never run.
            boolean onlyAsksForLimits = generic.estimates().inquiry().awaitsFindings()
                    && !generic.estimates().inquiry().limitedColumns().isEmpty();
            if (onlyAsksForLimits || generic.readsWatermark()) {
                return Optional.of(new GenericPlan(generic, null, false));
            }
            Optional<JoinedPlan> joined = generic.joinedPlan(0);
            JoinedPlan plan = joined.orElseGet(() -> new JoinedPlan(generic.plan(0L)));
            Optional<JoinedPlan> exampleJoined = example.joinedPlan(0);
            boolean isSame = joined.isPresent() == exampleJoined.isPresent()
                    && literals.putInto(plan).equals(exampleJoined.orElseGet(() -> new JoinedPlan(example.plan(0L))));
            return Optional.of(new GenericPlan(generic, isSame ? plan : null, joined.isPresent()));
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                throw failure;
            }
            // Some rewrite needs a constant there. If the query is refused anyway, its own plan will say so.
            return Optional.empty();
        }
    }

    /** A generic plan with one query's values. */
    record Use(GenericPlan kept, Literals literals) {
        boolean hasPlan() {
            return kept.plan != null;
        }

        JoinedPlan plan() {
            return literals.putInto(requireNonNull(kept.plan));
        }

        Use withoutPlan() {
            return new Use(new GenericPlan(kept.generic, null, false), literals);
        }
    }

    PreparedQuery with(Literals literals, Function<Findings, PreparedQuery> withFindings) {
        return new PreparedQuery(
                generic.estimates(),
                generic.digits(),
                generic.forPlans().apart(),
                generic.origins(),
                generic.columns(),
                withFindings,
                new Use(this, literals),
                generic.forPlans(),
                generic.virtualRows());
    }
}
