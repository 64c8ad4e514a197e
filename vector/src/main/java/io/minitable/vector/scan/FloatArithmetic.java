package io.minitable.vector.scan;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import com.google.common.math.LongMath;
import io.minitable.core.SqlState;
import java.math.BigDecimal;

/**
 * One of the four operators on floats, which fails as PostgreSQL's do. A {@code real} is computed as a double and then
 * rounded, which for these operators is the same as computing it as a {@code real}.
 */
final class FloatArithmetic implements Expression {
    private final char operator;
    private final Expression left;
    private final Expression right;
    private final boolean real;
    private final Vector out = new Vector();

    FloatArithmetic(char operator, Expression left, Expression right, boolean real) {
        this.operator = operator;
        this.left = left;
        this.right = right;
        this.real = real;
    }

    @Override
    public Vector evaluate(Selection batch) {
        Vector one = left.evaluate(batch);
        Vector other = right.evaluate(batch);
        out.reset(one.count).addNulls(one);
        out.addNulls(other);
        long[] a = one.values;
        long[] b = other.values;
        long[] results = out.values;
        for (int i = 0; i < out.count; i++) {
            double x = longBitsToDouble(a[i]);
            double y = longBitsToDouble(b[i]);
            double exact = operator == '/' ? x / y : operator == '*' ? x * y : operator == '+' ? x + y : x - y;
            double result = real ? (float) exact : exact;
            if ((!Double.isFinite(result) || result == 0) && !out.isNull(i)) {
                check(x, y, result);
            }
            results[i] = doubleToRawLongBits(result);
        }
        return out;
    }

    private void check(double x, double y, double result) {
        if (operator == '/' && y == 0 && !Double.isNaN(x)) {
            throw IntegerArithmetic.divisionByZero();
        }
        if (Double.isInfinite(result) && Double.isFinite(x) && Double.isFinite(y)) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error("value out of range: overflow");
        }
        if (result == 0 && (operator == '*' || operator == '/') && x != 0 && y != 0 && Double.isFinite(y)) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error("value out of range: underflow");
        }
    }

    @Override
    public Expression index() {
        return right instanceof Fixed ? left.index() : this;
    }

    /** A whole number, or a fixed numeric of a scale, as the nearest double. */
    record FromInteger(Expression operand, int scale) implements Expression {
        private static final long EXACT = 1L << 53;

        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            double unit = (double) LongMath.pow(10, scale);
            for (int i = 0; i < vector.count; i++) {
                long value = values[i];
                values[i] = doubleToRawLongBits(
                        scale == 0
                                ? (double) value
                                : -EXACT < value && value < EXACT
                                        ? value / unit
                                        : BigDecimal.valueOf(value, scale).doubleValue());
            }
            return vector.unbounded();
        }

        @Override
        public Expression index() {
            return operand.index();
        }
    }

    /** The nearest whole number, or the even one of two. */
    record ToInteger(Expression operand, Limits limits) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            vector.replaceNulls(0);
            long[] values = vector.values;
            double lowest = (double) limits.min();
            for (int i = 0; i < vector.count; i++) {
                double whole = Math.rint(longBitsToDouble(values[i]));
                if (!(whole >= lowest && whole < -lowest)) {
                    throw limits.overflow();
                }
                values[i] = (long) whole;
            }
            return vector.unbounded();
        }
    }

    /** The leading bits of a double's {@link Domain#order order}, by which quantiles are narrowed down. */
    record Bucket(Expression operand, int droppedBits) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            for (int i = 0; i < vector.count; i++) {
                values[i] = Domain.order(values[i]) >> droppedBits;
            }
            return vector.unbounded();
        }
    }

    /** {@code width_bucket}. NaN is above every bucket. */
    record WidthBucket(Expression operand, double low, double high, int count) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            for (int i = 0; i < vector.count; i++) {
                double below = Math.floor(count * ((longBitsToDouble(values[i]) - low) / (high - low)));
                values[i] = below < count ? Math.max(-1, (long) below) + 1 : count + 1;
            }
            return vector.bounded(0, count + 1);
        }
    }

    /** {@code least} or {@code greatest} of two, which ignore a NULL. */
    record Extreme(Expression left, Expression right, boolean least) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector result = left.evaluate(batch);
            Vector other = right.evaluate(batch);
            for (int i = 0; i < result.count; i++) {
                long one = Domain.order(result.values[i]);
                long two = Domain.order(other.values[i]);
                if (result.isNull(i) || (!other.isNull(i) && (least ? two < one : two > one))) {
                    result.values[i] = other.values[i];
                }
            }
            for (int i = 0; i < result.nulls.length; i++) {
                result.nulls[i] &= other.nulls[i];
            }
            return result.unbounded();
        }
    }

    /** A function of one float that never fails. */
    record Unary(Kind kind, Expression operand) implements Expression {
        enum Kind {
            FLOOR,
            CEIL,
            ROUND,
            ABS,
            NEGATE
        }

        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            for (int i = 0; i < vector.count; i++) {
                double value = longBitsToDouble(values[i]);
                values[i] = doubleToRawLongBits(
                        switch (kind) {
                            case FLOOR -> Math.floor(value);
                            case CEIL -> Math.ceil(value);
                            case ROUND -> Math.rint(value);
                            case ABS -> Math.abs(value);
                            case NEGATE -> -value;
                        });
            }
            return vector.unbounded();
        }
    }
}
