package io.minitable.types.numeric;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.minitable.core.Numerics;
import io.minitable.core.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.IntFunction;

/** Logarithms and powers of numerics. PostgreSQL guesses a result's size, and gives it a scale for 16 significant digits. */
final class Logarithms {
    private static final int SIGNIFICANT_DIGITS = 16;
    private static final int MAX_DIGITS = 1_000;
    private static final BigDecimal NEAR_ONE = new BigDecimal("0.1");

    /** A result is rounded to so many more digits first, which puts one that is exactly half way there. */
    private static final int GUARD_DIGITS = 10;

    private Logarithms() {}

    static BigDecimal ln(BigDecimal value) {
        return rounded(placeOfLn(value), value.scale(), scale -> {
            FixedPoint fixed = FixedPoint.ofDigits(scale);
            return fixed.decimal(ln(fixed, value), scale);
        });
    }

    private static BigInteger ln(FixedPoint fixed, BigDecimal value) {
        return fixed.ln(value, log10(value) * Math.log(10));
    }

    static BigDecimal log(BigDecimal base, BigDecimal value) {
        int place = placeOfLn(value) - placeOfLn(base);
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw new SqlState("22012").error("division by zero");
        }
        return rounded(place, Math.max(base.scale(), value.scale()), scale -> {
            // A small divisor has fewer significant digits than digits after its point.
            FixedPoint fixed = FixedPoint.ofDigits(scale + Math.max(place, 0) - placeOfLn(base));
            return new BigDecimal(ln(fixed, value))
                    .divide(new BigDecimal(ln(fixed, base)), scale, RoundingMode.HALF_UP);
        });
    }

    static BigDecimal exp(BigDecimal power) {
        int place = (int) (power.doubleValue() * Math.log10(Math.E));
        return rounded(place, power.scale(), scale -> {
            FixedPoint fixed = FixedPoint.ofDigits(scale + place);
            return fixed.exp(fixed.of(power), scale);
        });
    }

    static BigDecimal power(BigDecimal base, BigDecimal exponent) {
        boolean isWhole = BigDecimalMath.fractionalPart(exponent).signum() == 0;
        int leastScale = Math.max(base.scale(), exponent.scale());
        if (base.signum() == 0 && exponent.signum() < 0) {
            throw new SqlState("2201F").error("zero raised to a negative power is undefined");
        } else if (base.signum() < 0 && !isWhole) {
            throw new SqlState("2201F")
                    .error("a negative number raised to a non-integer power yields a complex result");
        } else if (base.signum() == 0) {
            return rounded(0, isWhole ? leastScale : 0, _ -> exponent.signum() == 0 ? BigDecimal.ONE : base);
        }
        int place = (int) (exponent.doubleValue() * log10(base.abs()));
        return rounded(place, leastScale, scale -> {
            if (isWhole) {
                return BigDecimalMath.pow(base, exponent, new MathContext(scale + place + GUARD_DIGITS));
            }
            FixedPoint fixed = FixedPoint.ofDigits(scale + place + Math.max(BigDecimalMath.exponent(exponent), 0));
            return fixed.exp(FixedPoint.times(ln(fixed, base), exponent), scale);
        });
    }

    /** The power of ten of the natural logarithm's first digit, roughly. */
    private static int placeOfLn(BigDecimal value) {
        if (value.signum() <= 0) {
            throw new SqlState("2201E")
                    .error("cannot take logarithm of " + (value.signum() == 0 ? "zero" : "a negative number"));
        }
        BigDecimal excess = value.subtract(BigDecimal.ONE);
        if (excess.abs().compareTo(NEAR_ONE) <= 0) {
            return excess.signum() == 0 ? 0 : BigDecimalMath.exponent(excess);
        }
        return (int) Math.log10(Math.abs(log10(value) * Math.log(10)));
    }

    private static double log10(BigDecimal value) {
        return BigDecimalMath.exponent(value)
                + Math.log10(BigDecimalMath.mantissa(value).doubleValue());
    }

    /** A result whose first digit is near this place. The function gives it to so many digits after the point. */
    private static BigDecimal rounded(int place, int leastScale, IntFunction<BigDecimal> result) {
        if (place > MAX_DIGITS) {
            throw Numerics.tooManyDigits();
        } else if (place < -MAX_DIGITS - 1) {
            return BigDecimal.valueOf(0, MAX_DIGITS);
        }
        int scale = Math.clamp(SIGNIFICANT_DIGITS - place, leastScale, MAX_DIGITS);
        return result.apply(scale + GUARD_DIGITS).setScale(scale, RoundingMode.HALF_UP);
    }
}
