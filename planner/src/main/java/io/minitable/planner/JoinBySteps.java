package io.minitable.planner;

import io.minitable.estimate.Probe;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lets shards compute distinct counts and percentiles in windows of time that overlap, such as each day's users of the last week. Those of
 * days cannot be added up, so a row must be counted in each of its windows. The range join becomes one on equal keys: the windows are first
 * joined to the {@linkplain TimeGrids steps} that the rows have, which are few.
 *
 * <pre>
 * days JOIN[ts &gt;= d - 6 AND ts &lt; d + 1] rows
 *   →  rows JOIN[step(ts) = s] (days JOIN[s &gt;= d - 6 AND s &lt; d + 1] Aggregation[s = step(ts)](rows))
 * </pre>
 */
record JoinBySteps(Predicate<Scan> isSampled, TimeGrids grids, Variables variables) {
    /** Empty if the join has an equality to be looked up by, or uses more of the rows than steps and labels. */
    Optional<Relation> apply(Aggregation written) {
        Aggregation groups = AggregateBeforeJoin.withoutProjections(written);
        Relation input = groups.input();
        List<Scalar> conditions = new ArrayList<>();
        for (; input instanceof Filter filter; input = filter.input()) {
            conditions.addAll(0, Scalars.conjuncts(filter.condition()));
        }
        if (!(input instanceof Join join)
                || join.kind() != JoinKind.INNER
                || groups.aggregates().stream().allMatch(each -> SplitAggregates.isPlain((Aggregate) each.value()))) {
            return Optional.empty();
        }
        conditions.addAll(0, Scalars.conjuncts(join.condition()));
        conditions.replaceAll(grids::allCoarsened);
        return Matching.of(join.left(), join.right(), isSampled)
                .filter(_ -> conditions.stream().allMatch(test -> Trees.isMovable(test) && !Probe.isMarker(test)))
                .flatMap(inputs -> joined(inputs, conditions))
                .map(joined -> groups.map(_ -> joined, scalar -> scalar));
    }

    private Optional<Relation> joined(Matching inputs, List<Scalar> conditions) {
        Map<Scalar, Variable> steps = new LinkedHashMap<>();
        var bySteps = new Substitution(part -> Optional.of(part)
                .filter(inputs::isOfRows)
                .map(_ -> steps.computeIfAbsent(part, _ -> variables.create("step", part.type()))));
        Relation rows = Conditions.filter(
                inputs.rows(), conditions.stream().filter(inputs::isOfRows).toList());
        List<Scalar> shared =
                conditions.stream().filter(test -> !inputs.isOfRows(test)).toList();
        Scalar onSteps = Scalars.and(shared.stream().map(bySteps::apply).toList());
        if (!JoinKeys.of(shared, inputs.other()).keys().isEmpty()
                || steps.keySet().stream().noneMatch(JoinBySteps::isTime)
                || steps.keySet().stream()
                        .anyMatch(step -> EarlyGroups.isMeasurement(step) || !GroupKeys.canIdentify(step.type()))) {
            return Optional.empty();
        }
        var present = new Aggregation(rows, OwnGroups.bindings(steps), List.of(), List.of());
        return Optional.of(new Join(
                JoinKind.INNER,
                rows,
                new Join(JoinKind.INNER, inputs.other(), present, onSteps),
                OwnGroups.matches(steps)));
    }

    private static boolean isTime(Scalar step) {
        return Stream.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ).anyMatch(step.type()::is);
    }
}
