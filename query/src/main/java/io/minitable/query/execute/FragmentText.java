package io.minitable.query.execute;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Sql;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.TextValues;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Puts a fragment into the words of {@code EXPLAIN}, with a line for each part. */
record FragmentText(Fragment fragment, Table.Stored table) {
    static List<String> of(Fragment fragment, Table.Stored table) {
        return new FragmentText(fragment, table).lines();
    }

    private List<String> lines() {
        List<String> lines = new ArrayList<>();
        fragment.filter().forEach(condition -> lines.add("Filter: " + text(condition)));
        for (Step step : fragment.steps()) {
            lines.add(
                    switch (step) {
                        case Step.Filter filter -> "Filter: " + text(filter.condition());
                        case Step.Join join ->
                            (join.keepsUnmatched() ? "Left join: " : "Join: ") + join.side() + " ("
                                    + list(join.columns(), this::text) + ")"
                                    + (join.keys().isEmpty() ? "" : " on " + list(join.conditions(), this::text));
                        case Step.Unnest unnest ->
                            "Unnest: "
                                    + list(
                                            unnest.arrays(),
                                            array -> text(array.value()) + " AS " + text(array.variable()));
                    });
        }
        if (!fragment.outputs().isEmpty()) {
            lines.add((fragment.aggregated() ? "Groups: " : "Rows: ") + list(fragment.outputs(), this::text));
        }
        if (!fragment.aggregates().isEmpty()) {
            lines.add("Partial aggregates: " + list(fragment.aggregates(), this::text));
        }
        Top top = fragment.top();
        if (top != null) {
            lines.add("First " + top.count()
                    + (top.partition().isEmpty() ? "" : " for each " + list(top.partition(), this::output))
                    + (top.order().isEmpty()
                            ? ""
                            : " by "
                                    + list(
                                            top.order(),
                                            key -> output(key.value()) + (key.descending() ? " DESC" : ""))));
        }
        return lines;
    }

    private static <T> String list(List<T> items, Function<T, String> text) {
        return items.stream().map(text).collect(joining(", "));
    }

    private String output(Scalar result) {
        return text(fragment.outputs().get(Columns.resultPosition((Variable) result)));
    }

    private String text(PartialAggregate aggregate) {
        Scalar filter = aggregate.filter();
        return aggregate.function().name().toLowerCase(Locale.ROOT) + "("
                + (aggregate.arguments().isEmpty() ? "*" : list(aggregate.arguments(), this::text)) + ")"
                + (filter == null ? "" : " FILTER (WHERE " + text(filter) + ")");
    }

    private String text(Scalar scalar) {
        return switch (scalar) {
            case Variable column
            when Columns.isStored(column) -> table.columns().get(column.id()).name();
            case Variable column -> Columns.name(column);
            case Constant(Object value, SqlType type)
            when value != null -> {
                String text = TextValues.format(type.kind(), value, ZoneOffset.UTC);
                yield value instanceof Number ? text : Sql.text(text);
            }
            case Cast cast -> text(cast.value()) + "::" + cast.type();
            case Call call
            when call.arguments().size() > 1 && isInfix(call.name()) ->
                call.arguments().stream().map(this::text).collect(joining(" " + call.name() + " ", "(", ")"));
            case Call call -> call.name().replace(' ', '_') + "(" + list(call.arguments(), this::text) + ")";
            default -> "NULL";
        };
    }

    private static boolean isInfix(String name) {
        return !Character.isLetter(name.charAt(0)) || name.equals("and") || name.equals("or");
    }
}
