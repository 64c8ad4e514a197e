package io.minitable.vector.scan;

import io.minitable.core.MinitableException;
import io.minitable.vector.block.BlockColumn;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The values of an expression. A row for which it fails may hold anything, and fails a query only if that uses it. */
public record Computed(BlockColumn values, @Nullable Failures failures) {
    /** A bitmap of the rows that fail, and the error of each. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Failures(long[] rows, IntFunction<MinitableException> errors) {}

    public static Computed of(BlockColumn values) {
        return new Computed(values, null);
    }
}
