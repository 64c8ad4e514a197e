package io.minitable.sql.function;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TimeZones;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** {@code extract}, {@code date_part} and {@code date_trunc}, whose field must be a constant. */
public final class TimeFields {
    static final long DAY_MICROS = 86_400_000_000L;

    private static final Set<String> CLOCK_FIELDS = Set.of("hour", "minute", "second", "millisecond", "microsecond");
    private static final Map<String, String> SPELLINGS = Map.ofEntries(
            Map.entry("centurie", "century"),
            Map.entry("millennia", "millennium"),
            Map.entry("y", "year"),
            Map.entry("yr", "year"),
            Map.entry("qtr", "quarter"),
            Map.entry("mon", "month"),
            Map.entry("w", "week"),
            Map.entry("d", "day"),
            Map.entry("h", "hour"),
            Map.entry("hr", "hour"),
            Map.entry("m", "minute"),
            Map.entry("min", "minute"),
            Map.entry("s", "second"),
            Map.entry("sec", "second"),
            Map.entry("ms", "millisecond"),
            Map.entry("msec", "millisecond"),
            Map.entry("us", "microsecond"),
            Map.entry("usec", "microsecond"));
    private static final String YEAR = "CASE WHEN year({1}) > 0 THEN year({1}) ELSE year({1}) - 1 END";

    private TimeFields() {}

    static void register(Registry registry) {
        registry.define(
                "extract(text, T) numeric T=date|time|timestamp|interval",
                TimeFields::extractedType,
                TimeFields::extract);
        registry.expand("extract(text, timestamptz) numeric", TimeFields::extractInZone);
        registry.expand("date_part(text, T) float8 T=date|time|timestamp|timestamptz|interval", (typing, arguments) -> {
            Scalar value = arguments.getLast();
            Scalar exact = typing.call(
                    "extract",
                    arguments.getFirst(),
                    value.type().is(PgType.DATE) ? typing.convert(value, SqlType.TIMESTAMP) : value);
            return typing.convert(exact, SqlType.DOUBLE);
        });
        registry.define("date_trunc(text, T) T T=timestamp|interval", TimeFields::truncate);
        registry.expand(
                "date_trunc(text, timestamptz) timestamptz",
                (typing, arguments) -> truncateIn(typing.zone(), arguments));
        registry.expand(
                "date_trunc(text, timestamptz, text) timestamptz",
                (typing, arguments) -> arguments.getLast() instanceof Constant(String name, var _)
                        ? truncateIn(TimeZones.parseInValue(name, typing.zone()), arguments)
                        : Scalars.usingAll(arguments.subList(1, 3), once -> {
                            UnaryOperator<Scalar> convert = time -> typing.call("timezone", once.getLast(), time);
                            return truncateBetween(convert, convert, List.of(arguments.getFirst(), once.getFirst()));
                        }));
    }

    /** The field's usual name, or nothing while it is a parameter. */
    public static String field(Scalar argument) {
        String name = argument instanceof Constant(String text, var _) ? text.toLowerCase(Locale.ROOT) : "";
        String singular = name.length() > 2 && name.endsWith("s") ? name.substring(0, name.length() - 1) : name;
        return SPELLINGS.getOrDefault(singular, singular);
    }

    private static SqlType extractedType(List<Scalar> arguments) {
        return switch (field(arguments.getFirst())) {
            case "epoch" ->
                SqlType.numeric(
                        arguments.getLast().type().is(PgType.TIMESTAMP) ? 12 : 13,
                        arguments.getLast().type().is(PgType.DATE) ? 0 : 6);
            case "second" -> SqlType.numeric(2, 6);
            case "millisecond" -> SqlType.numeric(5, 3);
            default -> SqlType.numeric(10, 0);
        };
    }

    private static Scalar extractInZone(Typing typing, List<Scalar> arguments) {
        Scalar instant = arguments.getLast();
        String field = field(arguments.getFirst());
        if (field.startsWith("timezone")) {
            Scalar seconds = Zones.offsetSeconds(instant, typing.zone());
            return typing.convert(
                    switch (field) {
                        case "timezone_hour" -> typing.call("/", seconds, Scalars.integer(3600));
                        case "timezone_minute" ->
                            typing.call("%", typing.call("/", seconds, Scalars.integer(60)), Scalars.integer(60));
                        default -> seconds;
                    },
                    PgType.NUMERIC);
        }
        return typing.call(
                "extract",
                arguments.getFirst(),
                Zones.toLocal(instant, field.equals("epoch") ? ZoneOffset.UTC : typing.zone()));
    }

    private static String extract(Invocation call) {
        String field = field(Constant.text(call.text(0)));
        PgType kind = call.argument(1).type().kind();
        if (!field.equals("epoch") && (CLOCK_FIELDS.contains(field) ? kind == PgType.DATE : kind == PgType.TIME)) {
            throw unknownField(call);
        }
        return call.fill(
                switch (field) {
                    case "epoch" ->
                        kind == PgType.DATE
                                ? "epoch_us({1}) // 1000000"
                                : scaled(kind == PgType.INTERVAL ? intervalMicros() : "epoch_us({1})", call.type());
                    case "second", "millisecond" -> scaled("microsecond({1})", call.type());
                    case "microsecond", "minute", "hour", "day", "month" -> field + "({1})";
                    default -> kind == PgType.INTERVAL ? intervalField(call, field) : calendarField(call, field);
                });
    }

    private static String scaled(String whole, SqlType type) {
        return "CAST(" + whole + " AS DECIMAL(" + type.precision() + ",0)) * "
                + BigDecimal.ONE.movePointLeft(type.scale()).toPlainString();
    }

    static boolean isEpochOfTimestamp(Scalar.Call call) {
        return call.name().equals("extract")
                && field(call.arguments().getFirst()).equals("epoch")
                && call.arguments().getLast().type().is(PgType.TIMESTAMP);
    }

    /** A year counts 365.25 days and a month 30. */
    private static String intervalMicros() {
        return "(year({1}) * 31557600000000 + month({1}) * 2592000000000 + day({1}) * 86400000000"
                + " + hour({1}) * 3600000000 + minute({1}) * 60000000 + microsecond({1}))";
    }

    private static String intervalField(Invocation call, String field) {
        return switch (field) {
            case "year" -> "year({1})";
            case "decade" -> "year({1}) // 10";
            case "century" -> "year({1}) // 100";
            case "week" -> "day({1}) // 7";
            default -> throw unknownField(call);
        };
    }

    private static String calendarField(Invocation call, String field) {
        return switch (field) {
            case "year" -> YEAR;
            case "isoyear" -> YEAR.replace("year(", "isoyear(");
            case "decade" -> roundedDown("year({1})", 10) + " // 10";
            case "dow", "isodow", "doy", "week", "quarter", "century", "millennium" ->
                "date_part('" + field + "', {1})";
            default -> throw unknownField(call);
        };
    }

    /** DuckDB divides toward zero, which is upward for the years before Christ. */
    private static String roundedDown(String year, int multiple) {
        return "((" + year + " + 1000000) // " + multiple + " * " + multiple + " - 1000000)";
    }

    private static Scalar truncateIn(ZoneId zone, List<Scalar> arguments) {
        return Zones.isFixed(zone)
                ? Zones.toInstant(
                        Scalars.call("date_trunc", arguments.getFirst(), Zones.toLocal(arguments.get(1), zone)), zone)
                : truncateBetween(
                        instant -> Zones.toLocal(instant, zone), local -> Zones.toInstant(local, zone), arguments);
    }

    /** Below a day the offset stays as it was, so the hour that autumn repeats makes two buckets. */
    private static Scalar truncateBetween(
            UnaryOperator<Scalar> toLocal, UnaryOperator<Scalar> toInstant, List<Scalar> arguments) {
        Scalar field = arguments.getFirst();
        if (!CLOCK_FIELDS.contains(field(field))) {
            return toInstant.apply(Scalars.call("date_trunc", field, toLocal.apply(arguments.get(1))));
        }
        return Scalars.using(arguments.get(1), instant -> {
            Scalar local = toLocal.apply(instant);
            return Scalars.call("-", instant, Scalars.call("-", local, Scalars.call("date_trunc", field, local)));
        });
    }

    private static String truncate(Invocation call) {
        String field = field(Constant.text(call.text(0)));
        boolean interval = call.type().is(PgType.INTERVAL);
        if (!interval && (field.equals("century") || field.equals("millennium"))) {
            int years = field.equals("century") ? 100 : 1000;
            return call.fill("make_timestamp(" + roundedDown("year({1}) - 1", years) + " + 1, 1, 1, 0, 0, 0)");
        } else if (!interval && field.equals("decade")) {
            return call.fill("make_timestamp(" + roundedDown("year({1})", 10) + ", 1, 1, 0, 0, 0)");
        } else if (CLOCK_FIELDS.contains(field)
                || field.matches("day|month|quarter|year|decade")
                || (field.equals("week") && !interval)) {
            return call.fill("date_trunc('" + field + "', {1})");
        }
        throw unknownField(call);
    }

    private static MinitableException unknownField(Invocation call) {
        return SqlState.INVALID_PARAMETER_VALUE.error("unit \"" + call.text(0) + "\" is not supported for type "
                + call.argument(1).type());
    }
}
