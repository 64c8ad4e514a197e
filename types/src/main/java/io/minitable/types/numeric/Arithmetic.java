package io.minitable.types.numeric;

import com.google.common.math.IntMath;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The operations on numerics for which PostgreSQL chooses a scale of its own, from the sizes of the operands. */
public final class Arithmetic {
    private static final int SIGNIFICANT_DIGITS = 16;
    private static final int MAX_SCALE = 1_000;

    /** PostgreSQL stores a numeric in groups of four digits, counted from the point. */
    private static final int GROUP_DIGITS = 4;

    private static final int GROUP = 10_000;

    private Arithmetic() {}

    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        requireNonZero(divisor);
        return dividend.divide(divisor, scaleOfQuotient(dividend, divisor), RoundingMode.HALF_UP);
    }

    /** It gives the quotient at least 16 significant digits. */
    public static int scaleOfQuotient(BigDecimal dividend, BigDecimal divisor) {
        return scaleOfQuotient(
                group(dividend) * GROUP + leadingGroup(dividend),
                group(divisor) * GROUP + leadingGroup(divisor),
                Math.max(dividend.scale(), divisor.scale()));
    }

    /** The same for two numerics that are not negative, given without their points. */
    public static int scaleOfQuotient(long dividend, int dividendScale, long divisor, int divisorScale) {
        return scaleOfQuotient(
                size(dividend, dividendScale), size(divisor, divisorScale), Math.max(dividendScale, divisorScale));
    }

    /** A size is the place of the first group times {@link #GROUP}, plus that group. */
    private static int scaleOfQuotient(int dividendSize, int divisorSize, int leastScale) {
        int group = Math.floorDiv(dividendSize - divisorSize - 1, GROUP);
        return Math.min(Math.max(SIGNIFICANT_DIGITS - GROUP_DIGITS * group, leastScale), MAX_SCALE);
    }

    private static int size(long units, int scale) {
        int group = Math.floorDiv(-scale, GROUP_DIGITS);
        int padding = IntMath.pow(10, Math.floorMod(-scale, GROUP_DIGITS));
        if (units < GROUP / padding) {
            return units == 0 ? 0 : group * GROUP + (int) units * padding;
        }
        long leading = units / (GROUP / padding);
        for (group++; leading >= GROUP; group++) {
            leading /= GROUP;
        }
        return group * GROUP + (int) leading;
    }

    public static BigDecimal remainder(BigDecimal dividend, BigDecimal divisor) {
        requireNonZero(divisor);
        return dividend.remainder(divisor).setScale(Math.max(dividend.scale(), divisor.scale()), RoundingMode.DOWN);
    }

    static BigDecimal root(BigDecimal value) {
        if (value.signum() < 0) {
            throw negativeRoot();
        }
        int scale = Math.max(SIGNIFICANT_DIGITS - (2 * group(value) + 1), value.scale());
        return root(value, Math.min(scale, MAX_SCALE));
    }

    static BigDecimal root(BigDecimal value, int scale) {
        var enough = new MathContext(value.precision() + scale + 2, RoundingMode.DOWN);
        return value.sqrt(enough).setScale(scale, RoundingMode.HALF_UP);
    }

    /** The divisor is the count for a population, and one less for a sample. */
    static BigDecimal variance(BigDecimal count, BigDecimal sum, BigDecimal squares, BigDecimal divisor) {
        BigDecimal spread = count.multiply(squares).subtract(sum.multiply(sum));
        return spread.signum() == 0 ? BigDecimal.ZERO : divide(spread, count.multiply(divisor));
    }

    /** A numeric has no negative scale: 1,200 rounded to hundreds keeps its zeros. */
    public static BigDecimal cut(BigDecimal value, int digits, RoundingMode mode) {
        // Past these, the result is zero or has too many digits anyway.
        int scale = Math.clamp(digits, -MAX_SCALE - 1, MAX_SCALE + 1);
        return value.setScale(scale, mode).setScale(Math.max(scale, 0), mode);
    }

    /** Checks the arguments of {@code width_bucket}. */
    public static void requireBuckets(boolean isCountPositive, boolean boundsDiffer) {
        if (!isCountPositive || !boundsDiffer) {
            throw new SqlState("2201G")
                    .error(
                            isCountPositive
                                    ? "lower bound cannot equal upper bound"
                                    : "count must be greater than zero");
        }
    }

    private static void requireNonZero(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw divisionByZero();
        }
    }

    public static MinitableException divisionByZero() {
        return new SqlState("22012").error("division by zero");
    }

    public static MinitableException negativeRoot() {
        return new SqlState("2201F").error("cannot take square root of a negative number");
    }

    /** The place of the first group that is not zero: 0 for the units to the thousands, -1 just after the point. */
    private static int group(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGITS);
    }

    private static int leadingGroup(BigDecimal value) {
        return value.abs().movePointLeft(GROUP_DIGITS * group(value)).intValue();
    }
}
