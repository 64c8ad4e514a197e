package io.minitable.vector.simd;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

/**
 * Arithmetic on the first {@code count} places of arrays that hold the bits of doubles. It checks nothing, so no loop has a
 * branch or a call. Each is a method, so that it is compiled by itself.
 */
public final class DoubleLoops {
    /** Added to a double without its sign, it reaches the sign's place only from an infinity or NaN. */
    private static final long LEAST_EXPONENT = 1L << 52;

    private DoubleLoops() {}

    /** {@code x + sign * y}, where the sign is 1 or -1. */
    public static void add(long[] x, double sign, long[] y, long[] out, int count) {
        for (int i = 0; i < count; i++) {
            out[i] = doubleToRawLongBits(longBitsToDouble(x[i]) + sign * longBitsToDouble(y[i]));
        }
    }

    public static void multiply(long[] x, long[] y, long[] out, int count) {
        for (int i = 0; i < count; i++) {
            out[i] = doubleToRawLongBits(longBitsToDouble(x[i]) * longBitsToDouble(y[i]));
        }
    }

    public static void divide(long[] x, long[] y, long[] out, int count) {
        for (int i = 0; i < count; i++) {
            out[i] = doubleToRawLongBits(longBitsToDouble(x[i]) / longBitsToDouble(y[i]));
        }
    }

    /** Gives each the value of the nearest {@code float}. */
    public static void roundToReals(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = doubleToRawLongBits((float) longBitsToDouble(values[i]));
        }
    }

    public static void floor(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = doubleToRawLongBits(Math.floor(longBitsToDouble(values[i])));
        }
    }

    public static void abs(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] &= Long.MAX_VALUE;
        }
    }

    public static void root(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = doubleToRawLongBits(Math.sqrt(longBitsToDouble(values[i])));
        }
    }

    public static void cube(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            double value = longBitsToDouble(values[i]);
            values[i] = doubleToRawLongBits(value * value * value);
        }
    }

    /** Of values without signs. */
    public static void oneUnlessZero(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = (-values[i] >> 63) & doubleToRawLongBits(1);
        }
    }

    /** Replaces whole numbers by the nearest doubles. */
    public static void fromWhole(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = doubleToRawLongBits((double) values[i]);
        }
    }

    /** Likewise, and divides them. */
    public static void fromWhole(long[] values, double divisor, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = doubleToRawLongBits((double) values[i] / divisor);
        }
    }

    public static boolean areFinite(long[] values, int count) {
        long signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= (values[i] & Long.MAX_VALUE) + LEAST_EXPONENT;
        }
        return signs >= 0;
    }

    /** Whether a result is zero although neither of its operands is. */
    public static boolean underflows(long[] x, long[] y, long[] results, int count) {
        long signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= ((results[i] & Long.MAX_VALUE) - 1) & -(x[i] & Long.MAX_VALUE) & -(y[i] & Long.MAX_VALUE);
        }
        return signs < 0;
    }
}
