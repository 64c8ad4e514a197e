package io.minitable.estimate;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.minitable.estimate.Figures.Figure;
import io.minitable.estimate.GaugedQuery.Gauge;
import io.minitable.sql.function.Percentiles;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Measures each figure where it is last a number, and carries its {@link Gauge} from there up to the answer. An estimate that orders or picks the
 * answer's rows is measured too. One that cannot be followed gets an infinite margin, so none is left out.
 *
 * <pre>
 * Project[pretty(s)](Aggregation[s])  →  Project[pretty(s), v, m](Project[s, v = s, m = greatest(high(s) - s, s - low(s))](Aggregation[s]))
 * </pre>
 *
 * @param standIns the column of the query for which each added aggregate is measured, as an estimate is for its bound
 */
record AddGauges(Figures figures, Variables variables, Map<Scalar, Scalar> standIns) {
    private static final Scalar INFINITY = Numbers.real(Double.POSITIVE_INFINITY);

    /** Stands for a sum of no sampled value. Zero could give it the margin of a figure that is not shown. */
    private static final Scalar NEARLY_NOTHING = Numbers.real(Double.MIN_NORMAL);

    /** Rows that have the columns of these gauges. */
    record Gauged(Relation rows, List<Gauge> gauges) {
        private List<Variable> columns() {
            return gauges.stream()
                    .flatMap(gauge -> Stream.of(gauge.value(), gauge.margin()))
                    .toList();
        }

        /** These columns of the rows, and then the gauges'. */
        Relation after(List<Variable> own) {
            List<Variable> all = both(own, columns());
            return rows.columns().equals(all) ? rows : new Project(rows, Binding.passThrough(all));
        }

        private Gauged under(Relation operator) {
            return new Gauged(operator.map(_ -> rows, scalar -> scalar), gauges);
        }
    }

    /** The rows, with the gauges of those of the wanted columns that they have. */
    Gauged of(Relation rows, Set<Variable> wanted) {
        List<Variable> shown = rows.columns().stream()
                .filter(column -> wanted.contains(column) && figures.isEstimate(column))
                .toList();
        return switch (rows) {
            case Filter _ when CommonUse.at(rows).isPresent() -> measuredColumns(new Gauged(rows, List.of()), shown);
            case Project project -> {
                Gauged input = over(valuesOf(project.bindings(), shown), columns -> of(project.input(), columns));
                yield new Gauged(
                        new Project(input.rows, both(project.bindings(), Binding.passThrough(input.columns()))),
                        input.gauges);
            }
            case Limit limit
            when limit.count() < TopLists.MOST_PLACES
                    && limit.input() instanceof Sort sort
                    && !contestsIn(sort).isEmpty() ->
                withRivals(
                                over(sort.scalars(), columns -> of(sort.input(), Sets.union(wanted, columns))),
                                contestsIn(sort))
                        .under(sort)
                        .under(limit);
            case Filter filter when !contestsIn(filter.scalars(), filter).isEmpty() -> contested(filter, wanted);
            case Sort _, Limit _, Unnest _ ->
                over(valuesIn(rows), columns -> of(rows.inputs().getFirst(), Sets.union(wanted, columns)))
                        .under(rows);
            case Filter filter ->
                over(
                        rows.scalars(),
                        columns ->
                                of(filter.input(), Sets.union(wanted, columns)).under(rows));
            case Join join -> over(rows.scalars(), columns -> joined(join, Sets.union(wanted, columns)));
            case SetOperation union when Companions.isUnionAll(union) -> united(union, wanted);
            case Windowing windowing -> windowed(windowing, wanted, shown);
            case Aggregation groups -> grouped(groups, shown);
            default -> measuredColumns(new Gauged(rows, List.of()), shown);
        };
    }

    /** The figures in these values by which an operator's rows compete. The bounds of groups' totals allow for the losers themselves. */
    private List<Figure> contestsIn(List<? extends Scalar> values, Relation operator) {
        return values.stream()
                .flatMap(figures::in)
                .filter(figure -> figures.isArithmetic(figure.value())
                        && (!figures.isTotal(figure.value()) || hasCorrelatedGroups(operator)))
                .distinct()
                .toList();
    }

    /** Later estimates only break ties. */
    private List<Figure> contestsIn(Sort sort) {
        return contestsIn(
                sort.scalars().stream().filter(figures::isEstimate).limit(1).toList(), sort);
    }

    private static boolean hasCorrelatedGroups(Relation rows) {
        return Trees.operators(rows).stream()
                .anyMatch(operator -> operator instanceof Aggregation
                        && !Trees.outerVariables(operator).isEmpty());
    }

    /** Only the rows that pass the other conditions compete. */
    private Gauged contested(Filter filter, Set<Variable> wanted) {
        List<Scalar> contests = new ArrayList<>();
        List<Scalar> others = new ArrayList<>();
        Scalars.conjuncts(filter.condition())
                .forEach(part -> (contestsIn(List.of(part), filter).isEmpty() ? others : contests).add(part));
        return withRivals(of(Conditions.filter(filter.input(), others), wanted), contestsIn(contests, filter))
                .under(new Filter(filter.input(), Scalars.and(contests)));
    }

    /** A row that loses is not there to be judged, though it may have lost by its error. So each row gets the widest margin of them all. */
    private Gauged withRivals(Gauged input, List<Figure> contests) {
        Gauged own = measured(new Gauged(input.rows, List.of()), contests);
        List<Gauge> gauges = new ArrayList<>(input.gauges);
        List<Binding> widest = new ArrayList<>();
        for (Gauge gauge : own.gauges) {
            widest.add(variables.bind("margin", UnlistedGroups.ofRivals(gauge.margin())));
            gauges.add(new Gauge(gauge.figure(), gauge.value(), widest.getLast().variable(), gauge.isTotal()));
        }
        return widest.isEmpty() ? input : new Gauged(new Windowing(own.rows, widest), gauges);
    }

    /** A call that returns a set has its elements' type but is no single value, so its arguments stand for it. */
    private static List<Scalar> valuesIn(Relation operator) {
        return operator.scalars().stream()
                .flatMap(value -> operator instanceof Unnest && value instanceof Scalar.Call set
                        ? set.arguments().stream()
                        : Stream.of(value))
                .toList();
    }

    private static List<Scalar> valuesOf(List<Binding> bindings, List<Variable> columns) {
        return bindings.stream()
                .filter(binding -> columns.contains(binding.variable()))
                .map(Binding::value)
                .toList();
    }

    /** The gauges of expressions over some rows. {@code input} gives those rows, with the gauges of some of their columns. */
    private Gauged over(List<Scalar> values, Function<Set<Variable>, Gauged> input) {
        Set<Variable> columns = new HashSet<>();
        List<Figure> computed = new ArrayList<>();
        values.stream().flatMap(figures::in).distinct().forEach(figure -> {
            if (figure.value() instanceof Variable column
                    && (figure.branches().isEmpty() || !figures.isArithmetic(column))) {
                columns.add(column);
            } else {
                computed.add(figure);
            }
        });
        return measured(input.apply(columns), computed);
    }

    private Gauged measuredColumns(Gauged input, List<Variable> columns) {
        return measured(
                input,
                columns.stream().map(column -> new Figure(column, List.of())).toList());
    }

    private Gauged measured(Gauged input, List<Figure> computed) {
        List<Gauge> gauges = new ArrayList<>(input.gauges);
        List<Binding> values = new ArrayList<>();
        List<Binding> margins = new ArrayList<>();
        for (Figure figure : computed) {
            if (figure.value() instanceof Subquery subquery && !figures.isArithmetic(subquery)) {
                Gauged inner =
                        of(subquery.relation(), Set.copyOf(subquery.relation().columns()));
                boolean isList = subquery.kind() == SubqueryKind.ARRAY;
                if (!isList || hasSingleNumbers(inner)) {
                    Function<Variable, Scalar> asked = column -> new Subquery(
                            subquery.kind(),
                            List.of(),
                            "",
                            new Project(inner.rows, Binding.passThrough(List.of(column))),
                            isList ? column.type().array() : column.type());
                    inner.gauges.forEach(gauge -> gauges.add(carried(gauge, asked, values)));
                    continue;
                }
            }
            Scalar size = sizeOf(figure.value());
            values.add(variables.bind("figure", figure.whereShown(size, new Constant(null, size.type()))));
            Variable value = values.getLast().variable();
            boolean isTotal = figures.isTotal(figure.value()) && Numbers.isNumber(value.type());
            Scalar margin = marginOf(figure.value(), isTotal ? Reals.call("coalesce", value, NEARLY_NOTHING) : value);
            margins.add(variables.bind("margin", figure.whereShown(margin, Reals.ZERO)));
            Scalar shown = standIns.getOrDefault(figure.value(), figure.value());
            gauges.add(new Gauge(shown, value, margins.getLast().variable(), isTotal));
        }
        return new Gauged(with(with(input.rows, values), margins), gauges);
    }

    /** A value that has no size, such as a date, stays as it is. */
    private static Scalar sizeOf(Scalar value) {
        if (value.type().is(PgType.INTERVAL)) {
            return sizeOf(Scalars.call("extract", Constant.text("epoch"), value));
        }
        return Numbers.isNumber(value.type()) ? Numbers.asDouble(value) : value;
    }

    private static Scalar marginOf(Scalar figure, Scalar size) {
        return Numbers.isNumber(size.type())
                ? longerSide(
                        sizeOf(BoundExpressions.call(Side.LOW, figure)),
                        size,
                        sizeOf(BoundExpressions.call(Side.HIGH, figure)))
                : INFINITY;
    }

    private static Scalar longerSide(Scalar low, Scalar value, Scalar high) {
        return Reals.call("coalesce", Formula.MARGIN.call(Side.HIGH, Reals.ONE, List.of(low, value, high)), INFINITY);
    }

    private Gauged joined(Join join, Set<Variable> wanted) {
        Gauged left = of(join.left(), wanted);
        Gauged right = of(join.right(), wanted);
        return new Gauged(
                new Join(join.kind(), left.rows, right.rows, join.condition()), both(left.gauges, right.gauges));
    }

    /** Each branch keeps its own gauges, since one may count pages where the other adds up bytes. */
    private Gauged united(SetOperation union, Set<Variable> wanted) {
        Gauged left = of(union.left(), Companions.inBranch(union, union.left(), wanted));
        Gauged right = of(union.right(), Companions.inBranch(union, union.right(), wanted));
        List<Binding> renamed = new ArrayList<>();
        List<Gauge> gauges = both(left.gauges, right.gauges).stream()
                .map(gauge -> carried(gauge, column -> column, renamed))
                .toList();
        List<Binding> first = both(Binding.passThrough(both(union.left().columns(), left.columns())), notShown(right));
        List<Binding> second = both(
                both(Binding.passThrough(union.right().columns()), notShown(left)),
                Binding.passThrough(right.columns()));
        return new Gauged(
                gauges.isEmpty()
                        ? union
                        : new SetOperation(
                                union.operator(),
                                true,
                                new Project(left.rows, first),
                                new Project(right.rows, second),
                                both(union.columns(), Binding.variables(renamed))),
                gauges);
    }

    /** Totals are left blank, so that a branch with no sampled group does not pass. */
    private List<Binding> notShown(Gauged other) {
        return other.gauges.stream()
                .flatMap(gauge -> Stream.of(
                        new Constant(null, gauge.value().type()),
                        gauge.isTotal()
                                ? new Constant(null, gauge.margin().type())
                                : Numbers.isNumber(gauge.margin().type())
                                        ? Reals.ZERO
                                        : new Constant(List.of(), gauge.margin().type())))
                .map(value -> variables.bind("absent", value))
                .toList();
    }

    /** A place is as good as the estimates that it is ordered by. */
    private Gauged windowed(Windowing windowing, Set<Variable> wanted, List<Variable> shown) {
        List<Scalar> orders = new ArrayList<>();
        List<Variable> others = new ArrayList<>();
        for (Binding window : windowing.windows()) {
            var over = (Scalar.Window) window.value();
            over.order().forEach(key -> orders.add(key.value()));
            if (shown.contains(window.variable())
                    && !Figures.PLACES.contains(over.function().name())) {
                others.add(window.variable());
            }
        }
        Gauged input = over(orders, columns -> of(windowing.input(), Sets.union(wanted, columns)));
        return folded(withRivals(input, contestsIn(orders, windowing)), windowing.windows(), others, Windowing::new);
    }

    private Gauged grouped(Aggregation groups, List<Variable> shown) {
        return folded(
                new Gauged(groups.input(), List.of()),
                groups.aggregates(),
                shown,
                (input, aggregates) -> new Aggregation(input, groups.keys(), groups.groupingSets(), aggregates));
    }

    /** An aggregate or a window that lists or picks estimates does the same with their gauges. Any other has bounds of its own. */
    private Gauged folded(
            Gauged input,
            List<Binding> folds,
            List<Variable> shown,
            BiFunction<Relation, List<Binding>, Relation> operator) {
        Relation rows = input.rows;
        List<Gauge> gauges = new ArrayList<>(input.gauges);
        List<Binding> all = new ArrayList<>(folds);
        List<Binding> margins = new ArrayList<>();
        List<Variable> bounded = new ArrayList<>(shown);
        for (Binding fold : folds) {
            Aggregate function = Aggregates.functionOf(fold.value());
            String name = function.name();
            if (!bounded.remove(fold.variable())
                    || name.equals("grouping")
                    || name.equals(ScaleAggregates.SAMPLE_ROWS)) {
                continue;
            }
            boolean passesValuesOn = Figures.PICKING.contains(name)
                    || Figures.picksFromGroup(name)
                    || ScaleAggregates.LISTS.contains(name);
            Gauged operands = passesValuesOn ? operandsOf(function, rows) : null;
            if (operands != null && hasSingleNumbers(operands)) {
                rows = operands.rows;
                operands.gauges.forEach(gauge ->
                        gauges.add(passedOn(gauge, fold.value(), all, margins).of(fold.variable())));
            } else if (!Percentiles.separately(function).isEmpty()) {
                for (Aggregate percentile : Percentiles.separately(function.withSide(Side.ESTIMATE))) {
                    bounded.add(standIn(fold, percentile, all));
                }
            } else if (function.side() == Side.ESTIMATE) {
                bounded.add(fold.variable());
            } else {
                // A bound is as good as its estimate.
                bounded.add(standIn(fold, Aggregates.inPlaceOf(fold.value(), function.withSide(Side.ESTIMATE)), all));
            }
        }
        return measuredColumns(new Gauged(with(operator.apply(rows, all), margins), gauges), bounded);
    }

    private Variable standIn(Binding fold, Scalar measured, List<Binding> folds) {
        folds.add(variables.bind("estimate", measured));
        figures.define(folds.getLast());
        standIns.put(folds.getLast().variable(), fold.variable());
        return folds.getLast().variable();
    }

    /** The least rank of some groups only labels them. */
    private Gauged operandsOf(Aggregate function, Relation rows) {
        return over(
                function.children(),
                columns ->
                        columns.stream().allMatch(figures::isPlace) ? new Gauged(rows, List.of()) : of(rows, columns));
    }

    /** The gauge of the fold's result, given its operand's. It adds the folds that it needs, and the margin that is computed from those. */
    private Gauge passedOn(Gauge gauge, Scalar fold, List<Binding> folds, List<Binding> margins) {
        Aggregate function = Aggregates.functionOf(fold);
        if (Set.of("lag", "lead").contains(function.name())) {
            // A row without such a neighbour shows no figure.
            Scalar offset = Iterables.get(function.arguments(), 1, Scalars.integer(1));
            return carried(
                    gauge,
                    column -> Aggregates.inPlaceOf(
                            fold,
                            column.equals(gauge.margin())
                                    ? Aggregates.call(function.name(), null, column.type(), column, offset, Reals.ZERO)
                                    : twinOf(function, column)),
                    folds);
        } else if (!Figures.picksFromGroup(function.name())) {
            return carried(gauge, column -> Aggregates.inPlaceOf(fold, twinOf(function, column)), folds);
        }
        // An extreme lies between the same extreme of the low ends and that of the high ends.
        Function<Scalar, Variable> extreme = operand -> {
            folds.add(variables.bind("extreme", Aggregates.inPlaceOf(fold, twinOf(function, operand))));
            return folds.getLast().variable();
        };
        Variable value = extreme.apply(gauge.value());
        Variable low = extreme.apply(Reals.minus(gauge.value(), gauge.margin()));
        Variable high = extreme.apply(Reals.plus(gauge.value(), gauge.margin()));
        margins.add(variables.bind("margin", longerSide(low, value, high)));
        return new Gauge(gauge.figure(), value, margins.getLast().variable(), gauge.isTotal());
    }

    private static Aggregate twinOf(Aggregate function, Scalar operand) {
        String name = function.name();
        if (ScaleAggregates.LISTS.contains(name)) {
            return Aggregates.call(
                    "array_agg", function.filter(), operand.type().array(), operand);
        }
        // The second argument is the offset of lag, lead or nth_value.
        Scalar[] arguments = Stream.concat(
                        Stream.of(operand),
                        function.arguments().stream().skip(1).limit(1))
                .toArray(Scalar[]::new);
        boolean isMaximum = Figures.picksFromGroup(name) && !name.equals("min");
        return Aggregates.call(isMaximum ? "max" : name, function.filter(), operand.type(), arguments);
    }

    private static boolean hasSingleNumbers(Gauged rows) {
        return rows.columns().stream().allMatch(column -> Numbers.isNumber(column.type()));
    }

    /** A gauge that is computed from the columns of another. Its own are added to the bindings. */
    private Gauge carried(Gauge gauge, Function<Variable, Scalar> carrier, List<Binding> bindings) {
        Binding value = variables.bind("figure", carrier.apply(gauge.value()));
        Binding margin = variables.bind("margin", carrier.apply(gauge.margin()));
        bindings.addAll(List.of(value, margin));
        return new Gauge(gauge.figure(), value.variable(), margin.variable(), gauge.isTotal());
    }

    private static Relation with(Relation rows, List<Binding> more) {
        return more.isEmpty() ? rows : new Project(rows, both(Binding.passThrough(rows.columns()), more));
    }

    private static <T> List<T> both(List<T> first, List<T> second) {
        return ImmutableList.copyOf(Iterables.concat(first, second));
    }
}
