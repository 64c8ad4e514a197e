package io.minitable.sql.function;

import static java.util.Objects.requireNonNull;

import io.minitable.core.ColumnType;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.compute.BoxedArguments;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.time.Regions;
import io.minitable.types.value.Names;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Clock;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes casts and simple arithmetic of constants during binding. So a write of literals needs no query engine, and
 * {@code now() - interval '1 day'} reaches the planner as a time.
 */
public final class Folding {
    /** The digits that PostgreSQL keeps when a double or a real becomes a numeric. */
    private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

    private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

    private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/", "||");

    private Folding() {}

    /** Gives a numeric, or an array of them, the type with just its digits. */
    static Constant narrowest(Constant constant) {
        if (constant.value() instanceof BigDecimal number) {
            return new Constant(number, SqlType.of(number));
        } else if (constant.value() instanceof List<?> elements
                && constant.type().is(PgType.NUMERIC_ARRAY)) {
            List<SqlType> types = elements.stream()
                    .filter(Objects::nonNull)
                    .map(each -> SqlType.of((BigDecimal) each))
                    .toList();
            return new Constant(
                    elements,
                    types.stream()
                            .reduce(Coercions::widest)
                            .filter(widest ->
                                    types.stream().allMatch(type -> type.wholeDigits() <= widest.wholeDigits()))
                            .orElse(SqlType.FLOATING_NUMERIC)
                            .array());
        }
        return constant;
    }

    static Optional<Constant> cast(Constant constant, SqlType type, boolean keepDigits, Clock clock) {
        ZoneId zone = clock.getZone();
        Object value = requireNonNull(constant.value());
        PgType from = constant.type().kind();
        Object result;
        if (type.is(PgType.JSON) || from.isNetwork() || (from == PgType.JSONB && Coercions.isJsonScalar(type.kind()))) {
            result = null;
        } else if (Coercions.isString(type.kind())) {
            result = text(value, from, type.kind(), zone);
        } else if (value instanceof String text) {
            Object parsed = TextValues.parse(type.kind(), text, clock);
            result = parsed instanceof BigDecimal number && !keepDigits ? number(number, type) : parsed;
        } else {
            result = switch (value) {
                case Number number when !type.is(PgType.BOOL) -> number(number, type);
                case LocalDate date -> moment(date.atStartOfDay(), type.kind(), zone);
                case LocalDateTime local -> moment(local, type.kind(), zone);
                case Instant instant -> moment(LocalDateTime.ofInstant(instant, zone), type.kind(), zone);
                default -> null;
            };
        }
        return result == null ? Optional.empty() : Optional.of(new Constant(result, type));
    }

    /** A value as a cast to a kind of string leaves it. */
    public static String text(Object value, PgType from, PgType to, ZoneId zone) {
        String text = value instanceof String || value instanceof Boolean
                ? value.toString()
                : TextValues.format(from, value, zone);
        if (from == PgType.BPCHAR) {
            text = text.replaceFirst("(?<! ) ++$", "");
        }
        if (to == PgType.NAME) {
            return Names.cut(text);
        }
        return to == PgType.CHAR && !text.isEmpty() ? text.substring(0, text.offsetByCodePoints(0, 1)) : text;
    }

    private static Object moment(LocalDateTime local, PgType to, ZoneId zone) {
        return switch (to) {
            case DATE -> local.toLocalDate();
            case TIME -> local.toLocalTime();
            case TIMESTAMP -> local;
            default -> Regions.toInstant(local, zone);
        };
    }

    /** The number as a cast to a numeric type leaves it. */
    public static Object number(Number number, SqlType type) {
        return switch (type.kind()) {
            case FLOAT4 -> checked(number, number.floatValue(), type);
            case FLOAT8 -> checked(number, number.doubleValue(), type);
            case NUMERIC ->
                type.isFixedNumeric()
                        ? ColumnType.numeric(type.precision(), type.scale()).coerce(decimal(number))
                        : decimal(number);
            case INT2 -> ColumnType.SMALLINT.coerce(whole(number, type));
            case INT4 -> ColumnType.INTEGER.coerce(whole(number, type));
            default -> whole(number, type);
        };
    }

    private static Object checked(Number given, Number rounded, SqlType type) {
        boolean exact = given instanceof BigDecimal;
        boolean overflows = Double.isInfinite(rounded.doubleValue()) && (exact || Double.isFinite(given.doubleValue()));
        if (overflows
                || (rounded.doubleValue() == 0 && (exact ? decimal(given).signum() != 0 : given.doubleValue() != 0))) {
            throw outOfRange(type);
        }
        return rounded;
    }

    private static BigDecimal decimal(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case Float _, Double _ -> {
                if (!Double.isFinite(number.doubleValue())) {
                    throw Errors.unsupported("a numeric that is NaN or infinite");
                }
                yield new BigDecimal(number.doubleValue(), number instanceof Float ? REAL_DIGITS : DOUBLE_DIGITS)
                        .stripTrailingZeros();
            }
            default -> BigDecimal.valueOf(number.longValue());
        };
    }

    /** Halves of floats go to the even neighbour, and those of numerics away from zero. */
    private static long whole(Number number, SqlType type) {
        try {
            return switch (number) {
                case Float _, Double _ -> new BigDecimal(Math.rint(number.doubleValue())).longValueExact();
                case BigDecimal decimal ->
                    decimal.setScale(0, RoundingMode.HALF_UP).longValueExact();
                default -> number.longValue();
            };
        } catch (ArithmeticException | NumberFormatException overflow) {
            throw outOfRange(type);
        }
    }

    private static MinitableException outOfRange(SqlType type) {
        return SqlState.NUMERIC_OUT_OF_RANGE.error(type + " out of range");
    }

    /** A division by zero is left, since it may lie in a branch that no row takes. */
    static Scalar call(Scalar.Call call) {
        List<Scalar> operands = call.arguments();
        SqlType type = call.type();
        boolean isMoment = type.is(PgType.TIMESTAMP) || type.is(PgType.DATE);
        if (operands.size() != 2
                || !(operands.getFirst() instanceof Constant(Object left, var _) && left != null)
                || !(operands.getLast() instanceof Constant(Object right, var _) && right != null)
                || !OPERATORS.contains(call.name())
                || !(isMoment || type.isInteger() || type.isFixedNumeric() || type.is(PgType.TEXT))
                || (call.name().equals("/") && ((Number) right).longValue() == 0)) {
            return call;
        }
        JavaBody body = requireNonNull(call.function().inJava(call));
        try {
            Object result = requireNonNull(
                    body.apply(new BoxedArguments(Arrays.<@Nullable Object>asList(left, right), operands)));
            return narrowest(new Constant(result instanceof Number number ? ofNumber(number, type) : result, type));
        } catch (ArithmeticException | DateTimeException overflow) {
            throw isMoment
                    ? SqlState.DATETIME_OVERFLOW.error(type.kind().catalogName() + " out of range")
                    : outOfRange(type);
        }
    }

    private static Object ofNumber(Number number, SqlType type) {
        return switch (type.kind()) {
            case DATE -> ColumnType.DATE.coerce(LocalDate.ofEpochDay(number.longValue()));
            case TIMESTAMP ->
                ColumnType.TIMESTAMP.coerce(
                        LocalDateTime.ofInstant(Micros.toInstant(number.longValue()), ZoneOffset.UTC));
            default -> number(number, type);
        };
    }
}
