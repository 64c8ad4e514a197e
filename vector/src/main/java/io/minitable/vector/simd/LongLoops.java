package io.minitable.vector.simd;

import static io.minitable.vector.simd.Species.COMPRESSES;
import static io.minitable.vector.simd.Species.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Loops over numbers that the JIT compiler does not vectorize by itself. */
public final class LongLoops {
    /** Whole numbers below this are the low bits of the double that is greater by this. */
    public static final long EXACT_IN_DOUBLES = 1L << 52;

    private static final long EXACT_BITS = Double.doubleToLongBits(0x1p52);

    private LongLoops() {}

    /**
     * Replaces each value by {@code base + (value + shift) / divisor}, and says how many it has done; the last few may be left.
     * The dividends are not negative, and they and the divisor are below half of {@link #EXACT_IN_DOUBLES}. So the nearest whole
     * number to the product with the reciprocal is the quotient or one more, and multiplying back tells which.
     */
    public static int divide(long[] values, int count, long shift, long divisor, long base) {
        double by = (double) divisor;
        double reciprocal = 1 / by;
        int end = LONGS.loopBound(count);
        for (int i = 0; i < end; i += LONGS.length()) {
            DoubleVector dividend = LongVector.fromArray(LONGS, values, i)
                    .add(shift + EXACT_BITS)
                    .reinterpretAsDoubles()
                    .sub(0x1p52);
            DoubleVector nearest = dividend.mul(reciprocal).add(0x1p52);
            LongVector over = dividend.sub(nearest.sub(0x1p52).mul(by))
                    .reinterpretAsLongs()
                    .lanewise(VectorOperators.LSHR, 63);
            nearest.reinterpretAsLongs().sub(over).add(base - EXACT_BITS).intoArray(values, i);
        }
        return end;
    }

    /** Gives one value to those of the 64 places from one on that a word has the bits of. */
    public static void fill(long[] values, int from, long word, long value) {
        if (COMPRESSES && Long.bitCount(word) > 4 && from + Long.SIZE <= values.length) {
            for (int i = 0; i < Long.SIZE; i += LONGS.length()) {
                LongVector.fromArray(LONGS, values, from + i)
                        .blend(value, VectorMask.fromLong(LONGS, word >>> i))
                        .intoArray(values, from + i);
            }
            return;
        }
        for (long left = word; left != 0; left &= left - 1) {
            values[from + Long.numberOfTrailingZeros(left)] = value;
        }
    }
}
