package io.minitable.planner;

import io.minitable.sql.rewrite.Distinctions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.util.List;
import java.util.Set;

/** Tells whether some values differ in every two rows of a calendar. It is false where there is no proof. */
final class CalendarKeys {
    private CalendarKeys() {}

    static boolean identify(List<Scalar> values, Relation rows) {
        return switch (rows) {
            case Relation.Filter _, Relation.Sort _, Relation.Limit _ ->
                identify(values, rows.inputs().getFirst());
            case Relation.Project project -> identify(defined(values, project.bindings()), project.input());
            case Relation.Aggregation groups ->
                groups.groupingSets().isEmpty()
                        && groups.keys().stream().allMatch(key -> tell(values, key.variable(), isOfDays(key.value())));
            case Relation.Scan scan ->
                scan.table() instanceof Table.Stored table
                        && table.schema().keyColumns().stream()
                                .allMatch(key -> tell(values, scan.columns().get(key), false));
            case Relation.Unnest(Relation input, List<Binding> arrays) ->
                input.equals(Relation.Values.ONE_ROW)
                        && arrays.size() == 1
                        && arrays.getFirst() instanceof Binding(Scalar.Variable time, Scalar series)
                        && Distinctions.isSeries(series)
                        && tell(values, time, Distinctions.isDailySeries(series));
            default -> false;
        };
    }

    private static List<Scalar> defined(List<Scalar> values, List<Binding> bindings) {
        return values.stream()
                .map(value -> Trees.substitute(value, Trees.definitions(bindings)))
                .toList();
    }

    private static boolean tell(List<Scalar> values, Scalar column, boolean isDaily) {
        return values.stream().anyMatch(value -> Distinctions.tellsApart(value, column, isDaily));
    }

    private static boolean isOfDays(Scalar time) {
        return time instanceof Scalar.Cast cast
                ? Distinctions.keepsTime(cast) && isOfDays(cast.value())
                : time instanceof Scalar.Call call
                        && call.name().equals("date_trunc")
                        && call.arguments().getFirst() instanceof Scalar.Constant(String unit, var _)
                        && Set.of("day", "week", "month").contains(unit);
    }
}
