package io.minitable.query.evaluate;

import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import io.minitable.sql.value.ValueOrder;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Arithmetic that is exact unless an operand is a double. */
final class Arithmetic {
    private Arithmetic() {}

    static Object add(Object one, Object other) {
        if (one instanceof Long first && other instanceof Long last) {
            long sum = first + last;
            if (((first ^ sum) & (last ^ sum)) >= 0) {
                return sum;
            }
        }
        return isReal(one, other)
                ? (Object) finite(real(one) + real(other))
                : exact(one).add(exact(other));
    }

    static Object negate(Object value) {
        return switch (value) {
            case Long whole when whole != Long.MIN_VALUE -> -whole;
            case Double real -> -real;
            default -> exact(value).negate();
        };
    }

    static Object abs(Object value) {
        return value instanceof Double real
                ? (Object) Math.abs(real)
                : exact(value).signum() < 0 ? negate(value) : value;
    }

    static Object multiply(Object one, Object other) {
        if (one instanceof Long first
                && other instanceof Long last
                && Math.multiplyHigh(first, last) == (first * last) >> (Long.SIZE - 1)) {
            return first * last;
        } else if (!isReal(one, other)) {
            return exact(one).multiply(exact(other));
        }
        double product = real(one) * real(other);
        LeftToEngine.unless(product != 0 || real(one) == 0 || real(other) == 0);
        return finite(product);
    }

    /** Decimals are divided as whole numbers, so that {@code 0.3 / 0.1} is 3 and not just under it. */
    static double divide(Object one, Object other) {
        double dividend = real(one);
        double quotient = dividend / real(other);
        if (!isReal(one, other) && !(one instanceof Long && other instanceof Long)) {
            int scale = Math.max(exact(one).scale(), exact(other).scale());
            quotient = exact(one).movePointRight(scale).doubleValue()
                    / exact(other).movePointRight(scale).doubleValue();
        }
        LeftToEngine.unless(quotient != 0 || dividend == 0);
        return finite(quotient);
    }

    static boolean isReal(Object one, Object other) {
        return one instanceof Double || other instanceof Double;
    }

    static double real(Object value) {
        LeftToEngine.unless(value instanceof Number);
        return ((Number) value).doubleValue();
    }

    static double finite(double value) {
        LeftToEngine.unless(Double.isFinite(value));
        return value;
    }

    static long whole(Object value) {
        return value instanceof Long whole ? whole : exact(value).longValueExact();
    }

    static BigDecimal exact(Object value) {
        LeftToEngine.unless(value instanceof Long || value instanceof BigDecimal);
        return ValueOrder.exact((Number) value);
    }

    /** An exact number with at least the scale of a fixed numeric. */
    static BigDecimal widened(BigDecimal value, SqlType type) {
        return value.scale() < type.scale() ? value.setScale(type.scale(), RoundingMode.UNNECESSARY) : value;
    }

    /** A result in the form and the range of its type. A value that is no number stays as it is. */
    static Object fit(Object value, SqlType type) {
        if (type.isInteger()) {
            Long whole =
                    value instanceof Long same ? same : (Long) rounded(value, 0).longValueExact();
            int spareBits = Long.SIZE - Byte.SIZE * type.kind().lengthBytes();
            LeftToEngine.unless(whole << spareBits >> spareBits == whole);
            return whole;
        } else if (type.isFixedNumeric()) {
            BigDecimal decimal = rounded(value, type.scale());
            LeftToEngine.unless(decimal.precision() <= type.precision());
            return decimal;
        }
        return isDouble(type) && !(value instanceof Double) ? real(value) : value;
    }

    static boolean isDouble(SqlType type) {
        return type.is(PgType.FLOAT8) || type.isFloatingNumeric();
    }

    private static BigDecimal rounded(Object value, int scale) {
        return exact(value).setScale(scale, RoundingMode.HALF_UP);
    }
}
