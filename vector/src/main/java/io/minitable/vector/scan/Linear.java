package io.minitable.vector.scan;

import com.google.common.math.LongMath;

/** {@code operand * factor + offset}: arithmetic with a constant, a change of scale or unit, or only a check of range. */
record Linear(Expression operand, long factor, long offset, Limits limits) implements Expression {
    @Override
    public Vector evaluate(Selection batch) {
        Vector vector = operand.evaluate(batch);
        if (!isSafe(vector)) {
            vector.tighten();
            if (!isSafe(vector)) {
                return checked(vector);
            }
        }
        long[] values = vector.values;
        long times = factor;
        long plus = offset;
        for (int i = 0, count = vector.count; i < count; i++) {
            values[i] = values[i] * times + plus;
        }
        long one = vector.min * times + plus;
        long other = vector.max * times + plus;
        return vector.bounded(Math.min(one, other), Math.max(one, other));
    }

    private boolean isSafe(Vector vector) {
        return isSafe(vector.min) && isSafe(vector.max);
    }

    private boolean isSafe(long value) {
        long product = LongMath.saturatedMultiply(value, factor);
        long result = LongMath.saturatedAdd(product, offset);
        return Limits.WIDE.surelyHold(product, product) && limits.surelyHold(result, result);
    }

    private Vector checked(Vector vector) {
        try {
            for (int i = 0; i < vector.count; i++) {
                vector.values[i] = vector.isNull(i)
                        ? 0
                        : limits.checked(Math.addExact(Math.multiplyExact(vector.values[i], factor), offset));
            }
        } catch (ArithmeticException overflow) {
            throw limits.overflow();
        }
        return vector.unbounded();
    }

    @Override
    public Expression index() {
        return operand.index();
    }
}
