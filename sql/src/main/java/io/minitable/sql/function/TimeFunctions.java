package io.minitable.sql.function;

import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** Arithmetic on dates, times and intervals, and the functions that make them. */
final class TimeFunctions {
    /** PostgreSQL counts from the year 2000, which shows in how it rounds. */
    private static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

    private static final long MONTH_MICROS = 30 * TimeFields.DAY_MICROS;

    /** A template for the whole months of an interval. */
    static final String MONTHS = "(year({0}) * 12 + month({0}))";

    private TimeFunctions() {}

    static void register(Registry registry) {

        current(registry);
        arithmetic(registry);
        intervals(registry);
        constructors(registry);
    }

    private static void current(Registry registry) {
        registry.expand("now,current_timestamp,transaction_timestamp() timestamptz", (typing, _) -> typing.now());
        registry.expand("statement_timestamp() timestamptz", (typing, _) -> typing.statementStart());
        registry.define(
                "clock_timestamp() timestamptz", "make_timestamp(CAST(" + JavaFunction.CLOCK.sql() + " AS BIGINT))");
        registry.expand(
                "current_timestamp(int4) timestamptz",
                (typing, digits) -> typing.call("round seconds", typing.now(), digits.getFirst()));
        registry.expand("current_date() date", (typing, _) -> typing.convert(typing.now(), PgType.DATE));
        registry.expand("localtimestamp() timestamp", (typing, _) -> typing.convert(typing.now(), PgType.TIMESTAMP));
        registry.expand("localtime() time", (typing, _) -> typing.convert(typing.now(), PgType.TIME));
        registry.expand("current_time() time", (_, _) -> {
            throw Errors.unsupported("time with time zone", "Use localtime.");
        });
        // The planner replaces these once it knows the watermark.
        for (String signature : List.of("minitable_watermark,minitable_age_ms() int8", "minitable_stale() bool")) {
            registry.define(signature, call -> {
                throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        call.name() + "() has a value only in a query that reads a sample");
            });
        }
    }

    private static void arithmetic(Registry registry) {
        registry.same(
                "+,-(date, int4) date",
                "-(date, date) int4",
                "+,-(T, interval) T T=timestamp|time|interval",
                "-(T, T) interval T=timestamp|timestamptz",
                "+(date, time) timestamp",
                "-(interval) interval");
        registry.define("-(time, time) interval", "to_microseconds(epoch_us({0}) - epoch_us({1}))");
        for (String operands : List.of(
                "(int4, date) date", "(time, date) timestamp", "(interval, T) T T=date|time|timestamp|timestamptz")) {
            registry.swapped("+" + operands);
        }
        for (String operator : List.of("+", "-")) {
            registry.expand(
                    operator + "(date, interval) timestamp",
                    (typing, arguments) -> typing.call(
                            operator, typing.convert(arguments.getFirst(), SqlType.TIMESTAMP), arguments.getLast()));
            registry.expand(
                    operator + "(timestamptz, interval) timestamptz",
                    (typing, arguments) -> shift(typing, operator, arguments.getFirst(), arguments.getLast()));
        }
        registry.alias("date_add(timestamptz, interval) timestamptz", "+");
        registry.alias("date_subtract(timestamptz, interval) timestamptz", "-");
        registry.same("age(timestamp, timestamp) interval");
        registry.expand(
                "age(timestamptz, timestamptz) interval",
                (typing, arguments) -> Scalars.usingAll(arguments, once -> age(typing, once)));
        registry.expand(
                "age(T) interval T=timestamp|timestamptz",
                (typing, arguments) -> typing.call("age", typing.call("current_date"), arguments.getFirst()));
        registry.define(
                "date_bin(interval, T, T) T T=timestamp|timestamptz",
                call -> call.fill("make_timestamp(epoch_us({1}) - ((epoch_us({1}) - epoch_us({2})) % " + stride(call)
                        + " + " + stride(call) + ") % " + stride(call) + ")"));
        registry.define("round seconds(T, int4) T T=timestamp|timestamptz", call -> {
            int digits = Math.min((Integer) call.constant(1), 6);
            return call.fill("make_timestamp(round(epoch_us({0}) - " + POSTGRES_EPOCH_MICROS + ", " + (digits - 6)
                    + ") + " + POSTGRES_EPOCH_MICROS + ")");
        });
        // A period with one end has that as its start. The comparisons with its missing end are then unknown.
        registry.defineLenient(
                "overlaps(T, T, T, T) bool T=date|time|timestamp|timestamptz",
                call -> call.fill("CASE WHEN least({0}, {1}) > least({2}, {3}) THEN "
                        + startsWithin("{0}", "{1}", "{2}", "{3}")
                        + " WHEN least({0}, {1}) < least({2}, {3}) THEN " + startsWithin("{2}", "{3}", "{0}", "{1}")
                        + " WHEN ({0} = {1}) IS NOT NULL AND ({2} = {3}) IS NOT NULL THEN true END"));
        registry.define("isfinite(T) bool T=date|timestamp|timestamptz|interval", "({0} = {0})");
    }

    /**
     * PostgreSQL subtracts the local times, but takes the sign from the instants. In the hour that autumn repeats the two may disagree,
     * and it then borrows a month, so half an hour comes out as {@code 1 mon -30 days -23:30:00}.
     */
    private static Scalar age(Typing typing, List<Scalar> instants) {
        List<Scalar> locals = instants.stream()
                .map(each -> typing.convert(each, SqlType.TIMESTAMP))
                .toList();
        Scalar plain = typing.call("age", locals);
        if (Zones.isFixed(typing.zone())) {
            return plain;
        }
        Scalar month = typing.call("date_trunc", Constant.text("month"), typing.call("least", locals));
        Scalar itsDays =
                typing.call("-", typing.call("+", month, new Constant(new Interval(1, 0, 0), SqlType.INTERVAL)), month);
        Scalar borrowed =
                typing.call("-", new Constant(new Interval(1, 1, -Interval.DAY_MICROS), SqlType.INTERVAL), itsDays);
        return typing.call(
                "case",
                typing.call("and", typing.call("<", instants), typing.call(">", locals)),
                typing.call("+", plain, borrowed),
                typing.call("and", typing.call(">", instants), typing.call("<", locals)),
                typing.call("-", plain, borrowed),
                plain);
    }

    /** Whether a period that starts later than another starts before the other's end. */
    private static String startsWithin(String one, String oneEnd, String other, String otherEnd) {
        return "CASE WHEN least(%1$s, %2$s) < greatest(%3$s, %4$s) THEN true WHEN (%1$s = %2$s) IS NOT NULL AND (%3$s = %4$s) IS NOT NULL THEN false END"
                .formatted(one, oneEnd, other, otherEnd);
    }

    /** Months and days move the local time, and keep its clock across a change to summer time. The rest is elapsed time. */
    private static Scalar shift(Typing typing, String operator, Scalar instant, Scalar span) {
        if (Zones.isFixed(typing.zone())) {
            return moved(operator, instant, span, typing.zone());
        }
        Scalar result = instant;
        if (span instanceof Constant(Interval parts, var _)) {
            for (Interval part : List.of(new Interval(parts.months(), 0, 0), new Interval(0, parts.days(), 0))) {
                result = part.months() == 0 && part.days() == 0
                        ? result
                        : moved(operator, result, new Constant(part, SqlType.INTERVAL), typing.zone());
            }
            return moved(
                    operator,
                    result,
                    new Constant(new Interval(0, 0, parts.micros()), SqlType.INTERVAL),
                    ZoneOffset.UTC);
        }
        return Scalars.using(span, whole -> shiftByComputed(typing, operator, instant, whole));
    }

    private static Scalar shiftByComputed(Typing typing, String operator, Scalar instant, Scalar span) {
        Scalar months = typing.call("date_trunc", Constant.text("month"), span);
        Scalar calendar = typing.call("date_trunc", Constant.text("day"), span);
        Scalar zero = new Constant(new Interval(0, 0, 0), SqlType.INTERVAL);
        Scalar result = instant;
        for (Scalar part : List.of(months, typing.call("-", calendar, months))) {
            result = typing.call(
                    "case", typing.call("=", part, zero), result, moved(operator, result, part, typing.zone()));
        }
        return moved(operator, result, typing.call("-", span, calendar), ZoneOffset.UTC);
    }

    private static Scalar moved(String operator, Scalar instant, Scalar span, ZoneId zone) {
        return Zones.toInstant(Scalars.call(operator, Zones.toLocal(instant, zone), span), zone);
    }

    private static long stride(Invocation call) {
        Interval stride = (Interval) call.constant(0);
        if (stride.months() != 0) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "timestamps cannot be binned into intervals containing months or years");
        }
        double micros = stride.days() * (double) TimeFields.DAY_MICROS + stride.micros();
        if (micros <= 0 || micros > Long.MAX_VALUE / 4.0) {
            throw SqlState.DATETIME_OVERFLOW.error("stride must be greater than zero");
        }
        return stride.days() * TimeFields.DAY_MICROS + stride.micros();
    }

    private static void intervals(Registry registry) {
        registry.define(
                "round seconds(interval, int4) interval",
                call -> call.fill("({0} + to_microseconds(round(microsecond({0}), "
                        + (Math.min((Integer) call.constant(1), 6) - 6) + ") - microsecond({0})))"));
        registry.same("*(interval, float8) interval");
        registry.swapped("*(float8, interval) interval");
        registry.define(
                "justify_interval(interval) interval",
                "(to_months(CAST(epoch_us({0}) // " + MONTH_MICROS + " AS INTEGER))"
                        + " + (make_timestamp(epoch_us({0}) % " + MONTH_MICROS + ") - make_timestamp(0)))");
        registry.define(
                "justify_days(interval) interval",
                "invoke(lambda span: to_months(CAST(span // 30 AS INTEGER)) + to_days(CAST(span % 30 AS INTEGER)) + to_microseconds(epoch_us({0}) - span * "
                        + TimeFields.DAY_MICROS + "), " + MONTHS + " * 30 + day({0}))");
        registry.define(
                "justify_hours(interval) interval",
                "(to_months(CAST(" + MONTHS + " AS INTEGER))"
                        + " + (make_timestamp(epoch_us({0}) - " + MONTHS + " * " + MONTH_MICROS
                        + ") - make_timestamp(0)))");

        registry.define("/(interval, float8) interval", "\"/\"({0}, {1})");
        registry.define(
                "make_interval(int4, int4, int4, int4, int4, int4, float8) interval",
                "(to_months({0} * 12 + {1}) + to_days({2} * 7 + {3}) + to_hours({4}) + to_minutes({5}) + to_microseconds(CAST({6} * 1e6 AS BIGINT)))");
    }

    private static void constructors(Registry registry) {
        registry.define(
                "to_timestamp(float8) timestamptz",
                "make_timestamp(CAST(({0} - " + POSTGRES_EPOCH_MICROS / Micros.PER_SECOND + ") * 1e6 AS BIGINT) + "
                        + POSTGRES_EPOCH_MICROS + ")");
        registry.define("make_date(int4, int4, int4) date", "make_date(" + calendarYear() + ", {1}, {2})");
        registry.define(
                "make_time(int4, int4, float8) time",
                "invoke(lambda made: CASE WHEN made >= TIME '24:00' THEN "
                        + Template.error("0A000", "24:00 as a time of day is not supported")
                        + " ELSE made END, make_time({0}, {1}, " + wholeMicros("{2}") + "))");
        registry.define(
                "make_timestamp(int4, int4, int4, int4, int4, float8) timestamp",
                "make_timestamp(" + calendarYear() + ", {1}, {2}, {3}, {4}, " + wholeMicros("{5}") + ")");
        registry.expand(
                "make_timestamptz(int4, int4, int4, int4, int4, float8) timestamptz",
                (typing, arguments) -> typing.convert(typing.call("make_timestamp", arguments), SqlType.TIMESTAMPTZ));
        registry.expand(
                "make_timestamptz(int4, int4, int4, int4, int4, float8, text) timestamptz",
                (typing, arguments) -> typing.call(
                        "timezone",
                        asInLiteral(typing, arguments.getLast()),
                        typing.call("make_timestamp", arguments.subList(0, 6))));
    }

    /** An offset lies east of Greenwich here, as it does in a literal, and unlike after {@code AT TIME ZONE}. */
    private static Scalar asInLiteral(Typing typing, Scalar zone) {
        if (!(zone instanceof Constant(String name, var _)) || !name.matches("[-+0-9].*")) {
            return zone;
        } else if (Character.isDigit(name.charAt(0))) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("a numeric time zone must start with - or +");
        }
        var midnight = (Instant) TextValues.parse(PgType.TIMESTAMPTZ, "1970-01-01 00:00" + name, typing.zone());
        return new Constant(new Interval(0, 0, -Micros.of(midnight)), SqlType.INTERVAL);
    }

    /** Half a microsecond goes to the even one. */
    private static String wholeMicros(String seconds) {
        return "\"/\"(round_even(" + seconds + " * 1e6, 0), 1e6)";
    }

    /** PostgreSQL has no year 0, and its year -1 is DuckDB's 0. */
    private static String calendarYear() {
        return "CASE WHEN {0} = 0 THEN " + Template.error("22008", "date field value out of range")
                + " WHEN {0} < 0 THEN {0} + 1 ELSE {0} END";
    }
}
