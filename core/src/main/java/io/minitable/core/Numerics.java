package io.minitable.core;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Reads and bounds the numerics that have no declared precision. */
public final class Numerics {
    public static final int MAX_DIGITS = 1_000;

    private Numerics() {}

    /** A numeric has no negative scale. */
    public static BigDecimal bounded(BigDecimal value) {
        if (value.scale() > MAX_DIGITS || (long) value.precision() - value.scale() > MAX_DIGITS) {
            throw tooManyDigits();
        }
        return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
    }

    public static BigDecimal parse(String text) {
        if (text.length() > 2 * MAX_DIGITS) {
            throw tooManyDigits();
        }
        try {
            return new BigDecimal(Spaces.trim(text));
        } catch (NumberFormatException malformed) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.error("invalid input syntax for type numeric: \"" + text + "\"");
        }
    }

    public static MinitableException tooManyDigits() {
        return SqlState.NUMERIC_OUT_OF_RANGE.error(
                "a numeric has more than " + MAX_DIGITS + " digits on one side of its point");
    }
}
