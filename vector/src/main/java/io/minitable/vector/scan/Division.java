package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.sql.function.Quotient;
import io.minitable.vector.simd.LongLoops;
import java.math.RoundingMode;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Divides by a positive constant. The loop multiplies, as that is several times quicker.
 *
 * @param ofNumeric for a quotient of numerics, which is {@linkplain Quotient#ONCE_ROUNDED rounded twice}: its value for one dividend
 */
record Division(
        Expression operand,
        long divisor,
        RoundingMode rounding,
        @Nullable LongUnaryOperator ofNumeric) implements Expression {
    private static final long SAFE = 1L << 61;

    Division(Expression operand, long divisor, RoundingMode rounding) {
        this(operand, divisor, rounding, null);
    }

    @Override
    public Vector evaluate(Selection batch) {
        Vector vector = operand.evaluate(batch);
        if (!isQuick(vector) || (ofNumeric != null && isHuge(vector))) {
            vector.tighten();
        }
        if (ofNumeric != null && isHuge(vector)) {
            return ofHuge(vector, ofNumeric);
        }
        long low = LongMath.divide(vector.min, divisor, rounding);
        long high = LongMath.divide(vector.max, divisor, rounding);
        if (low == high) {
            return vector.fill(low);
        }
        if (isQuick(vector)) {
            long bias = switch (rounding) {
                case CEILING -> divisor - 1;
                case HALF_UP -> divisor / 2;
                default -> 0;
            };
            floor(
                    vector.values,
                    vector.count,
                    bias - low * divisor,
                    low,
                    high - low < LongLoops.EXACT_IN_DOUBLES / 2 / divisor);
        } else {
            for (int i = 0; i < vector.count; i++) {
                vector.values[i] = LongMath.divide(vector.values[i], divisor, rounding);
            }
        }
        return vector.bounded(low, high);
    }

    private static boolean isHuge(Vector vector) {
        return vector.min <= -Quotient.ONCE_ROUNDED || vector.max >= Quotient.ONCE_ROUNDED;
    }

    /** Only a dividend next to a whole or a half of the divisor can be carried across. */
    private Vector ofHuge(Vector vector, LongUnaryOperator exact) {
        long low = Long.MAX_VALUE;
        long high = Long.MIN_VALUE;
        for (int i = 0; i < vector.count; i++) {
            long value = vector.values[i];
            long past = Long.remainderUnsigned(2 * Math.abs(value % divisor), divisor);
            boolean isClear = Math.min(past, divisor - past) > Math.abs(value / Quotient.ONCE_ROUNDED);
            vector.values[i] = isClear ? LongMath.divide(value, divisor, rounding) : exact.applyAsLong(value);
            low = Math.min(low, vector.values[i]);
            high = Math.max(high, vector.values[i]);
        }
        return vector.bounded(low, high);
    }

    /** Of a function that has an index, that is cheaper to compute and has few values too. */
    @Override
    public Expression index() {
        return SharedValues.kernelOf(operand) instanceof Expression.Mapped ? operand.index() : this;
    }

    private boolean isQuick(Vector vector) {
        boolean symmetric = rounding == RoundingMode.DOWN || rounding == RoundingMode.HALF_UP;
        return vector.min >= (symmetric ? 0 : -SAFE) && vector.max < SAFE && divisor < SAFE;
    }

    /** {@code shift} makes every value positive. The reciprocal is rounded down, so a quotient is at most one short. */
    private void floor(long[] values, int count, long shift, long base, boolean isSmall) {
        long by = divisor;
        long reciprocal = Long.divideUnsigned(-1, by);
        for (int i = isSmall ? LongLoops.divide(values, count, shift, by, base) : 0; i < count; i++) {
            long value = values[i] + shift;
            long quotient = Math.unsignedMultiplyHigh(value, reciprocal);
            values[i] = base + quotient + ((by - 1 - (value - quotient * by)) >>> 63);
        }
    }

    /** What is left over a multiple of a positive constant, such as the hour of the day. It is never negative. */
    record Remainder(Expression operand, long divisor) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            long reciprocal = Long.divideUnsigned(-1, divisor);
            for (int i = 0; i < vector.count; i++) {
                long value = values[i];
                long over = value - (Math.unsignedMultiplyHigh(value, reciprocal) + 1) * divisor;
                values[i] = value < 0 ? Math.floorMod(value, divisor) : over + (divisor & over >> 63);
            }
            return vector.bounded(0, divisor - 1);
        }
    }
}
