package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Traces the estimates that one operator uses to where they are made, and extends its inputs by their bounds. */
final class Terms {
    private final BoundExpressions rewriter;
    private final List<Relation> inputs;
    private final EstimatedColumns estimated;
    private final Variables variables;

    /** What each column below stands for, and the operator that makes it. */
    private final Map<Variable, Scalar> values = new HashMap<>();

    private final Map<Variable, Relation> makers = new HashMap<>();
    private final Set<Variable> padded = new HashSet<>();
    private final Map<Variable, Term> terms = new HashMap<>();
    private final IdentityHashMap<Relation, AddedAggregates> aggregations = new IdentityHashMap<>();
    private final IdentityHashMap<Relation, SetOperation> unions = new IdentityHashMap<>();
    private final Map<List<Object>, Coarser> totals = new LinkedHashMap<>();
    private final List<Relation> singleRows = new ArrayList<>();
    private final Map<Subquery, Variable> joinedSubqueries = new HashMap<>();

    /** An aggregation by a window's partition, which is joined to the input on the condition. */
    private record Coarser(AddedAggregates groups, Scalar condition) {}

    Terms(BoundExpressions rewriter, List<Relation> inputs, EstimatedColumns estimated, Variables variables) {
        this.rewriter = rewriter;
        this.inputs = inputs;
        this.estimated = estimated;
        this.variables = variables;
        inputs.forEach(this::collect);
    }

    private void collect(Relation operator) {
        List<Binding> made = switch (operator) {
            case Project project -> project.bindings();
            case Aggregation groups -> groups.aggregates();
            case Windowing windowing -> windowing.windows();
            default -> List.of();
        };
        for (Binding binding : made) {
            if (!binding.value().equals(binding.variable())) {
                values.put(binding.variable(), binding.value());
                makers.put(binding.variable(), operator);
            }
        }
        if (operator instanceof Join join && join.kind() != JoinKind.INNER) {
            for (Relation side : join.kind() == JoinKind.LEFT ? List.of(join.right()) : join.inputs()) {
                if (side.columns().stream().anyMatch(this::isEstimate)) {
                    padded.addAll(side.columns());
                }
            }
        }
        if (operator instanceof SetOperation) {
            operator.columns().forEach(column -> makers.put(column, operator));
        } else if (passesColumns(operator)) {
            operator.inputs().forEach(this::collect);
        }
    }

    private boolean passesColumns(Relation operator) {
        return !(rewriter.shared().supplies(operator)
                || operator instanceof Aggregation
                || operator instanceof SetOperation
                || operator instanceof Recursion);
    }

    boolean isEstimate(Scalar scalar) {
        return estimated.isEstimate(scalar);
    }

    /** Whether it uses a column that an outer join leaves NULL where the sample lacks a group. The source may have that group. */
    boolean dependsOnMissingGroups(Scalar scalar) {
        return new Definitions(values).reaches(scalar, padded::contains);
    }

    /** The expression that a column or a subquery only gives a name to. */
    Optional<Scalar> definitionOf(Scalar scalar) {
        if (scalar instanceof Subquery subquery
                && subquery.kind() == SubqueryKind.SCALAR
                && inputs.size() == 1
                && isSingleRow(subquery.relation())
                && Trees.outerVariables(subquery.relation()).isEmpty()) {
            return Optional.of(joinedSubqueries.computeIfAbsent(subquery, _ -> {
                singleRows.add(subquery.relation());
                collect(subquery.relation());
                return subquery.relation().columns().getFirst();
            }));
        }
        return makers.get(scalar) instanceof Project ? Optional.ofNullable(values.get(scalar)) : Optional.empty();
    }

    static boolean isSingleRow(Relation relation) {
        return relation instanceof Project project
                ? isSingleRow(project.input())
                : relation instanceof Aggregation all
                        && all.keys().isEmpty()
                        && all.groupingSets().isEmpty();
    }

    /** An estimate that is no expression of others. */
    Term termOf(Scalar estimate) {
        if (estimate instanceof Subquery subquery && estimated.usesEstimates(subquery.relation())) {
            return Term.open(estimate);
        }
        if (estimate instanceof Subquery subquery && subquery.kind() == SubqueryKind.SCALAR) {
            return new Term(subquery, boundOf(subquery, Side.LOW), boundOf(subquery, Side.HIGH), null);
        }
        if (!(estimate instanceof Variable column)) {
            return Term.open(estimate);
        }
        Optional<Term> shared = rewriter.shared().termOf(column);
        if (shared.isPresent()) {
            return shared.get();
        }
        return terms.computeIfAbsent(column, _ -> switch (makers.get(column)) {
            case Relation maker when estimated.usesEstimates(maker) -> Term.open(column);
            case Aggregation groups
            when values.get(column) instanceof Aggregate aggregate ->
                added(groups).term(aggregate);
            case Windowing windowing
            when values.get(column) instanceof Window window ->
                total(window, windowing.input()).orElse(Term.open(column));
            case SetOperation union when union.all() && union.operator() == SetOperator.UNION -> ofUnion(union, column);
            case null, default -> Term.open(column);
        });
    }

    private AddedAggregates added(Aggregation groups) {
        return aggregations.computeIfAbsent(groups, _ -> new AddedAggregates(groups, null, variables));
    }

    private Scalar boundOf(Subquery subquery, Side side) {
        Relation rows = subquery.relation();
        return subquery.withRelation(rewriter.rewrite(new Project(
                rows,
                List.of(variables.bind(
                        "bound", BoundExpressions.call(side, rows.columns().getFirst()))))));
    }

    private Term ofUnion(SetOperation original, Variable column) {
        SetOperation union = unions.getOrDefault(original, original);
        int position = union.columns().indexOf(column);
        List<Variable> columns = new ArrayList<>(union.columns());
        Variable low = variables.create("low", column.type());
        Variable high = variables.create("high", column.type());
        columns.addAll(List.of(low, high));
        unions.put(
                original,
                new SetOperation(
                        union.operator(),
                        true,
                        withBounds(union.left(), position),
                        withBounds(union.right(), position),
                        columns));
        return new Term(column, low, high, null);
    }

    private Relation withBounds(Relation rows, int position) {
        List<Binding> columns = new ArrayList<>(Binding.passThrough(rows.columns()));
        for (Side side : List.of(Side.LOW, Side.HIGH)) {
            columns.add(variables.bind(
                    "bound", BoundExpressions.call(side, rows.columns().get(position))));
        }
        return rewriter.rewrite(new Project(rows, columns));
    }

    /** A window that adds up all the groups of a partition is the same total, over the rows of that partition. */
    private Optional<Term> total(Window window, Relation input) {
        Aggregate sum = window.function();
        if (inputs.size() != 1
                || !sum.name().equals("sum")
                || sum.filter() != null
                || sum.distinct()
                || !window.order().isEmpty()
                || window.frame() != null
                || !(unfiltered(input) instanceof Aggregation groups
                        && groups.groupingSets().isEmpty())
                || !(resolved(sum.arguments().getFirst()) instanceof Variable part
                        && groups.equals(makers.get(part))
                        && values.get(part) instanceof Aggregate total
                        && !total.name().equals("avg")
                        && added(groups).isLinear(total))) {
            return Optional.empty();
        }
        Map<Variable, Scalar> keys = Trees.definitions(groups.keys());
        List<Scalar> partition = window.partition().stream()
                .map(this::resolved)
                .filter(key -> !(key instanceof Scalar.Constant))
                .toList();
        if (!keys.keySet().containsAll(Trees.variables(partition))
                || !partition.stream().allMatch(Trees::isMovable)) {
            return Optional.empty();
        }
        Coarser coarser = totals.computeIfAbsent(List.of(groups, partition), _ -> {
            List<Binding> twins = new ArrayList<>();
            List<Scalar> conditions = new ArrayList<>();
            for (Scalar key : partition) {
                twins.add(variables.bind("key", Trees.substitute(key, keys)));
                conditions.add(FollowTails.same(key, twins.getLast().variable()));
            }
            var byPartition = new Aggregation(groups.input(), twins, List.of(), List.of());
            return new Coarser(new AddedAggregates(byPartition, added(groups), variables), Scalars.and(conditions));
        });
        return Optional.of(coarser.groups.term(total).withBoundsOf(window.type()));
    }

    private static Relation unfiltered(Relation rows) {
        return rows instanceof Project || rows instanceof Windowing
                ? unfiltered(rows.inputs().getFirst())
                : rows;
    }

    /** Without the names that projections gave it, and without casts that lose nothing. */
    private Scalar resolved(Scalar scalar) {
        if (makers.get(scalar) instanceof Project && values.get(scalar) instanceof Variable renamed) {
            return resolved(renamed);
        }
        return scalar instanceof Cast cast && isEstimate(cast) && !BoundArithmetic.rounds(cast)
                ? resolved(cast.value())
                : scalar;
    }

    /** An input of the operator, with all the columns that the terms have. */
    Relation extended(Relation input) {
        Relation result = withAllColumns(input);
        for (Relation row : singleRows) {
            result = new Join(JoinKind.INNER, result, withAllColumns(row), Scalar.Constant.TRUE);
        }
        for (Coarser coarser : totals.values()) {
            Relation groups = coarser.groups.over(coarser.groups.aggregation().input());
            result = new Join(JoinKind.INNER, result, groups, coarser.condition);
        }
        return result;
    }

    /** The planner drops again those that are not used. */
    private Relation withAllColumns(Relation operator) {
        if (!passesColumns(operator)) {
            AddedAggregates added = aggregations.get(operator);
            Relation other = unions.containsKey(operator) ? unions.get(operator) : operator;
            return added == null ? other : added.over(operator.inputs().getFirst());
        }
        Relation extended = operator.map(this::withAllColumns, scalar -> scalar);
        if (!(extended instanceof Project project)) {
            return extended;
        }
        Set<Variable> own = new HashSet<>(project.columns());
        List<Binding> columns = new ArrayList<>(project.bindings());
        columns.addAll(Binding.passThrough(project.input().columns().stream()
                .filter(column -> !own.contains(column))
                .toList()));
        return new Project(project.input(), columns);
    }
}
