package io.minitable.types.numeric;

import io.minitable.core.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts a numeric into <em>limbs</em>: runs of 18 digits, counted from the point, each with the sign of the whole. The sums of the limbs
 * of many numerics give their exact sum.
 */
public final class Limbs {
    public static final int DIGITS = 18;

    /** A minus or a zero, and then the digits. */
    public static final int FIELD_LENGTH = DIGITS + 1;

    private static final BigInteger LIMB = BigInteger.TEN.pow(DIGITS);

    private Limbs() {}

    /** Fields of one length: the value's scale, and then so many limbs before and after the point. */
    public static String cut(BigDecimal value, int whole, int fraction) {
        long[] fields = new long[1 + whole + fraction];
        cut(value, fraction, fields);
        char[] text = new char[fields.length * FIELD_LENGTH];
        Arrays.fill(text, '0');
        for (int field = 0; field < fields.length; field++) {
            text[field * FIELD_LENGTH] = fields[field] < 0 ? '-' : '0';
            int place = (field + 1) * FIELD_LENGTH;
            for (long rest = Math.abs(fields[field]); rest > 0; rest /= 10) {
                text[--place] = (char) ('0' + rest % 10);
            }
        }
        return new String(text);
    }

    /** Fills an array with the same fields as numbers. */
    public static void cut(BigDecimal value, int fraction, long[] fields) {
        Arrays.fill(fields, 0);
        fields[0] = value.scale();
        int used = Math.ceilDiv(value.scale(), DIGITS);
        BigInteger rest =
                value.setScale(used * DIGITS, RoundingMode.UNNECESSARY).unscaledValue();
        for (int field = fields.length - 1 - fraction + used;
                used <= fraction && field > 0 && rest.signum() != 0;
                field--) {
            BigInteger[] parts = rest.divideAndRemainder(LIMB);
            fields[field] = parts[1].longValue();
            rest = parts[0];
        }
        if (used > fraction || rest.signum() != 0) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "an exact sum of numerics with so many digits is not supported: round them, or cast them to float8");
        }
    }

    /** The sum, from the sums of the limbs, of which the last so many follow the point, and the largest scale of its addends. */
    static BigDecimal joined(List<BigDecimal> sums, int fraction, int scale) {
        BigDecimal total = BigDecimal.ZERO;
        for (BigDecimal sum : sums) {
            total = total.movePointRight(DIGITS).add(sum);
        }
        return total.movePointLeft(fraction * DIGITS).setScale(scale, RoundingMode.UNNECESSARY);
    }
}
