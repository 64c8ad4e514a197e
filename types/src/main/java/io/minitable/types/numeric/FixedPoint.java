package io.minitable.types.numeric;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * Logarithms and exponentials of whole numbers that count units of 2<sup>-bits</sup>. Rounding such a product is a shift, where
 * a decimal's is a division, and a sum of logarithms needs one in every row.
 */
record FixedPoint(int bits) {
    private static final double BITS_PER_DIGIT = Math.log(10) / Math.log(2);

    /** An exponent is halved until it is below 2⁻⁸, where few terms of the series count. */
    private static final int REDUCED_BITS = 8;

    /** A double's logarithm has about this many right bits after the point. */
    private static final int GUESSED_BITS = 48;

    /** The number {@code digits} × 2<sup>{@code shift}</sup>. */
    private record Binary(BigInteger digits, int shift) {}

    /** With errors well below the last of so many digits after the point. */
    static FixedPoint ofDigits(int digits) {
        return new FixedPoint(GUESSED_BITS + (int) (Math.max(digits, 0) * BITS_PER_DIGIT));
    }

    /** A double is near the logarithm, so the value over its exponential is 1 + t for a tiny t, whose series ends at once. */
    BigInteger ln(BigDecimal value, double guess) {
        BigInteger near =
                BigInteger.valueOf(Math.round(Math.scalb(guess, GUESSED_BITS))).shiftLeft(bits - GUESSED_BITS);
        Binary inverse = exp(near.negate());
        BigInteger excess = times(inverse.digits.shiftLeft(Math.max(inverse.shift + bits, 0)), value)
                .shiftRight(Math.max(-inverse.shift - bits, 0))
                .subtract(BigInteger.ONE.shiftLeft(bits));
        BigInteger sum = near;
        BigInteger power = excess;
        for (int term = 1; power.bitLength() > 0; term++) {
            sum = sum.add(power.divide(BigInteger.valueOf(term % 2 == 1 ? term : -term)));
            power = power.multiply(excess).shiftRight(bits);
        }
        return sum;
    }

    /** The exponential, with as many significant bits as the exponent has after its point. */
    BigDecimal exp(BigInteger exponent, int scale) {
        return decimal(exp(exponent), scale);
    }

    /** It sums the series for a fraction of the exponent, and squares that until it is whole again. */
    private Binary exp(BigInteger exponent) {
        int halvings = Math.max(exponent.bitLength() - bits, 0) + REDUCED_BITS;
        int width = bits + halvings;
        BigInteger sum = BigInteger.ONE.shiftLeft(width);
        BigInteger term = exponent;
        for (int order = 2; term.signum() != 0; order++) {
            sum = sum.add(term);
            term = term.multiply(exponent).shiftRight(width).divide(BigInteger.valueOf(order));
        }
        int shift = -width;
        for (int i = 0; i < halvings; i++) {
            BigInteger square = sum.multiply(sum);
            int dropped = square.bitLength() - width;
            sum = square.shiftRight(dropped);
            shift = 2 * shift + dropped;
        }
        return new Binary(sum, shift);
    }

    BigInteger of(BigDecimal value) {
        return times(BigInteger.ONE.shiftLeft(bits), value);
    }

    static BigInteger times(BigInteger number, BigDecimal factor) {
        return factor.multiply(new BigDecimal(number))
                .setScale(0, RoundingMode.DOWN)
                .unscaledValue();
    }

    BigDecimal decimal(BigInteger number, int scale) {
        return decimal(new Binary(number, -bits), scale);
    }

    /** The nearest. */
    private static BigDecimal decimal(Binary number, int scale) {
        BigInteger halves = new BigDecimal(number.digits)
                .movePointRight(scale)
                .toBigInteger()
                .shiftLeft(number.shift + 1);
        return new BigDecimal(halves.add(BigInteger.ONE).shiftRight(1), scale);
    }
}
