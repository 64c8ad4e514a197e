package io.minitable.estimate;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sum of groups' counts or sums, where only the groups' keys decide which are added up together. It is the same total over their rows,
 * and so has that one's bounds, which allow for the groups that the sample lacks.
 *
 * @param total the count or sum of the rows
 * @param rows those of the groups that count
 * @param keys what the groups that are added up together have in common, in terms of the rows
 */
record SumOfGroups(Aggregation groups, Aggregate total, Relation rows, List<Scalar> keys) {
    /** Empty if the aggregate of the input, by these keys, is no such sum. */
    static Optional<SumOfGroups> of(Aggregate sum, List<Scalar> keys, Relation input) {
        return sum.name().equals("sum") && !sum.distinct() && sum.side() == Side.ESTIMATE
                ? below(input, sum, keys, List.of())
                : Optional.empty();
    }

    private static Optional<SumOfGroups> below(
            Relation input, Aggregate sum, List<Scalar> keys, List<Scalar> conditions) {
        return switch (input) {
            case Project project -> {
                Map<Variable, Scalar> definitions = Trees.definitions(project.bindings());
                var inlined = (Aggregate) Trees.substitute(sum, definitions);
                yield Stream.of(sum.children(), keys, conditions)
                                .flatMap(List::stream)
                                .allMatch(part -> Trees.size(part) <= BoundArithmetic.MAX_PARTS)
                        ? below(project.input(), inlined, inlined(keys, definitions), inlined(conditions, definitions))
                        : Optional.empty();
            }
            case Filter filter
            when CommonUse.at(filter).isEmpty() ->
                below(filter.input(), sum, keys, Trees.append(conditions, filter.condition()));
            case Windowing _, Relation.Sort _ -> below(input.inputs().getFirst(), sum, keys, conditions);
            case Aggregation groups when groups.groupingSets().isEmpty() -> over(groups, sum, keys, conditions);
            default -> Optional.empty();
        };
    }

    private static Optional<SumOfGroups> over(
            Aggregation groups, Aggregate sum, List<Scalar> keys, List<Scalar> conditions) {
        Map<Variable, Scalar> ownKeys = Trees.definitions(groups.keys());
        List<Scalar> picks = sum.filter() == null ? List.of() : List.of(sum.filter());
        if (!(Trees.definitions(groups.aggregates()).get(uncast(sum.arguments().getFirst())) instanceof Aggregate total)
                || !Set.of("count", "sum").contains(total.name())
                || total.side() != Side.ESTIMATE
                || !Stream.of(picks, keys, conditions)
                        .flatMap(List::stream)
                        .allMatch(part ->
                                Trees.isMovable(part) && ownKeys.keySet().containsAll(Trees.variables(part)))) {
            return Optional.empty();
        }
        List<Scalar> filters = Stream.concat(
                        Optional.ofNullable(total.filter()).stream(), inlined(picks, ownKeys).stream())
                .toList();
        return Optional.of(new SumOfGroups(
                groups,
                picks.isEmpty()
                        ? total
                        : new Aggregate(
                                total.name(),
                                total.arguments(),
                                total.distinct(),
                                Scalars.and(filters),
                                total.order(),
                                total.side(),
                                total.type()),
                Conditions.filter(groups.input(), inlined(conditions, ownKeys)),
                inlined(keys, ownKeys)));
    }

    private static List<Scalar> inlined(List<Scalar> values, Map<Variable, Scalar> definitions) {
        return values.stream()
                .map(value -> Trees.substitute(value, definitions))
                .toList();
    }

    /** Without the casts that lose nothing. */
    private static Scalar uncast(Scalar value) {
        return value instanceof Cast cast && !BoundArithmetic.rounds(cast) ? uncast(cast.value()) : value;
    }

    /** Whether the frame has the same groups whichever others the sample lacks. One of so many neighbours has not. */
    static boolean isByKeys(@Nullable Frame<Scalar> frame) {
        return frame == null
                || frame.unit() == Frame.Unit.RANGE
                || Set.of(
                                Frame.Position.UNBOUNDED_PRECEDING,
                                Frame.Position.CURRENT_ROW,
                                Frame.Position.UNBOUNDED_FOLLOWING)
                        .containsAll(
                                List.of(frame.start().position(), frame.end().position()));
    }

    /** The sum of the squares of what the rows add to the total. */
    Aggregate squares() {
        return total.name().equals("count")
                ? total
                : Aggregates.call(
                        "sum",
                        total.filter(),
                        SqlType.DOUBLE,
                        PlanFunction.POWER.call(
                                SqlType.DOUBLE,
                                Numbers.asDouble(total.arguments().getFirst()),
                                Numbers.real(2)));
    }
}
