package io.minitable.query.evaluate;

import io.minitable.sql.function.Folding;
import io.minitable.sql.function.Literals;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.Names;
import io.minitable.sql.value.PgType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Casts between numbers, of exact numbers to text, and between dates and timestamps. */
final class Conversions {
    private static final Set<PgType> TEXTS = Set.of(PgType.TEXT, PgType.VARCHAR, PgType.NAME);
    private static final Set<PgType> MOMENTS = Set.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ);

    /** From here on, the engine takes a floating numeric to have more than 15 digits. */
    private static final double MOST_SETTLED = 1e14;

    private static final int LAST_PLAIN_YEAR = 9_999;

    private Conversions() {}

    /** A cast as PostgreSQL does it. */
    static UnaryOperator<Object> cast(SqlType from, SqlType to) {
        if (to.is(PgType.NAME)) {
            UnaryOperator<Object> toText = cast(from, SqlType.TEXT);
            return value -> Names.cut((String) toText.apply(value));
        } else if (TEXTS.contains(to.kind()) && (TEXTS.contains(from.kind()) || Numbers.isExact(from))) {
            return value -> text(value instanceof String ? value : Arithmetic.fit(value, from));
        } else if (MOMENTS.contains(from.kind()) && MOMENTS.contains(to.kind())) {
            return Literals.type(from).equals(Literals.type(to)) ? value -> value : Conversions::dateOrTimestamp;
        }
        LeftToEngine.unless(Numbers.isNumber(from) && Numbers.isNumber(to) && !to.is(PgType.FLOAT4));
        if (Numbers.isExact(from) || to.is(PgType.FLOAT8) || (from.isFloatingNumeric() && to.isFloatingNumeric())) {
            // A total that was scaled by a fraction is a double, whatever its type says.
            return value -> engineCast(value, to);
        } else if (from.isFloatingNumeric()) {
            return value -> Arithmetic.fit(settled(value), to);
        }
        SqlType digits = to.isInteger() ? SqlType.BIGINT : SqlType.FLOATING_NUMERIC;
        return value -> Arithmetic.fit(Folding.number((Number) value, digits), to);
    }

    /** The decimal digits that a floating numeric stands for. */
    static BigDecimal settled(Object value) {
        double real = Arithmetic.real(value);
        LeftToEngine.unless(Math.abs(real) < MOST_SETTLED);
        return (BigDecimal) Folding.number(real, SqlType.FLOATING_NUMERIC);
    }

    private static Object dateOrTimestamp(Object value) {
        LocalDate date = value instanceof LocalDateTime time ? time.toLocalDate() : (LocalDate) value;
        LeftToEngine.unless(Math.abs(date.getYear()) <= LAST_PLAIN_YEAR);
        return value instanceof LocalDateTime ? date : date.atStartOfDay();
    }

    /** A cast in a template, as the engine does it. */
    static Object engineCast(Object value, SqlType to) {
        if (to.is(PgType.TEXT)) {
            return text(value);
        } else if (value instanceof Boolean truth) {
            return Arithmetic.fit(truth ? 1L : 0L, to);
        } else if (value instanceof Double real && Numbers.isExact(to)) {
            double units = real * Math.pow(10, to.scale());
            LeftToEngine.unless(Math.abs(units) < 0x1p52);
            return Arithmetic.fit(BigDecimal.valueOf((long) nearest(units), to.scale()), to);
        }
        return Arithmetic.fit(value, to);
    }

    /** The engine's rules for halves differ from function to function. */
    private static double nearest(double value) {
        double nearest = Math.rint(value);
        LeftToEngine.unless(Math.abs(value - nearest) != 0.5);
        return nearest;
    }

    private static String text(Object value) {
        return value instanceof String || value instanceof Long
                ? value.toString()
                : Arithmetic.exact(value).toPlainString();
    }
}
