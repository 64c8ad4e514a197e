package io.minitable.duckdb.emit;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints a fragment as DuckDB SQL. */
public final class FragmentSql {
    private FragmentSql() {}

    /**
     * A query whose columns have exactly the types of the fragment's results.
     *
     * @param rows a table or a parenthesized query with the columns that are read, under their {@link Columns#name names}
     */
    public static String select(Fragment fragment, String rows) {
        List<Variable> read = fragment.columnsRead();
        String names =
                read.isEmpty() ? "true" : read.stream().map(Columns::name).collect(joining(", "));
        Relation relation = Conditions.filter(
                new Relation.Raw("(SELECT " + names + " FROM " + rows + ")", read), fragment.filter());
        for (Step step : fragment.steps()) {
            relation = step.over(relation);
        }
        relation = Conditions.filter(results(fragment, relation), fragment.having());
        Top top = fragment.top();
        return DuckDbSql.query(top == null ? relation : first(top, relation));
    }

    /** Gives an engine the relations that the query joins. */
    public static void loadSides(Fragment fragment, BiConsumer<String, RowBatch> loader) {
        fragment.joins().stream()
                .map(Step.Join::side)
                .distinct()
                .forEach(side -> side.batches().forEach(batch -> loader.accept(side.name(), batch)));
    }

    private static Relation results(Fragment fragment, Relation rows) {
        List<Binding> results = Streams.zip(
                        fragment.results().stream(),
                        Stream.concat(
                                fragment.outputs().stream(),
                                fragment.aggregates().stream().map(FragmentSql::call)),
                        (result, value) -> new Binding(result, Numbers.stored(value, result.type())))
                .toList();
        int keyCount = fragment.outputs().size();
        return fragment.aggregated()
                ? new Aggregation(
                        rows, results.subList(0, keyCount), List.of(), results.subList(keyCount, results.size()))
                : new Project(rows, results);
    }

    private static Scalar call(PartialAggregate aggregate) {
        List<Scalar> operands = aggregate.arguments().stream()
                .map(argument -> guarded(argument, aggregate.filter()))
                .toList();
        String filter = "";
        if (aggregate.filter() != null) {
            filter = " FILTER (WHERE {" + operands.size() + "})";
            operands = Trees.append(operands, aggregate.filter());
        }
        String template = switch (aggregate.function()) {
            case COUNT -> (aggregate.arguments().isEmpty() ? "count(*)" : "count({0})") + filter;
            case SUM, MIN, MAX -> aggregate.function() + "({0})" + filter;
            case CO_MOMENT -> "regr_sxy({0}, {1})" + filter;
            case VALUE_COUNTS ->
                ValueCounts.sql("histogram({0})" + filter, operands.getFirst().type());
        };
        return new Scalar.Raw(template, operands, aggregate.type());
    }

    /** DuckDB computes an argument for the rows that the filter drops too, and there it may fail. */
    private static Scalar guarded(Scalar argument, @Nullable Scalar filter) {
        return filter == null
                        || Scalars.isVolatile(filter)
                        || argument.children().isEmpty()
                        || (argument instanceof Call call
                                && call.name().equals("case")
                                && call.arguments().getFirst().equals(filter))
                ? argument
                : new Call("case", List.of(filter, argument, new Constant(null, argument.type())), argument.type());
    }

    private static Relation first(Top top, Relation results) {
        if (top.partition().isEmpty()) {
            return new Limit(top.order().isEmpty() ? results : new Sort(results, top.order()), top.count(), 0);
        }
        Variable place = Columns.result(results.columns().size(), SqlType.BIGINT);
        var numbering = new Window(
                Aggregates.call("row_number", null, SqlType.BIGINT), List.copyOf(top.partition()), top.order(), null);
        return new Project(
                new Relation.Filter(
                        new Windowing(results, List.of(new Binding(place, numbering))),
                        Scalars.call("<=", place, new Constant(top.count(), SqlType.BIGINT))),
                Binding.passThrough(results.columns()));
    }
}
