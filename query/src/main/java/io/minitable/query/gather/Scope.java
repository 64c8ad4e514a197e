package io.minitable.query.gather;

import io.minitable.sql.estimate.Variant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that summaries are wanted of: those of a group in a subset of the sample. It has their states in the latest round. */
final class Scope {
    final Variant subset;

    /** The values of the summaries, by their positions. */
    final @Nullable Object[] values;

    private final List<@Nullable Object[]> rows = new ArrayList<>(2);

    Scope(Variant subset, int summaryCount) {
        this.subset = subset;
        this.values = new Object[summaryCount];
    }

    void add(@Nullable Object[] row) {
        rows.add(row);
    }

    void endRound() {
        rows.clear();
    }

    /** The states in a column of the round's results. */
    List<byte[]> states(int column) {
        List<byte[]> states = new ArrayList<>(rows.size());
        for (var row : rows) {
            if (row[column] instanceof byte[] state) {
                states.add(state);
            }
        }
        return states;
    }
}
