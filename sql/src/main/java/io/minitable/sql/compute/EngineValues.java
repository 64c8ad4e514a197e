package io.minitable.sql.compute;

import io.minitable.core.SqlState;
import io.minitable.sql.digits.Recipe;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.batch.EngineInterval;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between the Java values of the engine and those of SQL. */
public final class EngineValues {
    private static final MathContext FLOATING_DIGITS = new MathContext(15);

    private EngineValues() {}

    /** A value that is in SQL's form already is left as it is. */
    public static @Nullable Object toSql(@Nullable Object value, SqlType type) {
        return switch (value) {
            case null -> null;
            case Number number -> number(number, type);
            case String recipe when type.is(PgType.NUMERIC) || type.isInteger() -> Recipe.evaluate(recipe, type);
            case LocalDateTime time when type.is(PgType.TIMESTAMPTZ) -> instant(time);
            case EngineInterval interval -> new Interval(interval.months(), interval.days(), interval.micros());
            case List<?> elements ->
                elements.stream()
                        .map(element -> toSql(element, element instanceof List ? type : type.element()))
                        .toList();
            default -> value;
        };
    }

    /** A constant that the engine reads as this very value. */
    public static Constant exactConstant(@Nullable Object value, SqlType type) {
        return new Constant(
                value instanceof Double real && type.isFloatingNumeric()
                        ? BigDecimal.valueOf(real)
                        : toSql(value, type),
                type);
    }

    private static Instant instant(LocalDateTime time) {
        if (time.equals(LocalDateTime.MAX)) {
            return Instant.MAX;
        }
        return time.equals(LocalDateTime.MIN) ? Instant.MIN : time.toInstant(ZoneOffset.UTC);
    }

    private static Object number(Number number, SqlType type) {
        return switch (type.kind()) {
            case INT2 -> number.shortValue();
            case INT4 -> number.intValue();
            case FLOAT4 -> number.floatValue();
            case FLOAT8 -> number.doubleValue();
            case NUMERIC -> decimal(number);
            default -> number.longValue();
        };
    }

    private static BigDecimal decimal(Number number) {
        if (number instanceof BigDecimal decimal) {
            return decimal;
        }
        if (!(number instanceof Double real)) {
            return new BigDecimal(number.toString());
        }
        if (!Double.isFinite(real)) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error("a numeric cannot be " + real);
        }
        BigDecimal rounded = BigDecimal.valueOf(real).round(FLOATING_DIGITS).stripTrailingZeros();
        return rounded.scale() < 0 ? rounded.setScale(0) : rounded;
    }

    public static @Nullable Object toEngine(@Nullable Object value, SqlType type) {
        return switch (value) {
            case null -> null;
            case BigDecimal decimal when type.isFloatingNumeric() -> decimal.doubleValue();
            case Interval interval -> new EngineInterval(interval.months(), interval.days(), interval.micros());
            case List<?> elements ->
                elements.stream()
                        .map(element -> toEngine(element, type.element()))
                        .toList();
            default -> value;
        };
    }
}
