package io.minitable.planner;

import com.google.common.collect.Maps;
import io.minitable.estimate.Probe;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes an ordered array from only the first rows of each group, if only its first elements are used. That is PostgreSQL's way to ask
 * for the latest value of something.
 *
 * <pre>
 * Project[a[1]](Aggregation[k; a = array_agg(x ORDER BY t), sum(y)](rows))
 *   →  Project[a[1]](Aggregation[k; a = array_agg(x ORDER BY t)](the first of rows by t, for each k) beside Aggregation[k; sum(y)](rows))
 * </pre>
 */
record FirstElements(Reads reads) {
    private static final int ALL = Integer.MAX_VALUE;

    Relation apply(Relation operator) {
        return operator instanceof Project && Trees.hasScalar(operator, scalar -> subscriptOf(scalar) != ALL)
                ? cut(operator, Maps.toMap(operator.columns(), _ -> ALL))
                : operator;
    }

    /** {@code used} has, for each column that is used at all, how many of its first elements are. */
    private Relation cut(Relation relation, Map<Variable, Integer> used) {
        Map<Variable, Integer> below = new HashMap<>();
        switch (relation) {
            case Aggregation groups -> {
                return cutArrays(groups, used);
            }
            case Project project ->
                project.bindings().forEach(each -> note(each.value(), used.getOrDefault(each.variable(), 1), below));
            case Filter filter
            when !Probe.isMarker(filter.condition()) -> {
                below.putAll(used);
                note(filter.condition(), ALL, below);
            }
            default -> {
                return relation;
            }
        }
        return relation.map(input -> cut(input, below), scalar -> scalar);
    }

    private static void note(Scalar scalar, int elements, Map<Variable, Integer> used) {
        if (scalar instanceof Variable variable) {
            used.merge(variable, elements, Math::max);
        } else if (scalar instanceof Scalar.Subquery) {
            Trees.variables(scalar).forEach(variable -> used.put(variable, ALL));
        } else {
            scalar.children().forEach(child -> note(child, subscriptOf(scalar), used));
        }
    }

    private static int subscriptOf(Scalar scalar) {
        return scalar instanceof Call call
                        && call.name().equals("[]")
                        && call.arguments().size() == 2
                        && call.arguments().getLast() instanceof Constant(Integer place, var _)
                ? Math.max(1, place)
                : ALL;
    }

    private Relation cutArrays(Aggregation groups, Map<Variable, Integer> used) {
        Map<List<SortKey>, List<Binding>> byOrder = new LinkedHashMap<>();
        List<Binding> others = new ArrayList<>();
        for (Binding each : groups.aggregates()) {
            var aggregate = (Aggregate) each.value();
            boolean isCut = aggregate.name().equals("array_agg")
                    && !aggregate.distinct()
                    && aggregate.filter() == null
                    && !aggregate.order().isEmpty()
                    && used.getOrDefault(each.variable(), 1) != ALL;
            (isCut ? byOrder.computeIfAbsent(aggregate.order(), _ -> new ArrayList<>()) : others).add(each);
        }
        if (byOrder.isEmpty()
                || !groups.groupingSets().isEmpty()
                || Pipeline.of(groups.input())
                        .filter(rows -> !reads.hasFewRows(rows)
                                && rows.isRepeatable(groups.keys())
                                && rows.canInline(groups.scalars()))
                        .isEmpty()) {
            return groups;
        }
        List<Scalar> keys = groups.keys().stream().map(Binding::value).toList();
        List<Relation> parts = new ArrayList<>();
        byOrder.forEach((order, arrays) -> {
            int count = arrays.stream()
                    .mapToInt(each -> used.getOrDefault(each.variable(), 1))
                    .max()
                    .orElseThrow();
            parts.add(new Aggregation(
                    FirstRowsOfEachKey.of(groups.input(), keys, order, count, reads.variables()),
                    groups.keys(),
                    List.of(),
                    arrays));
        });
        if (!others.isEmpty()) {
            parts.add(new Aggregation(groups.input(), groups.keys(), List.of(), others));
        }
        return new SeparateAggregates(reads).together(groups, parts);
    }
}
