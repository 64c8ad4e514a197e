package io.minitable.planner;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Distinctions;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lets shards compute percentiles, and the distinct counts that {@link SlideWindows} cannot, in windows of time that overlap. Those of
 * days cannot be added up, so a row must be counted in each of its windows. The range join becomes one on equal keys: the windows are first
 * joined to the {@linkplain TimeGrids steps} that the rows have, which are few.
 *
 * <pre>
 * days JOIN[ts &gt;= d - 6 AND ts &lt; d + 1] rows
 *   →  rows JOIN[step(ts) = s] (days JOIN[s &gt;= d - 6 AND s &lt; d + 1] Aggregation[s = step(ts)](rows))
 * </pre>
 */
record JoinBySteps(Variables variables) {
    /** Empty if the join has an equality to be looked up by, or uses more of the rows than steps and labels. */
    Optional<Relation> apply(RangeJoin join) {
        return joined(join.inputs(), join.rows(), join.onSteps())
                .map(joined -> join.groups().map(_ -> joined, scalar -> scalar));
    }

    private Optional<Relation> joined(Matching inputs, Relation rows, List<Scalar> shared) {
        Map<Scalar, Variable> steps = new LinkedHashMap<>();
        var bySteps = new Substitution(part -> Optional.of(part)
                .filter(inputs::isOfRows)
                .map(_ -> steps.computeIfAbsent(part, _ -> variables.create("step", part.type()))));

        Scalar onSteps = Scalars.and(shared.stream().map(bySteps::apply).toList());
        if (!JoinKeys.of(shared, inputs.other()).keys().isEmpty()
                || steps.keySet().stream().map(Scalar::type).noneMatch(Distinctions::isTime)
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
}
