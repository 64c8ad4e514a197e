package io.minitable.vector.scan;

import io.minitable.sql.tree.Scalar;

/** Keeps the rows of pages for which a condition is true. It is used, and fails, as a {@link Projection}. */
public final class RowFilter {
    private final PageBatch batch = new PageBatch();
    private final Selection kept = new Selection();
    private final Condition condition;

    private RowFilter(Scalar scalar) {
        this.condition = new Compiler(batch).conditions().of(scalar, true);
    }

    public static RowFilter of(Scalar condition) {
        return new RowFilter(condition);
    }

    /** Clears the other rows in a bitmap. */
    public void keep(Projection.Inputs inputs, long[] rows) {
        batch.forEach(inputs, rows, _ -> {
            kept.copy(batch.rows);
            condition.keep(kept);
            for (int i = 0; i < kept.size; i++) {
                rows[kept.words[i]] = kept.bits[i];
            }
        });
    }
}
