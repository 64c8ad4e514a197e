package io.minitable.gateway.copy;

import io.minitable.core.Column;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.sql.bind.Defaults;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The defaults of each row of one COPY. Most are the same for all rows; the others are computed a batch at a time. */
final class RowDefaults {
    private static final int BATCH_ROWS = 4_096;

    private final StatementContext context;
    private final List<Column> columns;
    private final @Nullable Object[] shared;
    private final List<Integer> varying = new ArrayList<>();
    private List<List<@Nullable Object[]>> batch = List.of();
    private int taken = BATCH_ROWS;

    /** Only the columns at the wanted positions get a value. */
    RowDefaults(StatementContext context, List<Column> columns, List<Integer> wanted) {
        this.context = context;
        this.columns = columns;
        this.shared = new @Nullable Object[columns.size()];
        for (int position : wanted) {
            if (Defaults.isVolatile(columns.get(position), context.namespace())) {
                varying.add(position);
            } else {
                shared[position] = compute(position, 1).getFirst()[0];
            }
        }
    }

    /** A new array, for the caller to fill in. */
    @Nullable
    Object[] next() {
        if (taken == BATCH_ROWS) {
            batch = varying.stream()
                    .map(position -> compute(position, BATCH_ROWS))
                    .toList();
            taken = 0;
        }
        @Nullable Object[] row = shared.clone();
        for (int i = 0; i < varying.size(); i++) {
            row[varying.get(i)] = batch.get(i).get(taken)[0];
        }
        taken++;
        return row;
    }

    private List<@Nullable Object[]> compute(int position, int rowCount) {
        try (Rows rows = context.compute(Defaults.query(columns.get(position), context.namespace(), rowCount))) {
            return rows.toList();
        }
    }
}
