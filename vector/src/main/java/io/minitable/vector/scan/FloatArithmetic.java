package io.minitable.vector.scan;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import com.google.common.math.LongMath;
import io.minitable.sql.compute.FloatBodies;
import io.minitable.vector.simd.DoubleLoops;
import java.math.BigDecimal;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * One of the four operators on floats, which fails as PostgreSQL's do. A {@code real} is computed as a double and then
 * rounded, which for these operators is the same as computing it as a {@code real}.
 */
final class FloatArithmetic implements Expression {
    /** What stands for a NULL, since no function fails for it. */
    private static final long HARMLESS = doubleToRawLongBits(1);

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
        other.replaceNulls(HARMLESS);
        boolean isSum = operator == '+' || operator == '-';
        if (isSum) {
            DoubleLoops.add(one.values, operator == '+' ? 1 : -1, other.values, out.values, out.count);
        } else if (operator == '*') {
            DoubleLoops.multiply(one.values, other.values, out.values, out.count);
        } else {
            DoubleLoops.divide(one.values, other.values, out.values, out.count);
        }
        if (real) {
            DoubleLoops.roundToReals(out.values, out.count);
        }
        if (!DoubleLoops.areFinite(out.values, out.count)
                || (!isSum && DoubleLoops.underflows(one.values, other.values, out.values, out.count))) {
            check(one.values, other.values);
        }
        return out;
    }

    private void check(long[] x, long[] y) {
        for (int i = 0; i < out.count; i++) {
            if (!out.isNull(i)) {
                var _ = FloatBodies.checked(
                        operator, longBitsToDouble(x[i]), longBitsToDouble(y[i]), longBitsToDouble(out.values[i]));
            }
        }
    }

    @Override
    public Expression index() {
        return right instanceof Fixed ? left.index() : this;
    }

    /** A whole number, or a fixed numeric of a scale, as the nearest double. */
    record FromInteger(Expression operand, int scale) implements Expression {
        private static final long EXACT = 1L << 53;
        private static final double[] UNITS = IntStream.rangeClosed(0, Limits.LONG_DIGITS)
                .mapToDouble(scale -> (double) LongMath.pow(10, scale))
                .toArray();

        static double nearest(long value, int scale) {
            return scale == 0
                    ? (double) value
                    : -EXACT < value && value < EXACT && scale < UNITS.length
                            ? value / UNITS[scale]
                            : BigDecimal.valueOf(value, scale).doubleValue();
        }

        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            if (scale == 0) {
                DoubleLoops.fromWhole(values, vector.count);
            } else if (scale < UNITS.length && vector.liesWithin(1 - EXACT, EXACT - 1)) {
                DoubleLoops.fromWhole(values, UNITS[scale], vector.count);
            } else {
                for (int i = 0; i < vector.count; i++) {
                    values[i] = doubleToRawLongBits(nearest(values[i], scale));
                }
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

    /** A function of one double, with its name in SQL. */
    record Unary(String name, DoubleUnaryOperator function, Expression operand) implements Expression {
        static final Set<String> ROUNDINGS = Set.of("floor", "ceil", "round", "trunc", "sign");

        /** Whether it takes longer than a look-up. */
        boolean isDear() {
            return !ROUNDINGS.contains(name)
                    && !Set.of("-", "abs", "sqrt", "degrees", "radians").contains(name);
        }

        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            switch (name) {
                case "floor" -> DoubleLoops.floor(values, vector.count);
                case "abs" -> DoubleLoops.abs(values, vector.count);
                default -> {
                    vector.replaceNulls(HARMLESS);
                    for (int i = 0; i < vector.count; i++) {
                        values[i] = doubleToRawLongBits(function.applyAsDouble(longBitsToDouble(values[i])));
                    }
                }
            }
            return vector.unbounded();
        }

        @Override
        public Expression index() {
            return ROUNDINGS.contains(name) ? new Ordinal(this) : this;
        }
    }

    /**
     * Numbers the doubles that are whole, so that the bins of a histogram need no hashing: 1 is 1, 0 is 0, -0 is -1, and -1 is -2.
     * Huge ones and NaN get a number that is too large for any index.
     */
    private record Ordinal(Expression whole) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = whole.evaluate(batch);
            long[] values = vector.values;
            vector.replaceNullsByAValue();
            for (int i = 0, count = vector.count; i < count; i++) {
                double value = longBitsToDouble(values[i]);
                values[i] = Math.abs(value) < 0x1p53 ? (long) value + (values[i] >> 63) : Long.MAX_VALUE;
            }
            return vector.unbounded();
        }
    }

    /**
     * One of the powers whose sums give a sum its bounds. It never fails.
     *
     * @param ofSize whether the sign is dropped first, in which case every power of 0 is 0
     */
    record Power(Expression operand, double exponent, boolean ofSize) implements Expression {
        static boolean takes(double exponent, boolean ofSize) {
            return exponent == 1 || exponent == 2 || exponent == 3 || (ofSize && (exponent == 0 || exponent == 0.5));
        }

        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            if (ofSize) {
                DoubleLoops.abs(values, vector.count);
            }
            if (exponent == 0) {
                DoubleLoops.oneUnlessZero(values, vector.count);
            } else if (exponent == 0.5) {
                DoubleLoops.root(values, vector.count);
            } else if (exponent == 2) {
                DoubleLoops.multiply(values, values, values, vector.count);
            } else if (exponent == 3) {
                DoubleLoops.cube(values, vector.count);
            }
            return vector.unbounded();
        }
    }

    /** A function of two doubles. */
    record Binary(DoubleBinaryOperator function, Expression left, Expression right) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector result = left.evaluate(batch);
            Vector other = right.evaluate(batch);
            other.addNulls(result);
            other.replaceNulls(HARMLESS);
            result.addNulls(other);
            long[] a = result.values;
            long[] b = other.values;
            for (int i = 0; i < result.count; i++) {
                a[i] = doubleToRawLongBits(function.applyAsDouble(longBitsToDouble(a[i]), longBitsToDouble(b[i])));
            }
            return result.unbounded();
        }
    }

    /** A quotient of doubles that is NULL where the divisor is zero. */
    record Ratio(Expression left, Expression right) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector result = left.evaluate(batch);
            Vector other = right.evaluate(batch);
            result.addNulls(other);
            for (int i = 0; i < result.count; i++) {
                double divisor = longBitsToDouble(other.values[i]);
                result.values[i] = doubleToRawLongBits(longBitsToDouble(result.values[i]) / divisor);
                if (divisor == 0) {
                    result.setNull(i);
                }
            }
            return result.unbounded();
        }
    }
}
