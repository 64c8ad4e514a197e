package io.minitable.vector.scan;

import io.minitable.sql.function.HashBuckets;
import io.minitable.sql.text.Terms;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.BytesColumn;
import org.jspecify.annotations.Nullable;

/** Computes {@link HashBuckets}. The owners of a result's partitions each have a shard do so for all its rows. */
final class HashBucketKernels {
    private HashBucketKernels() {}

    /** Null for a text, which is dear to read. Its bucket is a derived column, and so is computed once for all the partitions. */
    static @Nullable Expression of(Scalar value, Compiler compiler) {
        if (compiler.isNumber(value)) {
            return new OfNumbers(compiler.number(value), Domain.of(value) == Domain.FLOAT);
        }
        return Terms.isHeldAsText(value.type()) || compiler.isOverPages() ? null : new OfStrings(new Strings(value));
    }

    private record OfNumbers(Expression operand, boolean floats) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector codes = floats ? operand.evaluate(batch).toOrder() : operand.evaluate(batch);
            long[] values = codes.values;
            for (int i = 0, end = codes.count; i < end; i++) {
                values[i] = HashBuckets.of(values[i]);
            }
            return codes.bounded(0, HashBuckets.COUNT - 1);
        }
    }

    private record OfStrings(Strings strings) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector rows = strings.evaluate(batch);
            for (int i = 0; i < rows.count; i++) {
                if (rows.isNull(i)) {
                    rows.values[i] = 0;
                } else {
                    BytesColumn.Reader cell = strings.at(rows.values[i]);
                    rows.values[i] = HashBuckets.of(cell.bytes(), cell.offset(), cell.length());
                }
            }
            return rows.bounded(0, HashBuckets.COUNT - 1);
        }
    }
}
