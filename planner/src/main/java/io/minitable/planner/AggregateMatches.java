package io.minitable.planner;

import io.minitable.estimate.SampleAggregates;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Nulls;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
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
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes what each row of a small table, such as a calendar, asks of its matches in a sample, by an inner join that shards can make.
 * Without this a distinct count or a percentile would send a group for each value. The small table's rows then look their results up, and
 * one that finds none has those of no rows.
 *
 * <pre>
 * Aggregation[d; count(*), count(DISTINCT x)](days LEFT JOIN rows)
 *   →  Aggregation[d; count(*)](days LEFT JOIN rows) LEFT JOIN[d] Aggregation[d; count(DISTINCT x)](days JOIN rows)
 * (SELECT count(DISTINCT x) FROM rows WHERE day = d)
 *   →  (SELECT n FROM Aggregation[e; n = count(DISTINCT x)](distinct d as e JOIN[day = e] rows) WHERE e = d)
 * </pre>
 */
record AggregateMatches(Predicate<Scan> isSampled, TimeGrids grids, Variables variables) {
    private static final Set<String> COUNTS = Set.of("count", "regr_count", SampleAggregates.VALUES_SEEN);

    /** An aggregation over an outer join that keeps the small table's rows. */
    Optional<Relation> ofOuterJoin(Aggregation written) {
        Aggregation groups = AggregateBeforeJoin.withoutProjections(written);
        if (!(groups.input() instanceof Join join)
                || !groups.groupingSets().isEmpty()
                || !groups.scalars().stream().allMatch(Trees::isMovable)
                || !Trees.isMovable(join.condition())
                || !Trees.outerVariables(groups).isEmpty()
                || !groups.keys().stream()
                        .allMatch(key -> GroupKeys.canIdentify(key.value().type()))) {
            return Optional.empty();
        }
        return Matching.of(join.left(), join.right(), isSampled)
                .filter(inputs -> join.kind() == (inputs.rows().equals(join.right()) ? JoinKind.LEFT : JoinKind.RIGHT))
                .flatMap(inputs -> split(groups, inputs, join.condition()));
    }

    private Optional<Relation> split(Aggregation groups, Matching inputs, Scalar condition) {
        Map<Boolean, List<Binding>> byJoin = groups.aggregates().stream()
                .collect(Collectors.partitioningBy(each -> each.value() instanceof Aggregate aggregate
                        && inputs.needsJoinedRows(aggregate)
                        && ignoresPadding(aggregate, inputs.rows())));
        List<Binding> ofMatches = byJoin.getOrDefault(true, List.of());
        if (ofMatches.isEmpty() || groups.keys().isEmpty()) {
            return Optional.empty();
        }
        Map<Scalar, Variable> partners = new LinkedHashMap<>();
        List<Binding> keys = new ArrayList<>();
        for (Binding key : groups.keys()) {
            keys.add(variables.bind("key", key.value()));
            partners.put(key.variable(), keys.getLast().variable());
        }
        var inner = new Aggregates(variables);
        Map<Variable, Scalar> results =
                Trees.definitions(Binding.mapAll(ofMatches, aggregate -> orOfNoRows(inner.add(aggregate), aggregate)));
        var all = new Aggregation(groups.input(), groups.keys(), List.of(), byJoin.getOrDefault(false, List.of()));
        var matched = new Aggregation(
                new Join(JoinKind.INNER, inputs.rows(), inputs.other(), condition), keys, List.of(), inner.bindings());
        return Optional.of(new Project(
                new Join(JoinKind.LEFT, all, matched, OwnGroups.matches(partners)),
                Binding.mapAll(Binding.passThrough(groups.columns()), column -> results.getOrDefault(column, column))));
    }

    /** All the aggregates in question pass over a row in which an operand is NULL. Only a percentile has its operand in its order. */
    private static boolean ignoresPadding(Aggregate aggregate, Relation rows) {
        List<Scalar> operands = Summaries.isQuantile(aggregate)
                ? List.of(aggregate.order().getFirst().value())
                : aggregate.arguments();
        return operands.stream().anyMatch(operand -> Nulls.isNullWith(operand, rows.columns()::contains));
    }

    private static Scalar orOfNoRows(Variable result, Scalar aggregate) {
        return COUNTS.contains(((Aggregate) aggregate).name()) ? Numbers.orZero(result) : result;
    }

    /** An operator over the small table, or a lateral join to it, whose subqueries aggregate a sample. */
    Relation inSubqueries(Relation operator) {
        List<Relation> inputs = operator.inputs();
        UnaryOperator<Relation> lookingUp = subquery -> Trees.rewrite(
                subquery,
                inner -> inner instanceof Aggregation total
                        ? lookedUp(total, inputs.getFirst()).orElse(inner)
                        : inner);
        if (operator instanceof Join join && !Trees.outerVariables(join.right()).isEmpty()) {
            return new Join(join.kind(), join.left(), lookingUp.apply(join.right()), join.condition());
        }
        return inputs.size() == 1 && Trees.hasScalar(operator, RowChain::readsOtherRows)
                ? Trees.mapSubqueries(operator, lookingUp)
                : operator;
    }

    private Optional<Relation> lookedUp(Aggregation written, Relation outerRows) {
        Aggregation total = AggregateBeforeJoin.withoutProjections(written);
        Set<Variable> outer = Trees.outerVariables(total);
        List<Aggregate> aggregates = total.aggregates().stream()
                .map(each -> (Aggregate) each.value())
                .toList();
        if (!total.keys().isEmpty()
                || !total.groupingSets().isEmpty()
                || !(total.input() instanceof Filter(Relation rows, Scalar condition))
                || !Stream.concat(aggregates.stream(), Stream.of(condition)).allMatch(Trees::isMovable)
                || outer.isEmpty()
                || !outerRows.columns().containsAll(outer)
                || !outer.stream()
                        .allMatch(column -> GroupKeys.canIdentify(column.type())
                                && !column.type().is(PgType.FLOAT8)
                                && !column.type().is(PgType.FLOAT4))
                || Matching.of(rows, outerRows, isSampled)
                        .filter(inputs -> inputs.rows().equals(rows)
                                && aggregates.stream().anyMatch(inputs::needsJoinedRows)
                                && aggregates.stream()
                                        .allMatch(
                                                each -> SplitAggregates.isPlain(each) || inputs.needsJoinedRows(each)))
                        .isEmpty()) {
            return Optional.empty();
        }
        Map<Scalar, Variable> copies = new LinkedHashMap<>();
        outer.forEach(column -> copies.put(column, variables.create(column.name(), column.type())));
        Substitution inside = Substitution.of(copies);
        var inner = new Aggregates(variables);
        var found = new Aggregates(variables);
        List<Binding> results = Binding.mapAll(
                total.aggregates(),
                aggregate -> orOfNoRows(
                        found.add(Aggregates.call(
                                "any_value", null, aggregate.type(), inner.add(inside.apply(aggregate)))),
                        aggregate));
        var asking = new Aggregation(outerRows, OwnGroups.bindings(copies), List.of(), List.of());
        var matched = new Aggregation(
                new Join(JoinKind.INNER, rows, asking, inside.apply(grids.allCoarsened(condition))),
                Binding.passThrough(List.copyOf(copies.values())),
                List.of(),
                inner.bindings());
        return Optional.of(found.over(new Filter(matched, OwnGroups.matches(copies)), List.of(), List.of(), results));
    }
}
