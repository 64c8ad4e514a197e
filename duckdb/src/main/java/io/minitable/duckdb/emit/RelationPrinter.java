package io.minitable.duckdb.emit;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.function.Literals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Raw;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Prints relations. Operators share a {@code SELECT} where its clauses run in their order, and nest where not. */
final class RelationPrinter {
    /** A {@code SELECT} that is being built. Its columns are named as their variables. */
    private record Select(String items, String from, String where, String groupBy, String orderBy, String limit) {
        static Select from(String source) {
            return new Select("*", source, "", "", "", "");
        }

        /** This, if clauses can still be added that see its rows as they are, or else a select of it. */
        Select open(boolean mayFilter) {
            return items.equals("*") && (groupBy + orderBy + limit).isEmpty() && (mayFilter || where.isEmpty())
                    ? this
                    : nested();
        }

        Select nested() {
            return from("(" + this + ")");
        }

        Select withItems(String replacement) {
            return new Select(replacement, from, where, groupBy, orderBy, limit);
        }

        @Override
        public String toString() {
            return "SELECT " + items + " FROM " + from + where + groupBy + orderBy + limit;
        }
    }

    private final ScalarPrinter scalars;

    RelationPrinter(ScalarPrinter scalars) {
        this.scalars = scalars;
    }

    String print(Relation relation) {
        if (relation instanceof Relation.With with) {
            return Trees.reads(with.body(), with.name())
                    ? "WITH " + with.name() + " AS MATERIALIZED (" + print(with.definition()) + ") " + body(with.body())
                    : print(with.body());
        }
        Select select = select(relation);
        boolean exact = relation instanceof Project || relation instanceof Aggregation;
        return (exact ? select : project(select, Binding.passThrough(relation.columns()))).toString();
    }

    /** One {@code WITH} cannot follow another. */
    private String body(Relation body) {
        return body instanceof Relation.With ? "SELECT * FROM (" + print(body) + ")" : print(body);
    }

    private Select select(Relation relation) {
        return switch (relation) {
            case Scan scan ->
                throw new IllegalStateException("the scan of " + scan.table().name() + " was not planned");
            case Raw raw -> named(raw.sql(), raw.columns());
            case Values values -> values(values);
            case Filter filter -> {
                Select input = select(filter.input()).open(false);
                yield new Select("*", input.from, " WHERE " + scalars.print(filter.condition()), "", "", "");
            }
            case Project project -> project(inputOf(project), project.bindings());
            case Aggregation aggregation -> aggregation(aggregation);
            case Windowing windowing -> windowing(windowing);
            case Unnest unnest -> unnest(unnest);
            case Join join ->
                Select.from("(" + select(join.left()) + ") " + join.kind() + " JOIN (" + select(join.right()) + ") ON "
                        + scalars.print(join.condition()));
            case SetOperation set -> setOperation(set);
            case Recursion recursion ->
                named(
                        "(WITH RECURSIVE " + recursion.name() + " AS ("
                                + combined(recursion.seed(), "UNION", recursion.all(), recursion.step())
                                + ") SELECT * FROM " + recursion.name() + ")",
                        recursion.columns());
            case Sort sort -> {
                Select input = select(sort.input()).open(true);
                yield new Select("*", input.from, input.where, "", scalars.orderBy(sort.keys()), "");
            }
            case Limit limit -> limit(limit);
            case Relation.With with -> named("(" + print(with) + ")", with.columns());
        };
    }

    private static Select named(String source, List<Variable> columns) {
        String names =
                columns.isEmpty() ? "" : columns.stream().map(DuckDbSql::name).collect(joining(", ", "(", ")"));
        return Select.from(
                source + " AS t" + (columns.isEmpty() ? "" : columns.getFirst().id()) + names);
    }

    /** A filter above it could tell apart the rows that it matches, so an {@code OFFSET} keeps DuckDB from moving that below. */
    private Select setOperation(SetOperation set) {
        boolean holdsFilters = set.operator() != SetOperator.UNION
                && set.columns().stream().map(Variable::type).anyMatch(CompareKeys::hasUnlikeEquals);
        String sql = combined(set.left(), set.operator().name(), set.all(), set.right());
        return named("(" + sql + (holdsFilters ? " OFFSET 0)" : ")"), set.columns());
    }

    private String combined(Relation left, String operator, boolean all, Relation right) {
        return "(" + print(left) + ") " + operator + (all ? " ALL (" : " (") + print(right) + ")";
    }

    /** A series of constant integers is streamed, so it needs no memory and has no limit. So is a long one of numerics. */
    private Select unnest(Unnest unnest) {
        if (unnest.input().equals(Values.ONE_ROW)
                && unnest.arrays().size() == 1
                && unnest.arrays().getFirst().value() instanceof Scalar.Call call
                && call.name().equals("generate_series")
                && call.type().isInteger()
                && call.arguments().stream().allMatch(Constant.class::isInstance)
                && call.arguments().getLast() instanceof Constant(Number step, var _)
                && step.longValue() != 0) {
            return named(
                    "(SELECT " + Literals.cast("n", call.type()) + " FROM generate_series("
                            + scalars.list(call.arguments()) + ") AS series(n))",
                    unnest.columns());
        }
        Scalar set = unnest.scalars().getFirst();
        OptionalLong steps = ArrayFunctions.stepsOfLongSeries(set);
        if (unnest.input().equals(Values.ONE_ROW) && unnest.arrays().size() == 1 && steps.isPresent()) {
            String value = scalars.print(set.children().getFirst()) + " + n * "
                    + scalars.print(set.children().getLast());
            return named(
                    "(SELECT " + Literals.cast(value, set.type()) + " FROM generate_series(0, " + steps.getAsLong()
                            + ") AS series(n))",
                    unnest.columns());
        }
        return select(unnest.input())
                .open(true)
                .withItems("*"
                        + unnest.arrays().stream()
                                .map(each -> ", unnest(" + scalars.print(each.value()) + ") AS "
                                        + DuckDbSql.name(each.variable()))
                                .collect(joining()));
    }

    private Select values(Values values) {
        if (values.rows().isEmpty()) {
            List<Scalar> nulls = values.columns().stream()
                    .<Scalar>map(column -> new Constant(null, column.type()))
                    .toList();
            return limit(new Limit(new Values(values.columns(), List.of(nulls)), 0, 0));
        }
        return named(
                values.rows().stream()
                        .map(row -> "(" + (row.isEmpty() ? "NULL" : scalars.list(row)) + ")")
                        .collect(joining(", ", "(VALUES ", ")")),
                values.columns());
    }

    /** In a {@code SELECT} that uses an outer row, DuckDB makes a window of the limit, which ends no source. */
    private Select inputOf(Project project) {
        Select input = select(project.input());
        return !input.limit.isEmpty()
                        && input.orderBy.isEmpty()
                        && !Trees.outerVariables(project).isEmpty()
                ? input.nested()
                : input;
    }

    /** A projection shares the select of a sort and a limit, as SQL promises no order for the rows of a subquery. */
    private Select project(Select input, List<Binding> bindings) {
        return (input.items.equals("*") ? input : input.nested()).withItems(items(bindings));
    }

    private String items(List<Binding> bindings) {
        return bindings.isEmpty()
                ? "NULL"
                : bindings.stream()
                        .map(each -> scalars.print(each.value()) + " AS " + DuckDbSql.name(each.variable()))
                        .collect(joining(", "));
    }

    /** DuckDB allows no {@code error()} in the keys of a window, so computed keys become columns first. */
    private Select windowing(Windowing windowing) {
        Map<Scalar, String> computed = new LinkedHashMap<>();
        String prefix = DuckDbSql.name(windowing.windows().getFirst().variable()) + "_key";
        UnaryOperator<Scalar> asColumn = key -> key instanceof Variable || key instanceof Constant
                ? key
                : new Scalar.Raw(computed.computeIfAbsent(key, _ -> prefix + computed.size()), List.of(), key.type());
        List<Binding> windows = windowing.windows().stream()
                .map(each -> {
                    Scalar.Window window = (Scalar.Window) each.value();
                    return new Binding(
                            each.variable(),
                            new Scalar.Window(
                                    window.function(),
                                    window.partition().stream().map(asColumn).toList(),
                                    SortKey.mapAll(window.order(), asColumn),
                                    window.frame() == null
                                            ? null
                                            : window.frame().map(asColumn)));
                })
                .toList();
        Select input = select(windowing.input()).open(true);
        String keys = computed.entrySet().stream()
                .map(key -> ", " + scalars.print(key.getKey()) + " AS " + key.getValue())
                .collect(joining());
        return (keys.isEmpty() ? input : input.withItems("*" + keys).nested()).withItems("*, " + items(windows));
    }

    private Select aggregation(Aggregation aggregation) {
        Select input = select(aggregation.input()).open(true);
        List<Binding> computed = aggregation.keys().stream()
                .filter(key -> !key.value().equals(key.variable()))
                .toList();
        if (!computed.isEmpty()) {
            input = input.withItems("*, " + items(computed)).nested();
        }
        List<Variable> keys = Binding.variables(aggregation.keys());
        List<Binding> outputs = new ArrayList<>(Binding.passThrough(keys));
        outputs.addAll(aggregation.aggregates());
        String groups = aggregation.groupingSets().isEmpty()
                ? names(keys)
                : aggregation.groupingSets().stream()
                        .map(RelationPrinter::names)
                        .collect(joining(", ", "GROUPING SETS (", ")"));
        return new Select(
                outputs.isEmpty() ? "count()" : items(outputs), input.from, input.where, " GROUP BY " + groups, "", "");
    }

    private static String names(List<Variable> variables) {
        return variables.stream().map(DuckDbSql::name).collect(joining(", ", "(", ")"));
    }

    private Select limit(Limit limit) {
        Select select = select(limit.input());
        Select input = select.limit.isEmpty() ? select : select.nested();
        long most = Long.MAX_VALUE / 4;
        String clause = (limit.count() >= most ? " " : " LIMIT " + limit.count())
                + (limit.offset() == 0 ? "" : " OFFSET " + Math.min(limit.offset(), most));
        return new Select(input.items, input.from, input.where, input.groupBy, input.orderBy, clause);
    }
}
