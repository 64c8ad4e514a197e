package io.minitable.vector.scan;

import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.BlockColumn;
import org.jspecify.annotations.Nullable;

/** One thread's way to a variable, or to an expression that is derived. */
final class ColumnReference {
    private final Scalar scalar;
    private @Nullable Frame frame;
    private @Nullable Computed computed;

    ColumnReference(Scalar scalar) {
        this.scalar = scalar;
    }

    Scalar scalar() {
        return scalar;
    }

    /** The column, after a check that it fails for none of these rows. */
    BlockColumn in(Selection rows) {
        if (computed == null || frame != rows.frame()) {
            computed = rows.frame().column(scalar);
            frame = rows.frame();
        }
        Computed.Failures failures = computed.failures();
        for (int i = 0; failures != null && i < rows.size; i++) {
            long failed = failures.rows()[rows.words[i]] & rows.bits[i];
            if (failed != 0) {
                throw failures.errors().apply(rows.words[i] * Long.SIZE + Long.numberOfTrailingZeros(failed));
            }
        }
        return computed.values();
    }
}
