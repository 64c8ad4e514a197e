package io.minitable.vector.scan;

import io.minitable.core.Micros;
import io.minitable.engine.function.Regions;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.Interval;
import io.minitable.sql.value.PgType;
import io.minitable.vector.scan.IntegerArithmetic.Operator;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Finds the kernels for the buckets and fields of times. Each method gives null where there is none. */
final class TimeCompiler {
    private static final long SECOND = Micros.PER_SECOND;
    private static final long MINUTE = 60 * SECOND;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;
    private static final Limits TIMESTAMPS = Limits.of(SqlType.TIMESTAMP);

    /** The days from a Monday to the epoch. */
    private static final long EPOCH_WEEKDAY = 3;

    private final Compiler compiler;

    TimeCompiler(Compiler compiler) {
        this.compiler = compiler;
    }

    static boolean isTimestamp(SqlType type) {
        return type.is(PgType.TIMESTAMP) || type.is(PgType.TIMESTAMPTZ);
    }

    static boolean isTime(SqlType type) {
        return isTimestamp(type) || type.is(PgType.DATE);
    }

    @Nullable
    Expression convert(Scalar value, SqlType to) {
        if (!isTime(value.type())) {
            return null;
        }
        return to.is(PgType.DATE) ? days(value) : micros(value);
    }

    private Expression days(Scalar time) {
        return time.type().is(PgType.DATE) ? compiler.number(time) : floor(compiler.number(time), DAY);
    }

    private Expression micros(Scalar time) {
        return time.type().is(PgType.DATE) ? linear(compiler.number(time), DAY, 0) : compiler.number(time);
    }

    private static Expression floor(Expression value, long unit) {
        return new Division(value, unit, RoundingMode.FLOOR);
    }

    private static Expression linear(Expression value, long factor, long offset) {
        return factor == 1 && offset == 0 ? value : new Linear(value, factor, offset, TIMESTAMPS);
    }

    @Nullable
    Expression call(Call call) {
        List<Scalar> arguments = call.arguments();
        if (arguments.size() < 2) {
            return null;
        }
        Scalar first = arguments.getFirst();
        Scalar second = arguments.get(1);
        return switch (call.name()) {
            case "+", "-" -> isTimestamp(call.type()) && isTimestamp(first.type()) ? moved(call) : null;
            case "date_trunc" -> isTimestamp(second.type()) ? truncated(TimeFields.field(first), second) : null;
            case "extract" -> extracted(TimeFields.field(first), second);
            case "date_bin" -> binned(first, second, arguments.getLast());
            case "to local", "to instant" ->
                second instanceof Constant(String zone, var _)
                                && Regions.find(zone).isPresent()
                        ? new ZoneShift(
                                compiler.number(first),
                                Regions.named(zone),
                                call.name().equals("to local"))
                        : null;
            default -> null;
        };
    }

    private @Nullable Expression moved(Call call) {
        Expression span = span(call.arguments().getLast());
        return span == null
                ? null
                : NumberCompiler.arithmetic(
                        call.name().equals("+") ? Operator.ADD : Operator.SUBTRACT,
                        compiler.number(call.arguments().getFirst()),
                        span,
                        TIMESTAMPS);
    }

    /** The microseconds of an interval without months: a constant, or the difference of two timestamps. */
    private @Nullable Expression span(Scalar interval) {
        if (interval instanceof Constant(Interval(int months, int days, long micros), var _)) {
            return months == 0 && Math.abs(days * (double) DAY) + Math.abs((double) micros) < Long.MAX_VALUE / 4.0
                    ? new Expression.Fixed(days * DAY + micros)
                    : null;
        }
        if (interval instanceof Call(Builtin function, List<Scalar> ends, var _)
                && function.isNamed("-")
                && ends.stream().allMatch(end -> isTimestamp(end.type()))) {
            return NumberCompiler.arithmetic(
                    Operator.SUBTRACT, compiler.number(ends.getFirst()), compiler.number(ends.getLast()), TIMESTAMPS);
        }
        return null;
    }

    private @Nullable Expression binned(Scalar stride, Scalar time, Scalar origin) {
        Long width = Expression.constantOf(span(stride));
        Long micros = Expression.constantOf(compiler.number(origin));
        return width != null && width > 0 && micros != null ? buckets(time, width, Math.floorMod(micros, width)) : null;
    }

    private Expression buckets(Scalar time, long width, long origin) {
        return linear(floor(linear(compiler.number(time), 1, -origin), width), width, origin);
    }

    private @Nullable Expression truncated(String field, Scalar time) {
        return switch (field) {
            case "second" -> buckets(time, SECOND, 0);
            case "minute" -> buckets(time, MINUTE, 0);
            case "hour" -> buckets(time, HOUR, 0);
            case "day" -> buckets(time, DAY, 0);
            case "week" -> buckets(time, 7 * DAY, -EPOCH_WEEKDAY * DAY);
            case "month" -> ofDate(time, date -> date.withDayOfMonth(1).toEpochDay() * DAY);
            case "quarter" ->
                ofDate(time, date -> date.with(IsoFields.DAY_OF_QUARTER, 1).toEpochDay() * DAY);
            case "year" -> ofDate(time, date -> date.withDayOfYear(1).toEpochDay() * DAY);
            default -> null;
        };
    }

    private Expression ofDate(Scalar time, ToLongFunction<LocalDate> function) {
        return new Expression.Mapped(days(time), day -> function.applyAsLong(LocalDate.ofEpochDay(day)));
    }

    private @Nullable Expression extracted(String field, Scalar time) {
        if (!isTime(time.type())) {
            return field.equals("epoch") ? span(time) : null;
        }
        boolean isDate = time.type().is(PgType.DATE);
        return switch (field) {
            case "epoch" -> linear(compiler.number(time), isDate ? DAY / SECOND : 1, 0);
            case "minute" -> isDate ? null : new Division.Remainder(floor(compiler.number(time), MINUTE), 60);
            case "hour" -> isDate ? null : new Division.Remainder(floor(compiler.number(time), HOUR), 24);
            case "dow" -> new Division.Remainder(linear(days(time), 1, EPOCH_WEEKDAY + 1), 7);
            case "isodow" -> linear(new Division.Remainder(linear(days(time), 1, EPOCH_WEEKDAY), 7), 1, 1);
            case "day" -> ofDate(time, LocalDate::getDayOfMonth);
            case "doy" -> ofDate(time, LocalDate::getDayOfYear);
            case "week" -> ofDate(time, date -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
            case "month" -> ofDate(time, LocalDate::getMonthValue);
            case "quarter" -> ofDate(time, date -> (date.getMonthValue() + 2) / 3);
            // There is no year 0.
            case "year" -> ofDate(time, date -> date.getYear() > 0 ? date.getYear() : date.getYear() - 1);
            default -> null;
        };
    }
}
