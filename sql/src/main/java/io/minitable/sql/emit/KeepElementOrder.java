package io.minitable.sql.emit;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives the elements of an array, or the rows of any other set, in their order to whatever takes rows as they come. SQL promises
 * no order there, but PostgreSQL keeps it and queries rely on that. DuckDB turns a set that uses an outer row into a hash join.
 *
 * <pre>
 * SELECT array_agg(e) FROM t, unnest(a) e  →  SELECT array_agg(e ORDER BY t's row, n) FROM t, unnest(a) WITH ORDINALITY u (e, n)
 * </pre>
 *
 * @param ofEverySet also of the other sets, whose order DuckDB keeps until it groups or sorts
 */
record KeepElementOrder(Variables variables, boolean ofEverySet) {
    /** The same rows, with more columns to sort them by. */
    private record Placed(Relation rows, List<SortKey> order) {
        Relation sorted() {
            return new Sort(rows, order);
        }
    }

    Relation apply(Relation query) {
        if (!Trees.contains(query, Unnest.class::isInstance)) {
            return query;
        }
        return listed(Widening.hidden(
                query,
                Trees.rewrite(
                        query,
                        operator -> inOrder(
                                operator.map(input -> input, scalar -> Trees.replace(scalar, this::inOrder))))));
    }

    private Scalar inOrder(Scalar part) {
        return part instanceof Subquery array && array.kind() == Scalar.SubqueryKind.ARRAY
                ? array.withRelation(listed(array.relation()))
                : part;
    }

    private Relation listed(Relation rows) {
        if (rows instanceof Relation.With with) {
            return new Relation.With(with.name(), listed(with.definition()), listed(with.body()));
        }
        return placed(rows).map(found -> Widening.hidden(rows, found.sorted())).orElse(rows);
    }

    private Relation inOrder(Relation operator) {
        var everySet = new KeepElementOrder(variables, true);
        if (operator instanceof Sort sort) {
            return everySet.placed(sort.input())
                    .<Relation>map(found -> new Sort(
                            found.rows,
                            Stream.concat(sort.keys().stream(), found.order.stream())
                                    .toList()))
                    .orElse(sort);
        }
        boolean takesRowsAsTheyCome =
                operator instanceof Limit || operator.scalars().stream().anyMatch(KeepElementOrder::isUnordered);
        return Optional.of(operator)
                .filter(_ -> takesRowsAsTheyCome)
                .flatMap(_ -> (operator instanceof Limit ? this : everySet)
                        .placed(operator.inputs().getFirst()))
                .map(found -> Widening.hidden(
                        operator,
                        operator.map(
                                _ -> operator instanceof Limit ? found.sorted() : found.rows,
                                scalar -> isUnordered(scalar) ? orderedBy(scalar, found.order) : scalar)))
                .orElse(operator);
    }

    private static boolean isUnordered(Scalar call) {
        return switch (call) {
            case Aggregate aggregate -> aggregate.takesRowsAsTheyCome();
            case Window window ->
                window.order().isEmpty() && window.function().name().matches("row_number|lag|lead|first_value|ntile");
            default -> false;
        };
    }

    private static Scalar orderedBy(Scalar call, List<SortKey> order) {
        return call instanceof Window window
                ? new Window(window.function(), window.partition(), order, window.frame())
                : ((Aggregate) call).orderedBy(order);
    }

    /** Nothing unless the rows are those of a set that uses an outer row. */
    private Optional<Placed> placed(Relation rows) {
        return switch (rows) {
            case Unnest unnest
            when isLateralSet(unnest) && unnest.scalars().stream().noneMatch(Scalars::isVolatile) ->
                Optional.of(withPositions(unnest));
            case Unnest unnest
            when ofEverySet && !isLateralSet(unnest) ->
                Optional.of(
                        placed(unnest.input()).isPresent()
                                        && unnest.scalars().stream().noneMatch(Scalars::isVolatile)
                                ? withPositions(unnest)
                                : asTheyCome(unnest));
            case Filter filter ->
                placed(filter.input())
                        .map(found -> new Placed(new Filter(found.rows, filter.condition()), found.order));
            case Project project ->
                placed(project.input()).map(found -> {
                    List<Binding> bindings = new ArrayList<>(project.bindings());
                    bindings.addAll(Binding.passThrough(found.order.stream()
                            .map(key -> (Variable) key.value())
                            .toList()));
                    return new Placed(new Project(found.rows, bindings), found.order);
                });
            case Join join when !join.kind().keepsRight() -> joined(join);
            case SetOperation union
            when union.all()
                    && union.operator() == SetOperator.UNION
                    && Trees.contains(union, KeepElementOrder::isLateralSet) -> Optional.of(united(union));
            default -> Optional.empty();
        };
    }

    private static boolean isLateralSet(Relation operator) {
        return operator instanceof Unnest && !Trees.outerVariables(operator).isEmpty();
    }

    private Placed united(SetOperation union) {
        List<Relation> sides = new ArrayList<>();
        for (Relation side : union.inputs()) {
            Placed rows = placed(side).orElseGet(() -> new Placed(side, List.of()));
            Binding number = Widening.rowNumber(variables);
            List<Binding> columns = new ArrayList<>(Binding.passThrough(side.columns()));
            columns.add(variables.bind("side", Scalars.integer(sides.size())));
            columns.add(variables.bind("number", number.variable()));
            sides.add(new Project(
                    new Windowing(
                            rows.rows, List.of(new Binding(number.variable(), orderedBy(number.value(), rows.order)))),
                    columns));
        }
        List<Variable> added =
                List.of(variables.create("side", SqlType.INTEGER), variables.create("number", SqlType.BIGINT));
        return new Placed(
                new SetOperation(
                        SetOperator.UNION,
                        true,
                        sides.getFirst(),
                        sides.getLast(),
                        Stream.concat(union.columns().stream(), added.stream()).toList()),
                added.stream().map(KeepElementOrder::ascending).toList());
    }

    private Placed withPositions(Unnest unnest) {
        Placed input = unnest.input().equals(Values.ONE_ROW)
                ? new Placed(unnest.input(), List.of())
                : numbered(unnest.input());
        Scalar count = Scalars.call(
                "greatest",
                unnest.scalars().stream()
                        .map(set -> Scalars.call("set size", set))
                        .toArray(Scalar[]::new));
        Binding position =
                variables.bind("position", new Scalar.Raw("generate_series(1, {0})", List.of(count), SqlType.BIGINT));
        return new Placed(
                new Unnest(input.rows, Trees.append(unnest.arrays(), position)),
                Trees.append(input.order, ascending(position.variable())));
    }

    private Optional<Placed> joined(Join join) {
        Optional<Placed> right = placed(join.right());
        return (right.isPresent() ? Optional.of(numbered(join.left())) : placed(join.left()))
                .map(left -> new Placed(
                        new Join(
                                join.kind(), left.rows, right.map(Placed::rows).orElse(join.right()), join.condition()),
                        Stream.concat(left.order.stream(), right.stream().flatMap(found -> found.order.stream()))
                                .toList()));
    }

    private Placed numbered(Relation rows) {
        return placed(rows).orElseGet(() -> asTheyCome(rows));
    }

    private Placed asTheyCome(Relation rows) {
        Binding number = Widening.rowNumber(variables);
        return new Placed(new Windowing(rows, List.of(number)), List.of(ascending(number.variable())));
    }

    private static SortKey ascending(Variable column) {
        return new SortKey(column, false, false);
    }
}
