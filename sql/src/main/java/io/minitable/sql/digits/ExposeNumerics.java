package io.minitable.sql.digits;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Restates the operators that a {@link RecipeSearch} cannot see through, in terms of those that it can. Those that compare floating
 * numerics inside the engine become windows, whose partitions get exact {@link Keys}. Values that cannot be computed a second
 * time travel as the text of their digits.
 */
record ExposeNumerics(Scope scope) {
    Relation apply(Relation query) {
        return Trees.rewrite(
                query, operator -> hasFloating(operator) && scope.isExact(operator) ? exposed(operator) : operator);
    }

    private static boolean hasFloating(Relation operator) {
        return operator.columns().stream().anyMatch(column -> column.type().isFloating())
                || (operator instanceof Aggregation
                        && Trees.hasScalar(operator, part -> part.type().isFloating()));
    }

    private Relation exposed(Relation operator) {
        return switch (operator) {
            case SetOperation some when some.operator() != SetOperator.UNION -> byCounts(some);
            case Aggregation groups -> withEqualsMarked((Aggregation) drawnBelow(groups));
            case Windowing windowing -> CompareExactly.withColumnsOf(operator, drawnBelow(windowing));
            case Project project -> drawnOnce(project);
            case Relation.Values values
            when values.scalars().stream().anyMatch(ExposeNumerics::isVolatile) -> drawnOnce(values);
            case Recursion rounds -> ofTexts(rounds);
            case Unnest unnest
            when unnest.scalars().stream().anyMatch(set -> set.type().isFloating()) -> ofExactSets(unnest);
            default -> operator;
        };
    }

    /**
     * {@code INTERSECT} and {@code EXCEPT} keep some of the left side's rows. Which ones follows from a row's number among its equals on
     * the left, and from how many equals it has on the right.
     */
    private Relation byCounts(SetOperation some) {
        Variable isLeft = scope.variables().create("left", SqlType.BOOLEAN);
        Relation both = new SetOperation(
                SetOperator.UNION,
                true,
                tagged(some.left(), true),
                tagged(some.right(), false),
                Trees.append(some.columns(), isLeft));
        Binding number = over(Scalars.aggregate("row_number"), both.columns());
        Binding matches = over(Aggregates.countRows(Scalars.call("not", isLeft)), some.columns());
        List<Scalar> kept = new ArrayList<>(List.of(
                isLeft,
                Scalars.call(
                        some.operator() == SetOperator.EXCEPT ? ">" : "<=", number.variable(), matches.variable())));
        if (!some.all()) {
            kept.add(isFirst(number));
        }
        return new Project(
                new Filter(new Windowing(both, List.of(number, matches)), Scalars.and(kept)),
                Binding.passThrough(some.columns()));
    }

    private Relation tagged(Relation side, boolean isLeft) {
        return with(side, List.of(scope.variables().bind("left", new Constant(isLeft, SqlType.BOOLEAN))));
    }

    /**
     * A {@code DISTINCT} aggregate takes the first of each group's equal values, and {@code mode} counts one spelling of them, since
     * {@code 0.5} and {@code 0.50} are one value.
     */
    private Relation withEqualsMarked(Aggregation groups) {
        List<Binding> marks = new ArrayList<>();
        Aggregation marked = groups.map(
                input -> input,
                scalar -> scalar instanceof Aggregate aggregate ? marked(aggregate, groups, marks) : scalar);

        return marks.isEmpty() ? groups : marked.map(input -> new Windowing(input, marks), scalar -> scalar);
    }

    private Aggregate marked(Aggregate aggregate, Aggregation groups, List<Binding> marks) {
        boolean isMode = aggregate.name().equals("mode");
        if (!(isMode || aggregate.distinct()) || !aggregate.type().isFloating()) {
            return aggregate;
        }
        Scalar value = isMode
                ? aggregate.order().getFirst().value()
                : aggregate.arguments().getFirst();
        if (!value.type().isFloating() || aggregate.name().matches("min|max")) {
            return aggregate;
        } else if (!groups.groupingSets().isEmpty()) {
            throw Scope.inexact("told from its equals under grouping sets");
        }
        List<Scalar> filter = Optional.ofNullable(aggregate.filter()).stream().toList();
        // The value may fail in the rows that the filter leaves out.
        Scalar taken = filter.isEmpty()
                ? value
                : Scalars.call("case", filter.getFirst(), value, new Constant(null, value.type()));
        List<Scalar> equals = Stream.of(groups.keys().stream().map(Binding::value), filter.stream(), Stream.of(taken))
                .flatMap(parts -> parts)
                .toList();
        Binding mark = over(isMode ? Scalars.aggregate("first_value", taken) : Scalars.aggregate("row_number"), equals);
        marks.add(mark);
        if (isMode) {
            return aggregate.orderedBy(SortKey.mapAll(aggregate.order(), _ -> mark.variable()));
        }
        return new Aggregate(
                aggregate.name(),
                aggregate.arguments(),
                false,
                Scalars.and(Trees.append(filter, isFirst(mark))),
                aggregate.takesRowsAsTheyCome() ? List.of(new SortKey(value, false, false)) : aggregate.order(),
                aggregate.side(),
                aggregate.type());
    }

    private Binding over(Aggregate function, List<? extends Scalar> partition) {
        return scope.variables().bind("equals", new Window(function, List.copyOf(partition), List.of(), null));
    }

    private static Scalar isFirst(Binding number) {
        return Scalars.call("=", number.variable(), Scalars.integer(1));
    }

    /** A recipe takes several aggregates of the same operands, so volatile operands and keys are computed into columns first. */
    private Relation drawnBelow(Relation folding) {
        Map<Scalar, Variable> drawn = new HashMap<>();
        List<Binding> columns = new ArrayList<>();
        UnaryOperator<Scalar> draw = operand -> !isVolatile(operand)
                ? operand
                : drawn.computeIfAbsent(operand, _ -> {
                    columns.add(scope.variables().bind("drawn", operand));
                    return columns.getLast().variable();
                });
        Relation ofColumns = folding.map(
                input -> input,
                scalar -> scalar instanceof Aggregate || scalar instanceof Window
                        ? scalar.map(draw)
                        : draw.apply(scalar));
        return columns.isEmpty() ? folding : ofColumns.map(input -> drawnOnce(with(input, columns)), scalar -> scalar);
    }

    /** Each use of a column computes its recipe anew, so that of a volatile one must be its digits. */
    private Relation drawnOnce(Project project) {
        List<Binding> digits = project.bindings().stream()
                .map(each -> each.value().type().isFloating() && isVolatile(each.value())
                        ? scope.variables().bind("digits", asText(each.value()))
                        : each)
                .toList();
        return digits.equals(project.bindings())
                ? project
                : restored(new Project(project.input(), digits), project.columns());
    }

    private Relation drawnOnce(Relation.Values values) {
        Relation.Values digits = values.map(input -> input, cell -> cell.type().isFloating() ? asText(cell) : cell);
        return restored(new Relation.Values(textColumns(values), digits.rows()), values.columns());
    }

    private static boolean isVolatile(Scalar value) {
        return Scalars.isVolatile(value)
                || Scalars.contains(
                        value,
                        part -> part instanceof Scalar.Subquery subquery
                                && Trees.contains(
                                        subquery.relation(),
                                        operator -> operator.scalars().stream().anyMatch(Scalars::isVolatile)));
    }

    /** A recipe would grow with each round. Texts cannot end a {@code UNION}, since equal numerics may be spelled differently. */
    private Relation ofTexts(Recursion rounds) {
        if (!rounds.all()) {
            throw Scope.inexact("compared by the UNION of a recursive query");
        }
        Relation step = Trees.rewrite(
                rounds.step(),
                operator -> operator instanceof Relation.Raw last && last.sql().equals(rounds.name())
                        ? restored(new Relation.Raw(last.sql(), textColumns(last)), last.columns())
                        : operator);
        return restored(
                new Recursion(rounds.name(), true, spelled(rounds.seed()), spelled(step), textColumns(rounds)),
                rounds.columns());
    }

    private List<Variable> textColumns(Relation rows) {
        return spelled(rows).columns();
    }

    private Relation spelled(Relation rows) {
        return new Project(
                rows,
                rows.columns().stream()
                        .map(column -> column.type().isFloating()
                                ? scope.variables().bind("digits", asText(column))
                                : new Binding(column, column))
                        .toList());
    }

    private static Scalar asText(Scalar value) {
        return new Cast(value, Recipe.typeFor(value.type()));
    }

    /** The columns, from rows that have texts in the places of some. */
    static Relation restored(Relation texts, List<Variable> columns) {
        List<Binding> bindings = new ArrayList<>();
        for (Variable given : texts.columns()) {
            Variable column = columns.get(bindings.size());
            bindings.add(new Binding(column, given.equals(column) ? column : Recipe.valueOf(given, column.type())));
        }
        return new Project(texts, bindings);
    }

    /** An array gives the texts of its elements, and a series its whole steps, each of which is then multiplied out. */
    private Relation ofExactSets(Unnest unnest) {
        List<Binding> sets = new ArrayList<>();
        Map<Variable, Scalar> values = new HashMap<>();
        for (Binding written : unnest.arrays()) {
            // The set of WITH ORDINALITY has copies of the others inside it.
            Scalar set = Trees.replace(written.value(), ExposeNumerics::exactSet);
            if (set.type().equals(written.value().type())) {
                sets.add(new Binding(written.variable(), set));
                continue;
            }
            sets.add(scope.variables().bind("member", set));
            Variable member = sets.getLast().variable();
            values.put(
                    written.variable(),
                    member.type().isInteger()
                            ? afterSteps(member, written.value().children())
                            : Recipe.valueOf(member, written.variable().type()));
        }
        return new Project(
                new Unnest(unnest.input(), sets),
                unnest.columns().stream()
                        .map(column -> new Binding(column, values.getOrDefault(column, column)))
                        .toList());
    }

    private static Scalar exactSet(Scalar part) {
        if (!(part instanceof Call(Builtin function, List<Scalar> given, SqlType type)) || !type.isFloating()) {
            return part;
        } else if (function.isNamed("unnest")) {
            return new Call(function.name(), List.of(asText(given.getFirst())), SqlType.TEXT);
        }
        return function.isNamed("generate_series") && !isVolatile(part)
                ? steps(Scalars.call("-", given.get(1), given.getFirst()), given.getLast())
                : part;
    }

    /** The first value of a series has its own scale. */
    private static Scalar afterSteps(Variable taken, List<Scalar> series) {
        Scalar start = series.getFirst();
        return Scalars.call(
                "case",
                Scalars.call("=", taken, Scalars.integer(0)),
                Scalars.cast(start, SqlType.FLOATING_NUMERIC),
                Scalars.cast(
                        Scalars.call("+", start, Scalars.call("*", taken, series.getLast())),
                        SqlType.FLOATING_NUMERIC));
    }

    /** From 0 to the number of steps that fit the span. A step of zero stays one, and so is an error. */
    private static Scalar steps(Scalar span, Scalar step) {
        Scalar direction = Scalars.cast(Scalars.call("sign", step), SqlType.BIGINT);
        Scalar zero = new Constant(0L, SqlType.BIGINT);
        Scalar last = Scalars.call(
                "case",
                Scalars.call("=", direction, zero),
                zero,
                Scalars.call("<", Scalars.call("*", Scalars.call("sign", span), direction), zero),
                new Constant(-1L, SqlType.BIGINT),
                Scalars.cast(Scalars.call("div", span, step), SqlType.BIGINT));
        return Scalars.call("generate_series", zero, last, Scalars.call("abs", direction));
    }

    private static Project with(Relation rows, List<Binding> more) {
        return new Project(
                rows,
                Stream.concat(Binding.passThrough(rows.columns()).stream(), more.stream())
                        .toList());
    }
}
