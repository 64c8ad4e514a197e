package io.minitable.planner;

import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.tree.Relation.Aggregation;
import java.util.ArrayList;
import io.minitable.sql.tree.Binding;
import java.util.stream.Collectors;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.syntax.FromItem.JoinKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Nulls;
import io.minitable.sql.rewrite.Numbers;
import java.util.Optional;
import io.minitable.types.value.PgType;
import java.util.function.Predicate;
import io.minitable.estimate.Probe;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.function.Scalars;
import java.util.Set;
import java.util.stream.Stream;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Relation.Scan;

/**
 * Lets shards count distinct values in windows of time that overlap, such as each day's users of the last week. Counts of days cannot be
 * added up, so a row must be counted in each of its windows. The range join becomes one on equal keys: the windows are first joined to the
 * {@linkplain TimeGrids steps} that the rows have, which are few.
 *
 * <pre>
 * days JOIN[ts &gt;= d - 6 AND ts &lt; d + 1] rows
 *   →  rows JOIN[step(ts) = s] (days JOIN[s &gt;= d - 6 AND s &lt; d + 1] Aggregation[s = step(ts)](rows))
 * </pre>
 */
record JoinBySteps(Predicate<Scan> isSampled, TimeGrids grids, Variables variables) {
    /** An aggregation with distinct counts over such a join. */
    Optional<Relation> apply(Aggregation written) {
        Aggregation groups = AggregateBeforeJoin.withoutProjections(written);
        Relation input = groups.input();
        List<Scalar> later = new ArrayList<>();
        for (; input instanceof Filter filter; input = filter.input()) {
            later.addAll(0, Scalars.conjuncts(filter.condition()));
        }
        if (!hasDistinctCount(groups) || !(input instanceof Join join) || !later.stream().allMatch(Trees::isMovable)) {
            return Optional.empty();
        }
        boolean rowsAreRight = AggregateBeforeJoin.listedSamples(join.left(), isSampled) == 0;
        Relation rows = rowsAreRight ? join.right() : join.left();
        Relation windows = rowsAreRight ? join.left() : join.right();
        List<Scalar> conditions = new ArrayList<>(Scalars.conjuncts(join.condition()));
        if (join.kind() == JoinKind.INNER) {
            conditions.addAll(later);
            return joined(rows, windows, coarsened(conditions)).map(joined -> groups.map(_ -> joined, scalar -> scalar));
        }
        return join.kind() == (rowsAreRight ? JoinKind.LEFT : JoinKind.RIGHT) && later.isEmpty()
                ? joined(rows, windows, coarsened(conditions)).flatMap(joined -> withEmptyWindows(groups, rows, joined))
                : Optional.empty();
    }

    private static boolean hasDistinctCount(Aggregation groups) {
        return groups.aggregates().stream().anyMatch(JoinBySteps::isDistinctCount);
    }

    private static boolean isDistinctCount(Binding aggregate) {
        return Summaries.isDistinctCount((Aggregate) aggregate.value());
    }

    private List<Scalar> coarsened(List<Scalar> conditions) {
        return conditions.stream().map(condition -> Trees.replace(condition, grids::coarsened)).toList();
    }

    /** The inner join, if some condition is a range and all use only steps and labels of the rows. */
    private Optional<Relation> joined(Relation rows, Relation windows, List<Scalar> conditions) {
        Map<Scalar, Variable> steps = new LinkedHashMap<>();
        Predicate<Scalar> isOfRows = part -> !Trees.variables(part).isEmpty() && rows.columns().containsAll(Trees.variables(part));
        var bySteps = new Substitution(part -> Optional.of(part)
                .filter(isOfRows)
                .map(_ -> steps.computeIfAbsent(part, _ -> variables.create("step", part.type()))));
        Relation own = Conditions.filter(rows, conditions.stream().filter(isOfRows).toList());
        List<Scalar> shared = conditions.stream().filter(isOfRows.negate()).toList();
        List<Scalar> onSteps = shared.stream().map(bySteps::apply).toList();
        if (JoinKeys.of(shared, windows).rest().isEmpty()
                || steps.keySet().stream().noneMatch(JoinBySteps::isTime)
                || steps.keySet().stream().anyMatch(step -> EarlyGroups.isMeasurement(step) || !GroupKeys.canIdentify(step.type()))
                || !conditions.stream().allMatch(condition -> Trees.isMovable(condition) && !Probe.isMarker(condition))
                || AggregateBeforeJoin.listedSamples(rows, isSampled) != 1
                || AggregateBeforeJoin.listedSamples(windows, isSampled) != 0
                || !RowChain.isRepeatable(rows)
                || !Stream.of(rows, windows).allMatch(input -> Trees.outerVariables(input).isEmpty())) {
            return Optional.empty();
        }
        var present = new Aggregation(own, OwnGroups.bindings(steps), List.of(), List.of());
        return Optional.of(new Join(
                JoinKind.INNER, own, new Join(JoinKind.INNER, windows, present, Scalars.and(onSteps)), OwnGroups.matches(steps)));
    }

    private static boolean isTime(Scalar step) {
        return Stream.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ).anyMatch(step.type()::is);
    }

    /** The outer join still gives the groups and their other aggregates. A window without rows has no values to count. */
    private Optional<Relation> withEmptyWindows(Aggregation groups, Relation rows, Relation joined) {
        Map<Boolean, List<Binding>> byKind = groups.aggregates().stream().collect(Collectors.partitioningBy(JoinBySteps::isDistinctCount));
        List<Binding> counts = byKind.getOrDefault(true, List.of());
        if (!groups.groupingSets().isEmpty()
                || groups.keys().isEmpty()
                || !groups.keys().stream().allMatch(key -> Trees.isMovable(key.value()) && GroupKeys.canIdentify(key.value().type()))
                || !RowChain.isRepeatable(groups.input())
                || !counts.stream().allMatch(count -> Nulls.isNullWith(((Aggregate) count.value()).arguments().getFirst(), rows.columns()::contains))) {
            return Optional.empty();
        }
        Map<Scalar, Variable> partners = new LinkedHashMap<>();
        List<Binding> keys = new ArrayList<>();
        for (Binding key : groups.keys()) {
            keys.add(variables.bind("key", key.value()));
            partners.put(key.variable(), keys.getLast().variable());
        }
        var counted = new Aggregates(variables);
        Map<Variable, Scalar> results = Trees.definitions(Binding.mapAll(counts, count -> Numbers.orZero(counted.add(count))));
        var others = new Aggregation(groups.input(), groups.keys(), List.of(), byKind.getOrDefault(false, List.of()));
        return Optional.of(new Project(
                new Join(JoinKind.LEFT, others, new Aggregation(joined, keys, List.of(), counted.bindings()), OwnGroups.matches(partners)),
                Binding.mapAll(Binding.passThrough(groups.columns()), column -> results.getOrDefault(column, column))));
    }

    /** An operator over some windows, whose subqueries count the distinct values in each. They then only look their window up. */
    Relation inSubqueries(Relation operator) {
        if (operator.inputs().size() != 1 || !Trees.hasScalar(operator, RowChain::aggregatesForEachRow)) {
            return operator;
        }
        Relation windows = operator.inputs().getFirst();
        return !RowChain.isRepeatable(windows)
                ? operator
                : Trees.mapSubqueries(
                        operator,
                        subquery -> Trees.rewrite(
                                subquery,
                                inner -> inner instanceof Aggregation total ? lookedUp(total, windows).orElse(inner) : inner));
    }

    private Optional<Relation> lookedUp(Aggregation written, Relation windows) {
        Aggregation total = AggregateBeforeJoin.withoutProjections(written);
        Set<Variable> outer = Trees.outerVariables(total);
        if (!hasDistinctCount(total)
                || !total.keys().isEmpty()
                || !total.groupingSets().isEmpty()
                || !(total.input() instanceof Filter(Relation rows, Scalar condition))
                || outer.isEmpty()
                || !windows.columns().containsAll(outer)
                || !outer.stream().allMatch(column -> GroupKeys.canIdentify(column.type()) && !Numbers.isNumber(column.type()))
                || !total.aggregates().stream().allMatch(each -> isCount(each) || (SplitAggregates.isPlain((Aggregate) each.value()) && Numbers.isNumber(each.value().type())))) {
            return Optional.empty();
        }
        Map<Scalar, Variable> copies = new LinkedHashMap<>();
        outer.forEach(column -> copies.put(column, variables.create(column.name(), column.type())));
        Substitution inside = Substitution.of(copies);
        var ofWindow = new Aggregates(variables);
        var found = new Aggregates(variables);
        List<Binding> results = new ArrayList<>();
        for (Binding each : total.aggregates()) {
            Variable value = found.add(Merge.MAX.of(ofWindow.add(inside.apply(each.value()))));
            results.add(new Binding(each.variable(), isCount(each) ? Numbers.orZero(value) : value));
        }
        return joined(
                        rows,
                        new Aggregation(windows, OwnGroups.bindings(copies), List.of(), List.of()),
                        coarsened(Scalars.conjuncts(condition)).stream().map(inside::apply).toList())
                .map(joined -> new Aggregation(joined, Binding.passThrough(List.copyOf(copies.values())), List.of(), ofWindow.bindings()))
                .map(all -> found.over(new Filter(all, OwnGroups.matches(copies)), List.of(), List.of(), results));
    }

    private static boolean isCount(Binding aggregate) {
        return isDistinctCount(aggregate) || ((Aggregate) aggregate.value()).name().equals("count");
    }
}
