package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
    private final IdentityHashMap<Relation, Aggregates> windows = new IdentityHashMap<>();
    private final Map<List<Object>, Coarser> totals = new LinkedHashMap<>();
    private final List<Relation> singleRows = new ArrayList<>();
    private final Map<Subquery, Variable> joinedSubqueries = new HashMap<>();

    /** An aggregation of the rows of several groups, which is joined to the input on the condition. */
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
        // A window's term is made of others, which join the map meanwhile.
        Term term = terms.containsKey(column) ? terms.get(column) : made(column);
        terms.put(column, term);
        return term;
    }

    private Term made(Variable column) {
        return switch (makers.get(column)) {
            case Relation maker when estimated.usesEstimates(maker) -> Term.open(column);
            case Aggregation groups
            when values.get(column) instanceof Aggregate aggregate -> {
                // Even open bounds of its own spare the aggregation the checks of bare totals.
                Term own = added(groups).term(aggregate);
                yield total(aggregate, groups, column).orElse(own);
            }
            case Windowing windowing
            when values.get(column) instanceof Window window ->
                total(window, windowing, column)
                        .or(() -> ofNeighbours(window, windowing, column))
                        .orElse(Term.open(column));
            case SetOperation union when union.all() && union.operator() == SetOperator.UNION -> ofUnion(union, column);
            case null, default -> Term.open(column);
        };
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

    /** A sum over sites has bounds of its own, since each site is one draw. */
    private Optional<Term> total(Aggregate sum, Aggregation outer, Variable column) {
        if (!outer.groupingSets().isEmpty()
                || padded.contains(column)
                || Trees.scans(outer).stream().anyMatch(Relation.Scan::hasSitesOfAnySize)) {
            return Optional.empty();
        }
        return sumOfGroups(sum, outer.keys().stream().map(Binding::value).toList(), outer.input())
                .map(parts -> coarser(parts, Binding.variables(outer.keys()), null)
                        .term(parts.total())
                        .withBoundsOf(sum.type()));
    }

    /** A window over only some groups of its partition, such as a running total, is a {@link io.minitable.estimate.statistics.Subtotal} of them all. */
    private Optional<Term> total(Window window, Windowing windowing, Variable column) {
        List<Scalar> keys = new ArrayList<>(window.partition());
        window.order().forEach(key -> keys.add(key.value()));
        return sumOfGroups(window.function(), keys, windowing.input())
                .filter(_ -> SumOfGroups.isByKeys(window.frame()))
                .map(parts -> {
                    AddedAggregates partition = coarser(parts, window.partition(), added(parts.groups()));
                    Term whole = partition.term(parts.total());
                    if (window.order().isEmpty() && window.frame() == null) {
                        return whole.withBoundsOf(window.type());
                    }
                    Aggregate sumOfSquares =
                            Scalars.aggregate("sum", added(parts.groups()).add(parts.squares()));
                    Variable squares = windows.computeIfAbsent(windowing, _ -> new Aggregates(variables))
                            .add(Aggregates.inPlaceOf(window, sumOfSquares));
                    Function<Side, Scalar> bound = side -> Formula.SUBTOTAL.call(
                            side,
                            Numbers.real(rewriter.rate().fraction().doubleValue()),
                            List.of(
                                    column,
                                    squares,
                                    partition.add(parts.squares()),
                                    Reals.minus(whole.side(side), whole.value())));
                    return new Term(column, bound.apply(Side.LOW), bound.apply(Side.HIGH), null)
                            .withBoundsOf(window.type());
                });
    }

    /** A window that rises with nearby groups' figures lies between the same window of their bounds, if the source has no other group among them. */
    private Optional<Term> ofNeighbours(Window window, Windowing windowing, Variable column) {
        Aggregate function = window.function();
        var known = new Definitions(values);
        if (!Set.of("sum", "avg", "lag", "lead").contains(function.name())
                || function.arguments().size() > 2
                || function.filter() != null
                || function.side() != Side.ESTIMATE
                || !Numbers.isNumber(window.type())
                || known.reaches(function, part -> part instanceof Window || part instanceof Subquery)
                || Trees.operators(windowing).stream()
                                .filter(Aggregation.class::isInstance)
                                .count()
                        != 1
                || window.order().stream()
                        .anyMatch(key -> isEstimate(key.value()) || dependsOnMissingGroups(key.value()))) {
            return Optional.empty();
        }
        Function<Window, Variable> columnOf =
                other -> windows.computeIfAbsent(windowing, _ -> new Aggregates(variables))
                        .add(other);
        Scalar figure = function.arguments().getFirst();
        return Neighbours.lackOf(window, windowing.input(), dependsOnMissingGroups(figure), columnOf)
                .map(lack -> {
                    Function<Side, Scalar> bound = side -> {
                        Scalar open =
                                Numbers.real(side == Side.LOW ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY);
                        Scalar ofGroup = Reals.call(
                                "coalesce", new BoundArithmetic(this, rewriter.rate()).bound(side, figure), open);
                        Variable folded = columnOf.apply(Neighbours.sameOf(window, ofGroup));
                        return Formula.OPENED.call(side, Reals.ONE, List.of(folded, lack));
                    };
                    return new Term(column, bound.apply(Side.LOW), bound.apply(Side.HIGH), null)
                            .withBoundsOf(window.type());
                });
    }

    private Optional<SumOfGroups> sumOfGroups(Aggregate sum, List<Scalar> keys, Relation groups) {
        return SumOfGroups.of(sum, keys, groups)
                .filter(parts -> inputs.size() == 1 && added(parts.groups()).isLinear(parts.total()));
    }

    /** The aggregation of the sum's rows by its first keys, which the input has as these. */
    private AddedAggregates coarser(SumOfGroups sum, List<? extends Scalar> keys, @Nullable AddedAggregates finer) {
        return totals.computeIfAbsent(List.of(sum.groups(), sum.rows(), keys), _ -> {
                    List<Binding> twins = new ArrayList<>();
                    List<Scalar> conditions = new ArrayList<>();
                    for (Scalar key : keys) {
                        twins.add(variables.bind("key", sum.keys().get(twins.size())));
                        conditions.add(FollowTails.same(key, twins.getLast().variable()));
                    }
                    var byKeys = new Aggregation(sum.rows(), twins, List.of(), List.of());
                    return new Coarser(new AddedAggregates(byKeys, finer, variables), Scalars.and(conditions));
                })
                .groups;
    }

    /** An input of the operator, with all the columns that the terms have. */
    Relation extended(Relation input) {
        Relation result = withAllColumns(input);
        for (Relation row : singleRows) {
            result = new Join(JoinKind.INNER, result, withAllColumns(row), Scalar.Constant.TRUE);
        }
        for (Coarser coarser : totals.values()) {
            Relation groups = coarser.groups.over(coarser.groups.aggregation().input());
            // A row that an outer join has padded finds no group.
            result = new Join(padded.isEmpty() ? JoinKind.INNER : JoinKind.LEFT, result, groups, coarser.condition);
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
        if (windows.containsKey(operator)) {
            return new Windowing(extended, windows.get(operator).bindings());
        }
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
