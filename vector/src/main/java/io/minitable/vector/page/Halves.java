package io.minitable.vector.page;

import java.math.BigInteger;

/** A number of up to 38 digits as two {@code long}s: its signed low half, plus its high one times 2 to the 64th. */
public final class Halves {
    private Halves() {}

    public static BigInteger joined(long low, long high) {
        return BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low));
    }

    /** What adding two low halves carries into the high one. */
    public static long carryOf(long low, long other) {
        long sum = low + other;
        return ((low ^ sum) & (other ^ sum)) < 0 ? Long.signum(other) : 0;
    }

    /** The high half of a product. */
    public static long highOfProduct(long one, long other) {
        return Math.multiplyHigh(one, other) + ((one * other) >>> 63);
    }

    /** It is 0 exactly if the number fits a {@code long}. The low half is the number's {@code longValue}. */
    public static long highOf(BigInteger number) {
        return number.shiftRight(Long.SIZE).longValue() + (number.longValue() >>> 63);
    }
}
