package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.types.SqlType;

/** The numbers that a type of the {@link Domain#INTEGER} domain can hold. */
record Limits(SqlType type, long min, long max) {
    static final int LONG_DIGITS = 18;
    static final String OUTGROWN = "wide numeric";
    static final Limits WIDE = of(SqlType.numeric(SqlType.MAX_DIGITS, 0));

    static Limits of(SqlType type) {
        return switch (type.kind()) {
            case INT2 -> new Limits(type, Short.MIN_VALUE, Short.MAX_VALUE);
            case INT4 -> new Limits(type, Integer.MIN_VALUE, Integer.MAX_VALUE);
            // The next days stand for the infinities.
            case DATE -> new Limits(type, 1 - Integer.MAX_VALUE, Integer.MAX_VALUE - 1);
            default -> {
                if (!type.isFixedNumeric() || isWide(type)) {
                    yield new Limits(type, Long.MIN_VALUE, Long.MAX_VALUE);
                }
                long largest = LongMath.pow(10, type.precision()) - 1;
                yield new Limits(type, -largest, largest);
            }
        };
    }

    /** Whether the type has values that a {@code long} does not. */
    static boolean isWide(SqlType type) {
        return type.isFixedNumeric() && type.precision() > LONG_DIGITS;
    }

    /** Whether all from one number to another fit, where the ends of {@code long} stand for what is beyond them. */
    boolean surelyHold(long low, long high) {
        return low >= min && high <= max && low != Long.MIN_VALUE && high != Long.MAX_VALUE;
    }

    long checked(long value) {
        if (value < min || value > max) {
            throw overflow();
        }
        return value;
    }

    /** For a result beyond these limits. A wide type may hold it even so. */
    RuntimeException overflow() {
        return isWide(type) ? new Unsupported(OUTGROWN) : outOfRange();
    }

    /** For a result that the type does not hold. */
    MinitableException outOfRange() {
        return switch (type.kind()) {
            case NUMERIC -> SqlState.NUMERIC_OUT_OF_RANGE.error("numeric field overflow");
            case INTERVAL -> SqlState.DATETIME_OVERFLOW.error("interval out of range");
            case DATE -> SqlState.DATETIME_OVERFLOW.error("date out of range");
            case TIMESTAMP, TIMESTAMPTZ -> SqlState.DATETIME_OVERFLOW.error("timestamp out of range");
            default -> SqlState.NUMERIC_OUT_OF_RANGE.error(type + " out of range");
        };
    }
}
