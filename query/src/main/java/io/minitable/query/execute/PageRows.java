package io.minitable.query.execute;

import io.minitable.query.fetch.Rows;
import io.minitable.vector.page.Page;
import org.jspecify.annotations.Nullable;

/** The rows of a dataflow's result. Whoever wants them as columns takes the page, and no row is made. */
record PageRows(Page page, Rows rows) implements Rows {
    PageRows(Page page) {
        this(page, Rows.later(() -> Rows.of(page.rows())));
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        return rows.next();
    }
}
