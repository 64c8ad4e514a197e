package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Relation.With;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the order in which PostgreSQL would yield some rows, and turns it into columns.
 *
 * @param ofAnyRows also where DuckDB only streams the rows, and so keeps their order until it groups or sorts
 */
record RowOrder(Variables variables, boolean ofAnyRows) {
    /** The same rows, with more columns to sort them by. */
    record Placed(Relation rows, List<SortKey> order) {
        Relation sorted() {
            return new Sort(rows, order);
        }
    }

    /** Nothing unless the rows come from a set, a list, a recursion or a sort. */
    Optional<Placed> placed(Relation rows) {
        if (!ofAnyRows && needsNumbers(rows)) {
            return new RowOrder(variables, true).placed(rows);
        }
        return switch (rows) {
            case Unnest unnest
            when isLateralSet(unnest) && unnest.scalars().stream().noneMatch(Scalars::isVolatile) ->
                Optional.of(withPositions(unnest));
            case Unnest unnest
            when ofAnyRows && !isLateralSet(unnest) ->
                Optional.of(
                        placed(unnest.input()).isPresent()
                                        && unnest.scalars().stream().noneMatch(Scalars::isVolatile)
                                ? withPositions(unnest)
                                : asTheyCome(unnest));
            case Values values when ofAnyRows && values.rows().size() > 1 -> Optional.of(listed(values));
            case Sort sort when ofAnyRows -> Optional.of(numbered(sort.input(), sort.keys()));
            case Limit(Sort sort, long _, long _) when ofAnyRows -> Optional.of(numbered(rows, sort.keys()));
            case Limit limit when ofAnyRows && isStreamed(limit.input()) -> Optional.of(asTheyCome(limit));
            case Limit limit ->
                placed(limit.input())
                        .map(found ->
                                new Placed(new Limit(found.sorted(), limit.count(), limit.offset()), found.order));
            case Recursion recursion
            when ofAnyRows && canEnd(recursion) ->
                Optional.of(
                        isCorrelated(recursion) || placed(recursion.step()).isPresent()
                                ? new StampRounds(variables, this).apply(recursion)
                                : asTheyCome(recursion));
            case Aggregation groups
            // No trial can tell how many rows of a random recursion a limit needs, so a sort would wait for its last.
            when UnionGroups.areAt(groups) && (ofAnyRows || !Trees.containsScalar(groups, Scalars::isVolatile)) ->
                Optional.of(byFirstRows(groups));
            case Windowing windowing -> windowed(windowing);
            case Filter filter ->
                placed(filter.input())
                        .map(found -> new Placed(new Filter(found.rows, filter.condition()), found.order));
            case Project project ->
                placed(project.input()).map(found -> {
                    List<Binding> bindings = new ArrayList<>(project.bindings());
                    bindings.addAll(Binding.passThrough(found.order.stream()
                            .map(key -> (Variable) key.value())
                            .filter(key -> !project.columns().contains(key))
                            .toList()));
                    return new Placed(new Project(found.rows, bindings), found.order);
                });
            case With with ->
                placed(with.body())
                        .map(found -> new Placed(new With(with.name(), with.definition(), found.rows), found.order));
            case Join join when !join.kind().keepsRight() -> joined(join);
            case SetOperation union when isUnionAll(union) -> united(union);
            default -> Optional.empty();
        };
    }

    /**
     * Whether DuckDB joins here, and so may swap the sides, where PostgreSQL passes the rows on in their order. Its order is its
     * planner's choice only in a join that uses no outer row. Numbers would keep a limit from ending such a join of long series, so
     * they are added only if something has been sorted already.
     */
    private boolean needsNumbers(Relation operator) {
        if (isCorrelated(operator) || (operator instanceof Join join && isCorrelated(join.right()))) {
            return true;
        }
        if (!(operator instanceof Join) && !Trees.hasScalar(operator, Subquery.class::isInstance)) {
            return false;
        }
        return Trees.contains(operator, Sort.class::isInstance)
                || Trees.hasScalar(GuardSubqueries.rewrite(operator, variables), RowOrder::differsByRow);
    }

    private static boolean differsByRow(Scalar part) {
        return part instanceof Subquery && !Trees.variables(part).isEmpty();
    }

    /** Whether the rows of a recursion or a set come up in their order, so that they can be numbered above a limit that ends them. */
    private static boolean isStreamed(Relation rows) {
        return switch (rows) {
            case Recursion _ -> !isCorrelated(rows);
            case Unnest _, Filter _, Project _ ->
                !isCorrelated(rows)
                        && !Trees.hasScalar(rows, Subquery.class::isInstance)
                        && (rows instanceof Unnest unnest
                                ? unnest.input().equals(Values.ONE_ROW)
                                : isStreamed(rows.inputs().getFirst()));
            default -> false;
        };
    }

    /** One that tests nothing is ended by a limit above it, which a sort would never reach. */
    private static boolean canEnd(Recursion recursion) {
        return !recursion.all()
                || Trees.contains(recursion.step(), operator -> operator instanceof Filter || operator instanceof Join)
                || Trees.contains(recursion.step(), Unnest.class::isInstance);
    }

    private Placed byFirstRows(Aggregation groups) {
        Placed input = new RowOrder(variables, true).numbered(groups.input());
        Binding first = variables.bind(
                "number", Scalars.aggregate("min", input.order.getFirst().value()));
        return new Placed(
                new Aggregation(input.rows, groups.keys(), List.of(), Trees.append(groups.aggregates(), first)),
                List.of(ascending(first.variable())));
    }

    private static boolean isUnionAll(Relation rows) {
        return rows instanceof SetOperation union && union.all() && union.operator() == SetOperator.UNION;
    }

    private static boolean isCorrelated(Relation rows) {
        return !Trees.outerVariables(rows).isEmpty();
    }

    private static boolean isLateralSet(Relation operator) {
        return operator instanceof Unnest && isCorrelated(operator);
    }

    /** PostgreSQL sorts the rows for windows that have keys, and leaves them as they are for the others. */
    private Optional<Placed> windowed(Windowing windowing) {
        List<Window> windows =
                windowing.scalars().stream().map(Window.class::cast).toList();
        List<SortKey> keys = windows.stream()
                .map(Window::order)
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
        if (windows.stream().allMatch(window -> window.partition().isEmpty()) && keys.isEmpty()) {
            // DuckDB gathers the branches of a union for a window side by side.
            return new RowOrder(variables, ofAnyRows || Trees.contains(windowing, RowOrder::isUnionAll))
                    .placed(windowing.input())
                    .map(found -> new Placed(new Windowing(found.rows, windowing.windows()), found.order));
        }
        if (!ofAnyRows) {
            return Optional.empty();
        }
        boolean isOneSort = windows.stream()
                .allMatch(window -> window.partition().isEmpty()
                        && window.order().equals(keys.subList(0, window.order().size())));
        return byOwnNumbers(windowing).or(() -> isOneSort ? Optional.of(numbered(windowing, keys)) : Optional.empty());
    }

    private static Optional<Placed> byOwnNumbers(Windowing windowing) {
        return windowing.windows().stream()
                .filter(each -> each.value() instanceof Window window
                        && window.function().name().equals("row_number")
                        && window.partition().isEmpty()
                        && !window.order().isEmpty())
                .findFirst()
                .map(number -> new Placed(windowing, List.of(ascending(number.variable()))));
    }

    private Placed listed(Values values) {
        Variable position = variables.create("position", SqlType.INTEGER);
        List<List<Scalar>> rows = new ArrayList<>();
        values.rows().forEach(row -> rows.add(Trees.append(row, Scalars.integer(rows.size()))));
        return new Placed(new Values(Trees.append(values.columns(), position), rows), List.of(ascending(position)));
    }

    /** A chain of unions is taken as one, so that the rows of each branch are numbered once. */
    private Optional<Placed> united(SetOperation union) {
        List<Relation> branches = branches(union).toList();
        List<Optional<Placed>> found = branches.stream().map(this::placed).toList();
        if (found.stream().allMatch(Optional::isEmpty)
                && !isCorrelated(union)
                && !(ofAnyRows && branches.stream().allMatch(GuardSubqueries::hasAtMostOneRow))) {
            return Optional.empty();
        }
        List<Variable> added =
                List.of(variables.create("branch", SqlType.INTEGER), variables.create("number", SqlType.BIGINT));
        List<Variable> columns =
                Stream.concat(union.columns().stream(), added.stream()).toList();
        return IntStream.range(0, branches.size())
                .mapToObj(index -> branch(index, branches.get(index), found.get(index)))
                .reduce((left, right) -> new SetOperation(SetOperator.UNION, true, left, right, columns))
                .map(rows ->
                        new Placed(rows, added.stream().map(RowOrder::ascending).toList()));
    }

    private static Stream<Relation> branches(Relation rows) {
        return isUnionAll(rows) ? rows.inputs().stream().flatMap(RowOrder::branches) : Stream.of(rows);
    }

    private Relation branch(int index, Relation rows, Optional<Placed> found) {
        Placed numbered =
                found.map(placed -> numbered(placed.rows, placed.order)).orElseGet(() -> asTheyCome(rows));
        List<Binding> columns = new ArrayList<>(Binding.passThrough(rows.columns()));
        columns.add(variables.bind("branch", Scalars.integer(index)));
        columns.add(variables.bind("number", numbered.order.getFirst().value()));
        return new Project(numbered.rows, columns);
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

    /** PostgreSQL loops over a set or a lateral subquery for each row before it, and over anything for a lone row. Other rows it may hash. */
    private Optional<Placed> joined(Join join) {
        Optional<Placed> right = Optional.of(join.right())
                .filter(rows -> isCorrelated(rows)
                        || Trees.contains(rows, Unnest.class::isInstance)
                        || GuardSubqueries.hasAtMostOneRow(join.left()))
                .flatMap(this::placed);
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
        return numbered(rows, List.of());
    }

    /** A number stands for the keys, so that all who take the rows break ties alike. */
    private Placed numbered(Relation rows, List<SortKey> keys) {
        Binding number = Widening.rowNumber(variables, keys);
        return new Placed(new Windowing(rows, List.of(number)), List.of(ascending(number.variable())));
    }

    static SortKey ascending(Variable column) {
        return new SortKey(column, false, false);
    }
}
