package io.minitable.sample.scan;

import io.minitable.sample.block.Bitmaps;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes a scalar for batches. It has buffers, so each thread compiles its own. */
interface Expression {
    /** The values for a batch that is not empty. The caller may change them, and has them until its next call. */
    Vector evaluate(Selection batch);

    /** An expression that determines this one, and whose values lie closer together: for a month, the day's number. */
    default Expression index() {
        return this;
    }

    /** The value of a constant that is not NULL, and otherwise null. */
    static @Nullable Long constantOf(@Nullable Expression expression) {
        return expression instanceof Fixed fixed ? fixed.value : null;
    }

    /** The same in every row. */
    final class Fixed implements Expression {
        private final @Nullable Long value;
        private final Vector out = new Vector();

        Fixed(@Nullable Long value) {
            this.value = value;
        }

        @Override
        public Vector evaluate(Selection batch) {
            out.reset(batch.count()).fill(value == null ? 0 : value);
            if (value == null) {
                Arrays.fill(out.nulls, -1);
                Bitmaps.keepBetween(out.nulls, 0, out.count);
                out.hasNulls = true;
            }
            return out;
        }
    }

    /** A function with no loop of its own, of a value that has few distinct ones. */
    record Mapped(Expression operand, LongUnaryOperator function) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            for (int i = 0; i < vector.count; i++) {
                vector.values[i] = vector.isNull(i) ? 0 : function.applyAsLong(vector.values[i]);
            }
            return vector.unbounded();
        }

        @Override
        public Expression index() {
            return operand.index();
        }
    }
}
