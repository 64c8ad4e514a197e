package io.minitable.planner;

import io.minitable.estimate.Probe;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Nulls;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Aggregates a sample's rows before a join that must run on the gateway, such as a calendar's outer join or a correlated subquery. They
 * are grouped by all that the conditions and the keys compute from them, so the rows of a group have the same matches.
 *
 * <pre>
 * Aggregation[day; sum(x)](days LEFT JOIN[day = date(ts)] sample)
 *   →  Aggregation[day; sum(s)](days LEFT JOIN[day = d] Aggregation[d = date(ts); s = sum(x)](sample))
 * </pre>
 */
final class AggregateBeforeJoin {
    private final Variables variables;
    private final Relation rows;
    private final TimeGrids grids;
    private final Aggregates keys;
    private final Aggregates partials;

    /** It is NULL in a row that an outer join has padded. */
    private final Variable rowCount;

    private AggregateBeforeJoin(Variables variables, Relation rows, TimeGrids grids) {
        this.variables = variables;
        this.rows = rows;
        this.grids = grids;
        this.keys = new Aggregates(variables);
        this.partials = new Aggregates(variables);
        this.rowCount = partials.add(Aggregates.countRows(null));
    }

    /** The rewritten aggregation, and within it the early groups of the sample. */
    record Grouped(Relation relation, Aggregation early) {}

    static Optional<Grouped> apply(Aggregation whole, Predicate<Scan> isSampled, TimeGrids grids, Variables variables) {
        Aggregation groups = withoutProjections(whole);
        return sampleIn(groups.input(), isSampled)
                .filter(rows -> !rows.equals(groups.input())
                        && Collections.frequency(Trees.operators(groups), rows) == 1
                        && groups.scalars().stream().allMatch(Trees::isMovable))
                .flatMap(rows -> new AggregateBeforeJoin(variables, rows, grids).rewrite(groups));
    }

    /** It also parts a filter's own conditions from the correlated ones. */
    static Aggregation withoutProjections(Aggregation groups) {
        if (groups.input() instanceof Project(Relation input, List<Binding> bindings)
                && Stream.of(groups, groups.input())
                        .allMatch(each -> each.scalars().stream().allMatch(Trees::isMovable))) {
            Map<Variable, Scalar> definitions = Trees.definitions(bindings);
            return withoutProjections(groups.map(
                    _ -> input,
                    scalar -> SplitAggregates.isGrouping(scalar) ? scalar : Trees.substitute(scalar, definitions)));
        } else if (groups.input() instanceof Filter(Relation input, Scalar condition)) {
            Decorrelated parted = new Decorrelated(input, List.of()).filtered(Scalars.conjuncts(condition));
            return groups.map(_ -> Conditions.filter(parted.rows(), parted.conditions()), scalar -> scalar);
        }
        return groups;
    }

    /** The rows of the one sample under some joins and filters. */
    private static Optional<Relation> sampleIn(Relation relation, Predicate<Scan> isSampled) {
        if (listedSamples(relation, isSampled) != 1) {
            return Optional.empty();
        } else if (Pipeline.withSteps(relation).isPresent()) {
            return Optional.of(relation);
        } else if (!(relation instanceof Filter || relation instanceof Join)
                || !relation.scalars().stream().allMatch(Trees::isMovable)
                || Trees.hasScalar(relation, Probe::isMarker)) {
            return Optional.empty();
        }
        return relation.inputs().stream()
                .flatMap(input -> sampleIn(input, isSampled).stream())
                .findFirst()
                .filter(rows -> relation.inputs().stream()
                        .allMatch(input -> Collections.disjoint(Trees.outerVariables(input), rows.columns())));
    }

    /** How many samples it may have a row for each row of. */
    static long listedSamples(Relation relation, Predicate<Scan> isSampled) {
        return switch (relation) {
            case Scan scan -> isSampled.test(scan) ? 1 : 0;
            case Aggregation _, Relation.Limit _ -> 0;
            default ->
                relation.inputs().stream()
                        .mapToLong(input -> listedSamples(input, isSampled))
                        .sum();
        };
    }

    /** Distinct counts and percentiles of one value are first made into a count for each value. */
    private Optional<Grouped> rewrite(Aggregation groups) {
        List<Optional<Scalar>> counted = groups.aggregates().stream()
                .map(each -> (Aggregate) each.value())
                .filter(aggregate -> !SplitAggregates.isPlain(aggregate))
                .map(CountValues::countedValue)
                .distinct()
                .toList();
        if (counted.isEmpty()) {
            return rewritePlain(groups);
        } else if (counted.size() > 1
                || counted.getFirst().isEmpty()
                || !groups.groupingSets().isEmpty()) {
            return Optional.empty();
        }
        Relation byValue = CountValues.apply(groups, counted.getFirst().get(), variables);
        Relation counts = Trees.operators(byValue).stream()
                .filter(operator -> operator.inputs().contains(groups.input()))
                .findFirst()
                .orElseThrow();
        return rewritePlain((Aggregation) counts)
                .map(inner -> new Grouped(
                        Trees.rewrite(byValue, operator -> operator.equals(counts) ? inner.relation : operator),
                        inner.early));
    }

    private Optional<Grouped> rewritePlain(Aggregation groups) {
        var split = new SplitAggregates(variables, groups.keys());
        List<Binding> results = Binding.mapAll(groups.aggregates(), aggregate -> split.merged((Aggregate) aggregate));
        List<Binding> parts = new ArrayList<>(Binding.mapAll(groups.keys(), this::overGroups));
        for (Binding partial : split.partials()) {
            Optional<Scalar> value = partOf((Aggregate) partial.value());
            if (value.isEmpty()) {
                return Optional.empty();
            }
            parts.add(new Binding(partial.variable(), value.get()));
        }
        Relation joins = withConditionsOverGroups(groups.input());
        var early = new Aggregation(rows, keys.bindings(), List.of(), partials.bindings());
        Pipeline pipeline = Pipeline.withSteps(rows).orElseThrow();
        if (early.keys().isEmpty()
                || parts.isEmpty()
                || !pipeline.canInline(early.scalars())
                || early.keys().stream()
                        .anyMatch(key -> pipeline.isUnique(key.value())
                                || !GroupKeys.canIdentify(key.value().type()))) {
            return Optional.empty();
        }
        Relation joined = Trees.rewrite(joins, operator -> operator.equals(rows) ? early : operator);
        return Optional.of(new Grouped(split.over(new Project(joined, parts), groups.groupingSets(), results), early));
    }

    private Relation withConditionsOverGroups(Relation relation) {
        return relation.equals(rows) || !Trees.contains(relation, rows::equals)
                ? relation
                : relation.map(this::withConditionsOverGroups, this::overGroups);
    }

    private boolean isOfRows(Scalar scalar) {
        return rows.columns().containsAll(Trees.variables(scalar));
    }

    /** The expression, with a key in place of each largest part that is computed from the rows alone. */
    private Scalar overGroups(Scalar scalar) {
        if (Trees.variables(scalar).isEmpty()) {
            return scalar;
        }
        if (!isOfRows(scalar)) {
            return grids.coarsened(scalar).map(this::overGroups);
        }
        return Nulls.isNullWith(scalar, Variable.class::isInstance)
                ? keys.add(scalar)
                : unlessPadded(keys.add(scalar), scalar);
    }

    /** A group's column, or where an outer join has found no group, what the expression is for a row of NULLs. */
    private Scalar unlessPadded(Variable column, Scalar ofRow) {
        Scalar padded = Trees.replace(ofRow, part -> part instanceof Variable ? new Constant(null, part.type()) : part);
        return Numbers.choice(Scalars.call("is null", rowCount), padded, column);
    }

    /** What one row of the join adds to a count, a sum or an extreme. */
    private Optional<Scalar> partOf(Aggregate partial) {
        Scalar filter = partial.filter();
        Scalar[] arguments = partial.arguments().toArray(Scalar[]::new);
        if (filter != null && !isOfRows(filter)) {
            return partOf(Aggregates.call(partial.name(), null, partial.type(), arguments))
                    .map(part -> Numbers.onlyIf(overGroups(filter), part));
        } else if (isOfRows(partial)) {
            return Optional.of(unlessPadded(partials.add(partial), EqualRows.aggregate(partial, Numbers.whole(1))));
        }
        Scalar weight = Scalars.call("coalesce", rowCount, Numbers.whole(1));
        return partial.name().equals("sum")
                ? Optional.empty()
                : Optional.of(EqualRows.aggregate(partial.map(this::overGroups), weight));
    }
}
