package io.minitable.vector.scan;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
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

    /** A function with no loop of its own, of a value that has few distinct ones. It is computed once for each. */
    final class Mapped implements Expression {
        private static final int MAX_KNOWN = 1 << 16;

        private final Expression operand;
        private final LongUnaryOperator function;
        private long first;
        private long[] known = {};

        Mapped(Expression operand, LongUnaryOperator function) {
            this.operand = operand;
            this.function = function;
        }

        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = operand.evaluate(batch);
            long[] values = vector.values;
            vector.tighten();
            if (cover(vector)) {
                for (int i = 0; i < vector.count; i++) {
                    values[i] = known[(int) (values[i] - first)];
                }
            } else {
                for (int i = 0; i < vector.count; i++) {
                    values[i] = vector.isNull(i) ? 0 : function.applyAsLong(values[i]);
                }
            }
            return vector.unbounded();
        }

        /** Lists the results between a batch's bounds, unless those are too many for its rows to repay. */
        private boolean cover(Vector vector) {
            if (vector.min >= first && vector.max < first + known.length) {
                return true;
            }
            long low = known.length == 0 ? vector.min : Math.min(first, vector.min);
            long high = known.length == 0 ? vector.max : Math.max(first + known.length - 1, vector.max);
            if (low < -MAX_KNOWN || high > MAX_KNOWN || high - low - known.length > 8L * vector.count) {
                return false;
            }
            long[] more = Heap.longs((int) (high - low + 1));
            Arrays.setAll(
                    more,
                    i -> low + i >= first && low + i < first + known.length
                            ? known[(int) (low + i - first)]
                            : function.applyAsLong(low + i));
            first = low;
            known = more;
            return true;
        }

        @Override
        public Expression index() {
            return operand.index();
        }
    }
}
