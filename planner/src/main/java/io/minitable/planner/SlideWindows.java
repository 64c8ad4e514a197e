package io.minitable.planner;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Computes distinct counts in a {@link SlidingWindow}, such as each day's users of the last four weeks, from each step's values. Shards count
 * a row once, where {@link JoinBySteps} has it counted in each of its windows. The merge finds by how much a count moves as each step
 * {@linkplain Summary.Edge enters the window and leaves it}, and a day adds up the moves that lie before it.
 *
 * <pre>
 * Aggregation[d; count(DISTINCT x)](rows JOIN[s &gt; d - 28 AND s &lt;= d] days)
 *   →  Aggregation[d; sum(entering) + sum(leaving) FILTER (s &lt;= d - 28)](Aggregation[s; entering(x), leaving(x)](rows) JOIN[s &lt;= d] days)
 * </pre>
 */
final class SlideWindows {
    private final RangeJoin join;
    private final SlidingWindow window;
    private final Variables variables;

    /** The keys of the early groups, of which the step is the first, and their aggregates. */
    private final Aggregates keys;

    private final Aggregates partials;

    private SlideWindows(RangeJoin join, SlidingWindow window, Variables variables) {
        this.join = join;
        this.window = window;
        this.variables = variables;
        this.keys = new Aggregates(variables);
        this.partials = new Aggregates(variables);
        Variable _ = keys.add(window.step());
    }

    /** Empty unless each group is one row of the calendar and one series of the rows, and wants only distinct counts and plain aggregates. */
    static Optional<AggregateBeforeJoin.Grouped> apply(RangeJoin join, Variables variables) {
        Aggregation groups = join.groups();
        List<Scalar> keys = groups.keys().stream().map(Binding::value).toList();
        return SlidingWindow.of(join.onSteps(), join.inputs())
                .filter(window -> !EarlyGroups.isMeasurement(window.step())
                        && !keys.contains(window.step())
                        && groups.groupingSets().isEmpty()
                        && groups.scalars().stream().allMatch(Trees::isMovable)
                        && keys.stream()
                                .allMatch(key -> join.inputs().isOfRows(key)
                                        || join.inputs().isOfOther(key))
                        && CalendarKeys.identify(keys, join.inputs().other()))
                .flatMap(window -> new SlideWindows(join, window, variables).rewrite());
    }

    private Optional<AggregateBeforeJoin.Grouped> rewrite() {
        Aggregation groups = join.groups();
        var split = new SplitAggregates(variables, groups.keys());
        List<Binding> parts = new ArrayList<>(
                Binding.mapAll(groups.keys(), key -> join.inputs().isOfRows(key) ? keys.add(key) : key));
        Binding rowCount = variables.bind("rows", split.merged(Aggregates.countRows(null)));
        List<Binding> results = new ArrayList<>(List.of(rowCount));
        for (Binding binding : groups.aggregates()) {
            var aggregate = (Aggregate) binding.value();
            if (SplitAggregates.isPlain(aggregate)) {
                results.add(new Binding(binding.variable(), split.merged(aggregate)));
                continue;
            }
            Optional<Binding> moves = Optional.of(aggregate)
                    .filter(count -> Summaries.isDistinctCount(count) && Summaries.covers(count))
                    .flatMap(this::inWindow)
                    .map(count -> variables.bind("moves", movesOf(count)));
            if (moves.isEmpty()) {
                return Optional.empty();
            }
            parts.add(moves.get());
            Scalar total =
                    Numbers.orZero(split.merges().add(Merge.SUM.of(moves.get().variable())));
            results.add(new Binding(binding.variable(), Numbers.stored(total, aggregate.type())));
        }
        for (Binding partial : split.partials()) {
            Optional<InWindow> plain = inWindow((Aggregate) partial.value());
            if (plain.isEmpty()) {
                return Optional.empty();
            }
            Scalar isInside = Scalars.and(List.of(holds(plain.get().window, true), holds(plain.get().window, false)));
            parts.add(new Binding(partial.variable(), Numbers.onlyIf(isInside, partials.add(plain.get().ofStep))));
        }
        var early = new Aggregation(rowsNearCalendar(), keys.bindings(), List.of(), partials.bindings());
        Relation pairs = new Join(JoinKind.INNER, early, join.inputs().other(), holds(window, true));
        Relation all = split.over(new Project(pairs, parts), List.of(), results);
        return Optional.of(new AggregateBeforeJoin.Grouped(
                new Project(
                        new Filter(all, Scalars.call(">", rowCount.variable(), Numbers.whole(0))),
                        Binding.passThrough(groups.columns())),
                early));
    }

    /** An aggregate of the rows alone, and the window that it is wanted in. */
    private record InWindow(Aggregate ofStep, SlidingWindow window) {}

    /** A {@code FILTER} may narrow the join's window, as for the users of a day beside those of a month. */
    private Optional<InWindow> inWindow(Aggregate aggregate) {
        List<Scalar> ofRows = new ArrayList<>();
        List<Scalar> bounds = new ArrayList<>(join.onSteps());
        Stream.ofNullable(aggregate.filter())
                .flatMap(filter -> Scalars.conjuncts(filter).stream())
                .flatMap(test -> test instanceof Scalar.Call equal
                                && equal.name().equals("=")
                                && !join.inputs().isOfRows(equal)
                        ? Stream.of(">=", "<=").map(bound -> new Scalar.Call(bound, equal.arguments(), equal.type()))
                        : Stream.of(test))
                .forEach(test -> (join.inputs().isOfRows(test) ? ofRows : bounds)
                        .add(join.grids().allCoarsened(test)));
        var ofStep = new Aggregate(
                aggregate.name(),
                aggregate.arguments(),
                aggregate.distinct(),
                ofRows.isEmpty() ? null : Scalars.and(ofRows),
                aggregate.order(),
                aggregate.side(),
                aggregate.type());
        return SlidingWindow.of(bounds, join.inputs())
                .filter(_ -> join.inputs().rows().columns().containsAll(Trees.variables(ofStep)))
                .map(own -> new InWindow(ofStep, own));
    }

    /** What a step has added to a count by a day. */
    private Scalar movesOf(InWindow count) {
        long micros = count.window.lengthMicros();
        Variable entering = partials.add(Summaries.atEdge(count.ofStep, new Summary.Edge(micros, false)));
        Variable leaving = partials.add(Summaries.atEdge(count.ofStep, new Summary.Edge(micros, true)));
        return Numbers.onlyIf(
                holds(count.window, true),
                Numbers.choice(holds(count.window, false), entering, Scalars.call("+", entering, leaving)));
    }

    /** Whether an early group lies below a window's upper bounds, or else above its lower ones. */
    private Scalar holds(SlidingWindow own, boolean areUpper) {
        return Substitution.of(Map.of(window.step(), keys.add(window.step())))
                .apply(Scalars.and(own.conditions(areUpper)));
    }

    /** Without those that lie before all the windows or after them. A calendar that is made of the sample's own days spares none. */
    private Relation rowsNearCalendar() {
        Matching inputs = join.inputs();
        Relation rows =
                Conditions.filter(join.rows(), List.of(Scalars.call("not", Scalars.call("is null", window.step()))));
        if (join.readsSampleTwice()) {
            return rows;
        }
        var ends = new Aggregates(variables);
        List<Scalar> conditions = join.onTimes().stream()
                .flatMap(condition -> SlidingWindow.Bound.of(condition, inputs).stream())
                .<Scalar>map(bound -> bound.condition()
                        .map(operand -> inputs.isOfRows(operand)
                                ? operand
                                : ends.add(Aggregates.call(
                                        bound.isUpper() ? "max" : "min", null, operand.type(), operand))))
                .toList();
        return new Join(
                JoinKind.INNER,
                rows,
                new Aggregation(inputs.other(), List.of(), List.of(), ends.bindings()),
                Scalars.and(conditions));
    }
}
