package io.minitable.query.evaluate;

import io.minitable.sql.emit.EngineValues;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The forms of values in the evaluator's rows, their order and their equality. */
final class Operands {
    private Operands() {}

    /** A value of a read or a constant, in the evaluator's form. */
    static @Nullable Object of(@Nullable Object value, SqlType type) {
        return switch (value) {
            case null -> null;
            case Long _, String _, Double _ -> value;
            case Integer _, Short _ -> ((Number) value).longValue();
            case BigInteger huge -> huge.bitLength() < Long.SIZE ? (Object) huge.longValue() : new BigDecimal(huge);
            case BigDecimal decimal when type.isFixedNumeric() -> Arithmetic.widened(decimal, type);
            case Instant instant -> {
                LeftToEngine.unless(!instant.equals(Instant.MAX) && !instant.equals(Instant.MIN));
                yield LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
            }
            default -> EngineValues.toEngine(value, type);
        };
    }

    static int compare(Object one, Object other) {
        if (one instanceof Long whole && other instanceof Long otherWhole) {
            return Long.compare(whole, otherWhole);
        } else if (one instanceof NearlyKnown quotient) {
            return quotient.compareTo((NearlyKnown) other);
        } else if (one instanceof Number number && other instanceof Number otherNumber) {
            if (one instanceof Double || other instanceof Double) {
                return ValueOrder.compare(number.doubleValue(), otherNumber.doubleValue());
            }
            LeftToEngine.unless(one instanceof Float == other instanceof Float);
        } else {
            LeftToEngine.unless(one.getClass() == other.getClass() && isOrdered(one));
        }
        return ValueOrder.compare(one, other);
    }

    private static boolean isOrdered(Object value) {
        return value instanceof String
                || value instanceof LocalDateTime
                || value instanceof LocalDate
                || value instanceof Boolean;
    }

    /** An object that equals that of another value of the type exactly when SQL groups the two together. */
    static @Nullable Object key(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case String _, Long _, UUID _ -> value;
            // Adding zero turns -0 into 0.
            case Double _, Float _ -> ((Number) value).doubleValue() + 0.0;
            case BigDecimal decimal -> {
                BigDecimal least = decimal.scale() == 0 ? decimal : decimal.stripTrailingZeros();
                yield least.scale() <= 0 && least.toBigInteger().bitLength() < Long.SIZE
                        ? (Object) least.longValue()
                        : least.stripTrailingZeros();
            }
            default -> {
                LeftToEngine.unless(isOrdered(value));
                yield value;
            }
        };
    }
}
