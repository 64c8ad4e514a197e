package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.tree.Scalar;
import io.minitable.vector.page.Column;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The rows of a page that a {@link Projection}  is at, which all its expressions share. */
final class PageBatch {

    /** Expressions over pages read {@link #inputs}, and never their selection's frame. */
    private static final Source NO_COLUMNS = new Source() {
        @Override
        public int rowCount() {
            return 0;
        }

        @Override
        public Computed column(Scalar expression, long[] rows) {
            throw new IllegalStateException("a page has no frame");
        }
    };

    /** Every selection that an expression is given is a copy of this, with the same or fewer rows. */
    final Selection rows = new Selection();

    /** It differs from batch to batch. */
    long number;

    private final Selection all = new Selection();
    private final Frame frame = new Frame(NO_COLUMNS, null, new long[0]);
    private final Map<Scalar, Column> columns = new HashMap<>();
    private Projection.@Nullable Inputs inputs;

    /** Moves through the rows of a bitmap. The action is told where in the list of the bitmap's rows each batch starts. */
    void forEach(Projection.Inputs page, long[] bitmap, IntConsumer action) {
        inputs = page;
        all.load(frame, bitmap);
        try {
            for (int from = 0, done = 0; from < all.size; from += rows.size, done += rows.count()) {
                page.throwIfCancelled();
                rows.copy(all, from, all.batchEnd(from));
                number++;

                action.accept(done);
            }
        } finally {
            inputs = null;
            columns.clear();
        }
    }

    Column column(Scalar scalar) {
        return columns.computeIfAbsent(scalar, requireNonNull(inputs)::column);
    }
}
