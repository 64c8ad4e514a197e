package io.minitable.planner;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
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
                        && arrays.stream()
                                .anyMatch(array -> array.value() instanceof Scalar.Call series
                                        && arrays.size() == 1
                                        && series.name().equals("generate_series")
                                        && tell(
                                                values,
                                                array.variable(),
                                                SlidingWindow.microsOf(series.arguments()
                                                                .getLast())
                                                        .filter(step -> step >= Interval.DAY_MICROS)
                                                        .isPresent()));
            default -> false;
        };
    }

    private static List<Scalar> defined(List<Scalar> values, List<Binding> bindings) {
        return values.stream()
                .map(value -> Trees.substitute(value, Trees.definitions(bindings)))
                .toList();
    }

    /** Whether one of the values is the column, or its date if no two of its times are on one day. */
    private static boolean tell(List<Scalar> values, Scalar column, boolean isOfDays) {
        return values.stream()
                .anyMatch(value -> value.equals(column)
                        || (value instanceof Scalar.Cast cast
                                && (SlidingWindow.keepsTime(cast)
                                        || (isOfDays
                                                && cast.type().is(PgType.DATE)
                                                && SlidingWindow.isTime(
                                                        cast.value().type())))
                                && tell(List.of(cast.value()), column, isOfDays)));
    }

    private static boolean isOfDays(Scalar time) {
        return time instanceof Scalar.Cast cast
                ? SlidingWindow.keepsTime(cast) && isOfDays(cast.value())
                : time instanceof Scalar.Call call
                        && call.name().equals("date_trunc")
                        && call.arguments().getFirst() instanceof Scalar.Constant(String unit, var _)
                        && Set.of("day", "week", "month").contains(unit);
    }
}
