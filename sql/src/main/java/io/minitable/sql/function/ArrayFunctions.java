package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.time.Regions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Arrays of one dimension, and the functions that return sets, which are written as the list of their rows. */
public final class ArrayFunctions {
    /** Its argument, an array that the user has cast to a scale. Any other cast to a larger scale makes up zeros. */
    public static final String WITH_SCALE = "with scale";

    static final String CALENDAR_SERIES = "calendar generate_series";

    private static final Set<String> SET_RETURNING = Stream.concat(
                    Stream.of(
                            "unnest",
                            "generate_series",
                            CALENDAR_SERIES,
                            "generate_subscripts",
                            "regexp_matches",
                            "jsonb_path_query",
                            "_pg_expandarray"),
                    Stream.of("array_elements", "array_elements_text", "object_keys", "each value", "each_text value")
                            .flatMap(name -> Stream.of("json_" + name, "jsonb_" + name)))
            .collect(Collectors.toUnmodifiableSet());
    /** DuckDB builds lists outside of its memory limit, and for 2,048 rows at a time if they depend on the row. */
    private static final int MAX_SERIES_ROWS = 1_000_000;

    private static final int MAX_SERIES_ROWS_FOR_EACH_ROW = 20_000;

    private ArrayFunctions() {}

    /** Such a call has the type of one row, and belongs at the top of a binding of {@link Relation.Unnest}. */
    public static boolean returnsSet(Scalar scalar) {
        return scalar instanceof Scalar.Call call
                && (SET_RETURNING.contains(call.name()) || PlanFunction.FIRST_OF_EQUALS.is(call));
    }

    /** Joins a list of text, skipping NULLs. The list appears once, and the result is NULL only if the list is. */
    static String joined(String list, String separator) {
        return "list_aggr(" + list + " || [''], 'string_agg', " + separator + ")[:-1 - length(" + separator + ")]";
    }

    /** The list for a JSON array of strings, each of which is the {@code item} in the second template. */
    static String ofStrings(String json, String element) {
        return "list_transform(json_extract_string(" + json + ", '$[*]'), lambda item: " + element + ")";
    }

    /** Reads what {@link io.minitable.core.ArrayCells} writes. */
    static String ofCell(Invocation call) {
        SqlType element = call.type().element();
        return call.fill(ofStrings(
                "{0}",
                switch (element.kind()) {
                    case BYTEA -> "unhex(item)";
                    case DATE -> "DATE '1970-01-01' + CAST(item AS INTEGER)";
                    case TIMESTAMP, TIMESTAMPTZ -> "make_timestamp(CAST(item AS BIGINT))";
                    default -> Literals.cast("item", element);
                }));
    }

    static void register(Registry registry) {
        registry.defineLenient("array(element...) $0[]", call -> "[" + call.join(", ") + "]");
        registry.define(
                "[](array, int4) element",
                call -> call.fill("CASE WHEN {1} >= " + lower(call) + " THEN list_extract({0}, {1} + "
                        + (1 - lower(call)) + ") END"));
        registry.define(
                "[:](array, int4, int4) $0",
                call -> call.fill("list_slice({0}, greatest(CAST({1} AS BIGINT) + " + (1 - lower(call))
                        + ", 1 + {1} - {1}), greatest(CAST({2} AS BIGINT) + " + (1 - lower(call)) + ", {2} - {2}))"));
        registry.define("cardinality(array) int4", "len({0})");
        registry.define("array_length(array, int4) int4", "CASE WHEN {1} = 1 THEN nullif(len({0}), 0) END");
        registry.define(
                "array_lower(array, int4) int4",
                call -> call.fill("CASE WHEN {1} = 1 AND len({0}) > 0 THEN " + lower(call) + " END"));
        registry.define(
                "array_upper(array, int4) int4",
                call -> call.fill("CASE WHEN {1} = 1 THEN nullif(len({0}), 0) - " + (1 - lower(call)) + " END"));
        registry.defineLenient(
                "array_position(array, element) int4",
                call -> CompareKeys.fill(call, "list_position(key({0}), key({1})) - " + (1 - lower(call))));
        registry.defineLenient(
                "array_positions(array, element) _int4",
                call -> CompareKeys.fill(
                        call,
                        "CAST(list_filter(list_transform({0}, lambda item, place: CASE WHEN key(item) IS NOT DISTINCT FROM key({1}) THEN place - "
                                + (1 - lower(call)) + " END), lambda place: place IS NOT NULL) AS INTEGER[])"));
        registry.define(WITH_SCALE + "(array) $0", "{0}");
        registry.define("array_ndims(array) int4", "CASE WHEN len({0}) > 0 THEN 1 END");
        registry.defineLenient(
                "array_remove(array, element) $0",
                call -> CompareKeys.fill(call, "list_filter({0}, lambda item: key(item) IS DISTINCT FROM key({1}))"));
        registry.defineLenient(
                "array_replace(array, element, element) $0",
                call -> CompareKeys.fill(
                        call,
                        "list_transform({0}, lambda item: CASE WHEN key(item) IS DISTINCT FROM key({1}) THEN item ELSE {2} END)"));
        registry.defineLenient("array_append(array, element) $0", call -> call.fill("list_concat({0}, [{1}])"));
        registry.defineLenient("array_prepend(element, array) $1", call -> call.fill("list_concat([{0}], {1})"));
        registry.defineLenient(
                "||,array_cat(array, array) $0",
                call -> call.fill("CASE WHEN {0} IS NOT NULL OR {1} IS NOT NULL THEN list_concat({0}, {1}) END"));
        registry.alias("||(array, element) $0", "array_append");
        registry.alias("||(element, array) $1", "array_prepend");
        registry.define(
                "@>(array, array) bool",
                call -> CompareKeys.fill(
                        call,
                        "CASE WHEN {0} IS NOT NULL THEN list_has_all(key({0}), key({1})) AND list_count({1}) = len({1}) END"));
        registry.expand("<@(array, array) bool", (typing, arguments) -> typing.call("@>", arguments.reversed()));
        registry.define("array_reverse(array) $0", "list_reverse({0})");
        registry.define(
                "array_sort(array) $0",
                call -> CompareKeys.fill(
                        call,
                        CompareKeys.areNeeded(call.type())
                                ? "list_transform(list_sort(list_transform({0}, lambda item, place: row(key(item), place, item)), 'ASC', 'NULLS LAST'), lambda sorted: sorted[3])"
                                : "list_sort({0}, 'ASC', 'NULLS LAST')"));
        registry.define(
                "width_bucket(element, array) int4",
                call -> CompareKeys.fill(
                        call,
                        "CASE WHEN {0} IS NULL THEN NULL WHEN list_count({1}) < len({1}) THEN "
                                + Template.error("22004", "thresholds array must not contain NULLs")
                                + " ELSE len(list_filter(key({1}), lambda bound: bound <= key({0}))) END"));
        registry.define("&&(array, array) bool", call -> CompareKeys.fill(call, "list_has_any(key({0}), key({1}))"));
        registry.defineLenient(
                "equals any(element, array) bool",
                call -> CompareKeys.fill(
                        call,
                        "CASE WHEN len({1}) = 0 THEN false WHEN list_contains(key({1}), key({0})) THEN true"
                                + " WHEN {0} IS NOT NULL AND list_count({1}) = len({1}) THEN false END"));
        text(registry);
        sets(registry);
    }

    /** The catalog's vectors start at 0. */
    private static int lower(Invocation call) {
        return call.argument(0).type().kind().isVector() ? 0 : 1;
    }

    private static void text(Registry registry) {
        registry.define("array_to_string(array, text) text", call -> joinedElements(call, "NULL"));
        registry.define(
                "array_to_string(array, text, text) text", call -> joinedElements(call, Template.text(call.text(2))));
        registry.defineLenient(
                "string_to_array(text, text) _text",
                call -> call.fill(
                        "CASE WHEN {0} = '' THEN CAST([] AS VARCHAR[])"
                                + " WHEN {0} IS NULL THEN NULL WHEN {1} = '' THEN [{0}] WHEN {1} IS NULL THEN regexp_extract_all({0}, '(?s).') ELSE string_split({0}, {1}) END"));
        registry.expand(
                "string_to_array(text, text, text) _text",
                (typing, arguments) -> typing.call(
                        "array_replace",
                        typing.call("string_to_array", arguments.subList(0, 2)),
                        arguments.getLast(),
                        new Constant(null, SqlType.TEXT)));
        registry.expand(
                "string_to_table(text, text) text",
                (typing, arguments) -> typing.call("unnest", typing.call("string_to_array", arguments)));
    }

    private static String joinedElements(Invocation call, String forNull) {
        String shown = Casts.elementText(call.argument(0).type());
        return call.fill(joined(
                "list_transform({0}, lambda item: coalesce(" + shown + ", " + forNull + "))",
                Template.text(call.text(1))));
    }

    private static void sets(Registry registry) {
        registry.define("set size(any) int8", "len({0})");
        registry.defineLenient("unnest(array) element", call -> call.fill("{0}"));
        registry.defineLenient(
                "generate_subscripts(array, int4) int4",
                call -> call.fill(
                        "CASE WHEN {1} = 1 THEN range(" + lower(call) + ", len({0}) + " + lower(call) + ") END"));
        // Its rows are records, which the type system lacks. They travel as JSON, and only their fields can be used.
        registry.defineLenient(
                "_pg_expandarray(array) json",
                call -> call.fill("list_transform({0}, lambda item, place: json_object('x', item, 'n', place))"));
        registry.alias("generate_series(T, T) T T=int4|int8|numeric", "generate_series", Scalars.integer(1));
        registry.defineLenient(
                "generate_series(T, T, T) T T=int4|int8",
                call -> series(call, "{1} - CAST({0} AS DOUBLE)", "{2}", "generate_series({0}, {1}, {2})"));
        registry.add(
                "generate_series(numeric, numeric, numeric) numeric",
                ArrayFunctions::numericSeriesType,
                new Builtin.Emitted(false, call -> series(call, "{1} - {0}", "{2}", numericSeries(call))));
        registry.defineLenient(
                "generate_series(timestamp, timestamp, interval) timestamp",
                call -> timeSeries(call, "generate_series({0}, {1}, {2})"));
        registry.defineLenient(
                CALENDAR_SERIES + "(timestamptz, timestamptz, interval, text) timestamptz",
                ArrayFunctions::calendarSeries);
        registry.expand(
                "generate_series(timestamptz, timestamptz, interval) timestamptz", ArrayFunctions::instantSeries);
    }

    /** The steps are counted in doubles, which may make one too many of them. */
    private static String numericSeries(Invocation call) {
        String list = "list_transform(generate_series(0, CAST(floor(" + Casts.settled("\"/\"({1} - {0}, {2})")
                + ") AS BIGINT)), lambda step: {0} + step * {2})";
        return call.type().isFloatingNumeric()
                ? list
                : "list_filter(" + list + ", lambda term: term = {1} OR (term < {1}) = ({2} > 0))";
    }

    private static long maxRows(Invocation call) {
        boolean perRow =
                call.arguments().stream().anyMatch(argument -> Scalars.contains(argument, Variable.class::isInstance));
        return perRow ? MAX_SERIES_ROWS_FOR_EACH_ROW : MAX_SERIES_ROWS;
    }

    private static String series(Invocation call, String span, String step, String list) {
        long limit = maxRows(call);
        return call.fill("CASE WHEN " + step + " = 0 THEN " + Template.error("22023", "step size cannot equal zero")
                + " WHEN \"/\"(" + span + ", " + step + ") > " + limit + " THEN "
                + Template.error("54000", "generate_series would make more than " + limit + " rows")
                + " ELSE " + list + " END");
    }

    /** The steps of a series of constant numerics, if it is too long to be built as a list, and yet within the limit. */
    public static OptionalLong stepsOfLongSeries(Scalar set) {
        if (set instanceof Scalar.Call call
                && call.name().equals("generate_series")
                && call.type().isFixedNumeric()
                && call.arguments().get(0) instanceof Constant(BigDecimal start, var _)
                && call.arguments().get(1) instanceof Constant(BigDecimal stop, var _)
                && call.arguments().get(2) instanceof Constant(BigDecimal step, var _)
                && step.signum() != 0) {
            double steps =
                    stop.subtract(start).divide(step, 0, RoundingMode.FLOOR).doubleValue();
            return steps > MAX_SERIES_ROWS_FOR_EACH_ROW && steps <= MAX_SERIES_ROWS
                    ? OptionalLong.of((long) steps)
                    : OptionalLong.empty();
        }
        return OptionalLong.empty();
    }

    /** The stop gives the series whole digits, but none after the point. */
    private static SqlType numericSeriesType(List<Scalar> arguments) {
        SqlType steps =
                Coercions.widest(arguments.get(0).type(), arguments.get(2).type());
        SqlType all = Coercions.widest(steps, arguments.get(1).type());
        return all.isFixedNumeric() ? SqlType.numeric(all.wholeDigits(), steps.scale()) : all;
    }

    /** Steps of days and months follow the local clock, and shorter steps follow elapsed time. */
    private static Scalar instantSeries(Typing typing, List<Scalar> arguments) {
        Scalar step = arguments.getLast();
        if (typing.dependsOnClockChanges(step)) {
            return typing.call(
                    CALENDAR_SERIES,
                    arguments.get(0),
                    arguments.get(1),
                    step,
                    Constant.text(Regions.nameOf(typing.zone())));
        }
        ZoneId zone = Zones.isFixed(typing.zone()) ? typing.zone() : ZoneOffset.UTC;
        return Zones.toInstant(
                typing.call(
                        "generate_series",
                        Zones.toLocal(arguments.get(0), zone),
                        Zones.toLocal(arguments.get(1), zone),
                        step),
                zone);
    }

    private static String calendarSeries(Invocation call) {
        String instants = JavaFunction.CALENDAR_SERIES.sql(Stream.of(
                        "{3}",
                        TimeFunctions.MONTHS.replace("{0}", "{2}"),
                        "day({2})",
                        "epoch_us({2} - date_trunc('day', {2}))",
                        "epoch_us({0})",
                        "epoch_us({1})",
                        Long.toString(maxRows(call)))
                .map(argument -> Literals.cast(argument, SqlType.TEXT))
                .toArray(String[]::new));
        return timeSeries(
                call, "list_transform(CAST(" + instants + " AS BIGINT[]), lambda item: make_timestamp(item))");
    }

    private static String timeSeries(Invocation call, String list) {
        return series(call, "epoch({1}) - epoch({0})", "epoch({2})", list);
    }
}
