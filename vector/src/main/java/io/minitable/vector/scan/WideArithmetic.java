package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Halves;
import java.math.BigInteger;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A sum, a difference or a product of numerics in {@linkplain Halves halves}, without their points. */
final class WideArithmetic implements Expression {
    /** A high half that is smaller than this has not been saturated on its way. */
    private static final long SAFE_HIGH = 1L << 61;

    private final char operator;
    private final Expression left;
    private final Expression right;
    private final SqlType type;
    private final BigInteger limit;

    /** A number whose high half is smaller than this fits the type. */
    private final long clearHigh;

    private WideArithmetic(char operator, Expression left, Expression right, SqlType type) {
        this.operator = operator;
        this.left = left;
        this.right = right;
        this.type = type;
        this.limit = BigInteger.TEN.pow(type.precision());
        this.clearHigh = Math.min(Halves.highOf(limit), SAFE_HIGH);
    }

    /** The kernel of an operator or a cast whose type is wide, or null. */
    static @Nullable Expression of(Scalar scalar, Compiler compiler) {
        List<Scalar> operands = scalar.children();
        SqlType type = scalar.type();
        if (!operands.stream().allMatch(operand -> Numbers.isExact(operand.type()))) {
            return null;
        } else if (PlanFunction.EXACT_PRODUCT.is(scalar)
                || (scalar instanceof Call call && call.name().equals("*"))) {
            return new WideArithmetic(
                    '*', compiler.value(operands.getFirst()), compiler.value(operands.getLast()), type);
        } else if (!operands.stream().allMatch(operand -> canRescale(operand, type))) {
            return null;
        } else if (scalar instanceof Cast || FinalFunction.STORED.is(scalar)) {
            return rescaled(operands.getFirst(), type, compiler);
        }
        return scalar instanceof Call call
                        && operands.size() == 2
                        && call.name().matches("[-+]")
                ? new WideArithmetic(
                        call.name().charAt(0),
                        rescaled(operands.getFirst(), type, compiler),
                        rescaled(operands.getLast(), type, compiler),
                        type)
                : null;
    }

    private static boolean canRescale(Scalar value, SqlType type) {
        return value.type().scale() <= type.scale()
                && type.scale() - value.type().scale() <= Limits.LONG_DIGITS;
    }

    private static Expression rescaled(Scalar value, SqlType type, Compiler compiler) {
        int shift = type.scale() - value.type().scale();
        return shift == 0 && value.type().precision() <= type.precision()
                ? compiler.value(value)
                : new WideArithmetic('*', compiler.value(value), new Fixed(LongMath.pow(10, shift)), type);
    }

    @Override
    public Vector evaluate(Selection batch) {
        Vector result = left.evaluate(batch);
        Vector other = right.evaluate(batch);
        result.addNulls(other);
        long[] otherHighs = other.isWide ? other.highs : Vector.ZEROS;
        if (operator == '*') {
            multiply(result.widen(), other.values, otherHighs);
        } else {
            add(result.widen(), other.values, otherHighs);
        }
        return result;
    }

    private void multiply(Vector result, long[] otherLows, long[] otherHighs) {
        long[] lows = result.values;
        long[] highs = result.highs;
        for (int i = 0; i < result.count; i++) {
            long low = lows[i] * otherLows[i];
            long high = Math.multiplyHigh(lows[i], otherLows[i]) + (low >>> 63);
            if ((highs[i] | otherHighs[i]) != 0) {
                long crossed = highs[i] == 0
                        ? LongMath.saturatedMultiply(lows[i], otherHighs[i])
                        : LongMath.saturatedMultiply(highs[i], otherLows[i]);
                high = highs[i] != 0 && otherHighs[i] != 0 ? SAFE_HIGH : LongMath.saturatedAdd(high, crossed);
            }
            store(result, i, low, high, otherLows[i], otherHighs[i]);
        }
    }

    private void add(Vector result, long[] otherLows, long[] otherHighs) {
        long[] lows = result.values;
        long negate = operator == '-' ? -1 : 0;
        for (int i = 0; i < result.count; i++) {
            long term = otherLows[i] ^ negate;
            long low = lows[i] + term - negate;
            long carry = ((lows[i] ^ low) & (term ^ low)) < 0 ? (term >> 63) | 1 : 0;
            long high = LongMath.saturatedAdd(result.highs[i] + carry, (otherHighs[i] ^ negate) - negate);
            store(result, i, low, high, otherLows[i], otherHighs[i]);
        }
    }

    /** Halves that come near the type's limit may have overflowed, so such a row is computed again. */
    private void store(Vector result, int position, long low, long high, long otherLow, long otherHigh) {
        if (-clearHigh < high && high < clearHigh) {
            result.values[position] = low;
            result.highs[position] = high;
        } else if (!result.isNull(position)) {
            BigInteger one = Halves.joined(result.values[position], result.highs[position]);
            BigInteger other = Halves.joined(otherLow, otherHigh);
            BigInteger exact =
                    operator == '*' ? one.multiply(other) : operator == '+' ? one.add(other) : one.subtract(other);
            if (exact.abs().compareTo(limit) >= 0) {
                throw Limits.of(type).outOfRange();
            }
            result.values[position] = exact.longValue();
            result.highs[position] = Halves.highOf(exact);
        }
    }

    /** A comparison of two numerics of one scale, as 0 or 1. */
    record Comparison(IntPredicate holds, Expression left, Expression right) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector result = left.evaluate(batch).widen();
            Vector other = right.evaluate(batch).widen();
            result.addNulls(other);
            long outcomes = (holds.test(-1) ? 1 : 0) | (holds.test(0) ? 2 : 0) | (holds.test(1) ? 4 : 0);
            for (int i = 0; i < result.count; i++) {
                int order = result.highs[i] == other.highs[i]
                        ? Long.compare(result.values[i], other.values[i])
                        : Long.compare(result.highs[i], other.highs[i]);
                result.values[i] = (outcomes >>> (Integer.signum(order) + 1)) & 1;
            }
            result.isWide = false;
            return result.bounded(0, 1);
        }
    }
}
