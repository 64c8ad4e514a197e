package io.minitable.vector.scan;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.minitable.sql.function.Folding;
import io.minitable.types.SqlType;
import java.util.stream.DoubleStream;

/** Casts a float to a floating numeric, which keeps 15 digits of a double and 6 of a {@code real}. Ordinary sizes need no decimal. */
record SignificantDigits(Expression operand, boolean isReal) implements Expression {
    /** The powers of ten that a double holds exactly. */
    private static final double[] TENS =
            DoubleStream.iterate(1, power -> 10 * power).limit(23).toArray();

    @Override
    public Vector evaluate(Selection batch) {
        Vector vector = operand.evaluate(batch);
        vector.replaceNulls(0);
        for (int i = 0; i < vector.count; i++) {
            vector.values[i] = doubleToRawLongBits(rounded(longBitsToDouble(vector.values[i]), isReal));
        }
        return vector.unbounded();
    }

    /**
     * Scales the digits to a whole number. Rounding the product cannot carry it past a half, only onto one, and then its error says
     * which side it came from.
     */
    static double rounded(double value, boolean isReal) {
        int digits = isReal ? 6 : 15;
        double size = Math.abs(value);
        // The binary exponent gives the decimal one, or one less.
        int places = digits - 1 - ((Math.getExponent(size) * 1233) >> 12);
        if (places > 0 && places < TENS.length) {
            double unit = TENS[size * TENS[places] < TENS[digits] ? places : places - 1];
            double scaled = size * unit;
            double whole = Math.rint(scaled);
            if (Math.abs(scaled - whole) == 0.5) {
                whole = Math.rint(scaled + Math.signum(Math.fma(size, unit, -scaled)) / 2);
            }
            return Math.copySign(whole / unit, value);
        }
        Number given = isReal ? (Number) (float) value : (Number) value;
        return value == 0 ? 0 : ((Number) Folding.number(given, SqlType.FLOATING_NUMERIC)).doubleValue();
    }
}
