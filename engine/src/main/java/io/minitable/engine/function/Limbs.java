package io.minitable.engine.function;

import io.minitable.core.SqlState;
import java.math.BigDecimal;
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

    private Limbs() {}

    /** Fields of one length: the value's scale, and then so many limbs before and after the point. */
    public static String cut(BigDecimal value, int whole, int fraction) {
        int scale = value.scale();
        String digits = value.unscaledValue().abs().toString();
        int first = whole * DIGITS - (digits.length() - scale);
        if (first < 0 || scale > fraction * DIGITS) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "an exact sum of numerics with so many digits is not supported: round them, or cast them to float8");
        }
        char[] fields = new char[(1 + whole + fraction) * FIELD_LENGTH];
        Arrays.fill(fields, '0');
        for (int place = FIELD_LENGTH - 1, rest = scale; rest > 0; place--, rest /= 10) {
            fields[place] = (char) ('0' + rest % 10);
        }
        for (int i = 0; i < digits.length(); i++) {
            int start = (1 + (first + i) / DIGITS) * FIELD_LENGTH;
            fields[start] = value.signum() < 0 ? '-' : '0';
            fields[start + 1 + (first + i) % DIGITS] = digits.charAt(i);
        }
        return new String(fields);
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
