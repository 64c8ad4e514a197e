package io.minitable.vector.scan;

import io.minitable.sql.compute.LogicBodies;
import io.minitable.types.SqlType;
import io.minitable.vector.simd.Ranges;
import java.util.Arrays;

/** A condition that looks at vectors, and so at one batch after another. */
abstract class BatchCondition implements Condition {
    private final Selection batch = new Selection();
    private final long[] passed = Selection.newMask();

    /** Writes the mask of the rows to keep. */
    abstract void test(Selection batch, long[] mask);

    @Override
    public void keep(Selection rows) {
        for (int from = 0; from < rows.size; from += batch.size) {
            batch.copy(rows, from, rows.batchEnd(from));
            if (batch.count() > 0) {
                test(batch, passed);
                batch.keep(passed);
                System.arraycopy(batch.bits, 0, rows.bits, from, batch.size);
            }
        }
        rows.changed();
    }

    static final class NullValue extends BatchCondition {
        private final Expression operand;
        private final long flip;

        NullValue(Expression operand, boolean isNull) {
            this.operand = operand;
            this.flip = isNull ? 0 : -1;
        }

        @Override
        void test(Selection batch, long[] mask) {
            long[] nulls = operand.evaluate(batch).nulls;
            Arrays.setAll(mask, word -> nulls[word] ^ flip);
        }
    }

    /** Of two numbers, neither of which is a constant. */
    static final class Comparison extends BatchCondition {
        private final Expression left;
        private final Expression right;
        private final SqlType type;

        private final boolean keepsLess;
        private final boolean keepsEqual;
        private final boolean keepsGreater;

        Comparison(String operator, Expression left, Expression right, SqlType type) {
            this.left = left;
            this.right = right;
            this.type = type;
            this.keepsLess = operator.contains("<");
            this.keepsEqual = operator.contains("=");
            this.keepsGreater = operator.contains(">");
        }

        @Override
        void test(Selection batch, long[] mask) {
            Vector one = left.evaluate(batch);
            Vector other = right.evaluate(batch);
            if (type.isFloatingNumeric()) {
                toSigns(one.unbounded(), other.unbounded());
            } else if (Domain.of(type) == Domain.FLOAT) {
                one.toOrder();
                other.toOrder();
            }
            for (int word = 0; word * Long.SIZE < one.count; word++) {
                int from = word * Long.SIZE;
                long unlikeEqual = (keepsLess == keepsEqual ? 0 : Ranges.less(one.values, other.values, from))
                        | (keepsGreater == keepsEqual ? 0 : Ranges.less(other.values, one.values, from));
                mask[word] = (keepsEqual ? ~unlikeEqual : unlikeEqual) & ~(one.nulls[word] | other.nulls[word]);
            }
        }

        /** Replaces each pair of floating numerics by their order and 0. */
        private static void toSigns(Vector one, Vector other) {
            for (int i = 0; i < one.count; i++) {
                one.values[i] = LogicBodies.compareSettled(
                        Double.longBitsToDouble(one.values[i]), Double.longBitsToDouble(other.values[i]));
                other.values[i] = 0;
            }
        }
    }
}
