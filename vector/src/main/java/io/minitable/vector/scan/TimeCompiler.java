package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Micros;
import io.minitable.sql.compute.FieldBodies;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.time.Regions;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.vector.scan.IntegerArithmetic.Operator;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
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
            return (arguments.isEmpty() || !isElapsed(arguments.getFirst()))
                    ? null
                    : partOf(call.name(), arguments.getFirst());
        }
        Scalar first = arguments.getFirst();
        Scalar second = arguments.get(1);
        return switch (call.name()) {
            case "+", "-" -> isTimestamp(call.type()) && isTimestamp(first.type()) ? moved(call) : null;
            case "date_trunc" -> isTimestamp(second.type()) ? truncated(TimeFields.field(first), second) : null;
            case "extract" -> extracted(TimeFields.field(first), second);
            case "date_bin" -> binned(first, second, arguments.getLast());
            case "to local", "to instant" -> zoned(call);
            default -> null;
        };
    }

    private @Nullable Expression zoned(Call shift) {
        Scalar time = shift.arguments().getFirst();
        boolean toLocal = shift.name().equals("to local");
        Scalar column = compiler.isOverPages() ? null : RowZones.zoneOf(shift);
        if (column != null) {
            return new Speculation.OfExpression(
                    RowFunction.DECLINED,
                    new RowZones(compiler.number(time), column, toLocal),
                    () -> new ColumnValues(shift));
        }
        return shift.arguments().getLast() instanceof Constant(String zone, var _)
                        && Regions.find(zone).isPresent()
                ? new ZoneShift(compiler.number(time), new ZoneOffsets(Regions.named(zone), toLocal))
                : null;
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

    /** The microseconds of an interval without months: a constant, a multiple of one, or the difference of two timestamps. */
    private @Nullable Expression span(Scalar interval) {
        if (interval instanceof Constant(Interval(int months, int days, long micros), var _)) {
            return months == 0 && Math.abs(days * (double) DAY) + Math.abs((double) micros) < Long.MAX_VALUE / 4.0
                    ? new Expression.Fixed(days * DAY + micros)
                    : null;
        }
        if (isElapsed(interval)) {
            List<Scalar> ends = interval.children();
            return NumberCompiler.arithmetic(
                    Operator.SUBTRACT, compiler.number(ends.getFirst()), compiler.number(ends.getLast()), TIMESTAMPS);
        }
        return interval instanceof Call call && call.name().equals("*") ? multiple(call.arguments()) : null;
    }

    /** Of {@code n * interval '1 second'}. That is a product of doubles, which is exact for any {@code integer} and these units. */
    private @Nullable Expression multiple(List<Scalar> factors) {
        return factors.getFirst() instanceof Constant(Interval(int months, int days, long micros), var _)
                        && months == 0
                        && days == 0
                        && Set.of(1L, SECOND / 1000, SECOND, MINUTE, HOUR).contains(micros)
                        && factors.getLast() instanceof Cast(Scalar count, var _)
                        && (count.type().is(PgType.INT4) || count.type().is(PgType.INT2))
                ? linear(compiler.number(count), micros, 0)
                : null;
    }

    /** Whether it is the difference of two timestamps. That has no months and under 24 hours, so its length determines it. */
    static boolean isElapsed(Scalar interval) {
        return interval instanceof Call call
                && call.name().equals("-")
                && call.arguments().stream().allMatch(end -> isTimestamp(end.type()));
    }

    /** Of two intervals. */
    @Nullable
    Condition comparison(String operator, List<Scalar> operands) {
        Expression left = span(operands.getFirst());
        Expression right = span(operands.getLast());
        return left == null || right == null
                ? null
                : new BatchCondition.Comparison(operator, left, right, SqlType.BIGINT);
    }

    /** A field or a part of a difference of timestamps. */
    private @Nullable Expression partOf(String name, Scalar elapsed) {
        Supplier<Expression> micros = () -> requireNonNull(span(elapsed));
        LongFunction<Expression> within = unit ->
                NumberCompiler.arithmetic(Operator.REMAINDER, micros.get(), new Expression.Fixed(unit), TIMESTAMPS);
        return switch (name) {
            case "epoch" -> micros.get();
            case "months part", "month", "year" -> linear(micros.get(), 0, 0);
            case "days part", "day" -> new Division(micros.get(), DAY, RoundingMode.DOWN);
            case "micros part" -> within.apply(DAY);
            case "hour" -> new Division(within.apply(DAY), HOUR, RoundingMode.DOWN);
            case "minute" -> new Division(within.apply(HOUR), MINUTE, RoundingMode.DOWN);
            default -> null;
        };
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
        if (field.equals("week")) {
            return buckets(time, 7 * DAY, -EPOCH_WEEKDAY * DAY);
        } else if (FieldBodies.lengthOf(field) > 1) {
            return buckets(time, FieldBodies.lengthOf(field), 0);
        }
        UnaryOperator<LocalDate> start = FieldBodies.startOf(field);
        return start == null ? null : ofDate(time, date -> start.apply(date).toEpochDay() * DAY);
    }

    private Expression ofDate(Scalar time, ToLongFunction<LocalDate> function) {
        return new Expression.Mapped(days(time), day -> function.applyAsLong(LocalDate.ofEpochDay(day)));
    }

    private @Nullable Expression extracted(String field, Scalar time) {
        if (!isTime(time.type())) {
            return isElapsed(time) ? partOf(field, time) : null;
        }
        boolean isDate = time.type().is(PgType.DATE);
        return switch (field) {
            case "epoch" -> linear(compiler.number(time), isDate ? DAY / SECOND : 1, 0);
            case "minute" -> isDate ? null : new Division.Remainder(floor(compiler.number(time), MINUTE), 60);
            case "hour" -> isDate ? null : new Division.Remainder(floor(compiler.number(time), HOUR), 24);
            case "dow" -> new Division.Remainder(linear(days(time), 1, EPOCH_WEEKDAY + 1), 7);
            case "isodow" -> linear(new Division.Remainder(linear(days(time), 1, EPOCH_WEEKDAY), 7), 1, 1);
            default -> {
                ToLongFunction<LocalDate> function = FieldBodies.ofDate(field);
                yield function == null ? null : ofDate(time, function);
            }
        };
    }
}
