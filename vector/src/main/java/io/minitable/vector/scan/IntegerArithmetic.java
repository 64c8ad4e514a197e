package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.sql.compute.IntegerBodies;

/** An operator on two whole numbers. The bounds of a batch mostly show that no row can overflow, so none is checked. */
record IntegerArithmetic(Operator operator, Expression left, Expression right, Limits limits) implements Expression {
    enum Operator {
        ADD('+'),
        SUBTRACT('-'),
        MULTIPLY('*'),
        DIVIDE('/'),
        REMAINDER('%'),
        AND('&'),
        /** This and the next ignore a NULL. */
        LEAST('<'),
        GREATEST('>');

        private final char symbol;

        Operator(char symbol) {
            this.symbol = symbol;
        }
    }

    @Override
    public Vector evaluate(Selection batch) {
        Vector result = left.evaluate(batch);
        Vector other = right.evaluate(batch);
        if (operator == Operator.LEAST || operator == Operator.GREATEST) {
            return extreme(result, other);
        }
        result.addNulls(other);
        return unchecked(result, other) ? result : checked(result, other);
    }

    private boolean unchecked(Vector result, Vector other) {
        long[] a = result.values;
        long[] b = other.values;
        int count = result.count;
        if (operator == Operator.AND) {
            for (int i = 0; i < count; i++) {
                a[i] &= b[i];
            }
            result.unbounded();
            return true;
        }
        if (operator == Operator.DIVIDE || operator == Operator.REMAINDER) {
            return false;
        }
        long reach = reach(result, other);
        if (!limits.surelyHold(-reach, reach)) {
            result.tighten();
            other.tighten();
            reach = reach(result, other);
        }
        if (!limits.surelyHold(-reach, reach)) {
            return false;
        }
        if (operator == Operator.MULTIPLY) {
            result.bounded(result.min >= 0 && other.min >= 0 ? 0 : -reach, reach);
            for (int i = 0; i < count; i++) {
                a[i] *= b[i];
            }
        } else {
            long negate = operator == Operator.SUBTRACT ? -1 : 0;
            result.bounded(
                    result.min + (negate == 0 ? other.min : -other.max),
                    result.max + (negate == 0 ? other.max : -other.min));
            for (int i = 0; i < count; i++) {
                a[i] += (b[i] ^ negate) - negate;
            }
        }
        return true;
    }

    /** No result is further from 0 than this. */
    private long reach(Vector one, Vector other) {
        return operator == Operator.MULTIPLY
                ? LongMath.saturatedMultiply(reach(one), reach(other))
                : LongMath.saturatedAdd(reach(one), reach(other));
    }

    private static long reach(Vector vector) {
        return Math.max(LongMath.saturatedSubtract(0, vector.min), vector.max);
    }

    private Vector checked(Vector result, Vector other) {
        try {
            for (int i = 0; i < result.count; i++) {
                result.values[i] = result.isNull(i)
                        ? 0
                        : limits.checked(IntegerBodies.apply(operator.symbol, result.values[i], other.values[i]));
            }
        } catch (ArithmeticException overflow) {
            throw limits.overflow();
        }
        return result.unbounded();
    }

    private Vector extreme(Vector result, Vector other) {
        boolean least = operator == Operator.LEAST;
        result.replaceNulls(least ? Long.MAX_VALUE : Long.MIN_VALUE);
        other.replaceNulls(least ? Long.MAX_VALUE : Long.MIN_VALUE);
        long[] a = result.values;
        long[] b = other.values;
        for (int i = 0; i < result.count; i++) {
            a[i] = least ? Math.min(a[i], b[i]) : Math.max(a[i], b[i]);
        }
        for (int i = 0; i < result.nulls.length; i++) {
            result.nulls[i] &= other.nulls[i];
        }
        result.replaceNulls(0);
        return result.unbounded();
    }
}
