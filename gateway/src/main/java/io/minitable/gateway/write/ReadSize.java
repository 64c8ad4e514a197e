package io.minitable.gateway.write;

import io.minitable.client.Row;
import java.util.List;
import java.util.Optional;

/** How many of a table's rows to read at once. It starts small, and grows as far as the rows' width allows. */
public final class ReadSize {
    private static final int READ_BYTES = 8 << 20;
    private static final int GROWTH = 4;

    private final int fewest;
    private final int most;
    private int rows;
    private int widestRowBytes = 1;

    public ReadSize(int fewest, int most) {
        this.fewest = fewest;
        this.most = most;
        this.rows = fewest;
    }

    int rows() {
        return rows;
    }

    void note(List<Optional<Row>> read) {
        for (Optional<Row> row : read) {
            widestRowBytes =
                    Math.max(widestRowBytes, row.isPresent() ? row.get().value().size() : 0);
        }
        rows = Math.clamp(READ_BYTES / widestRowBytes, 1, Math.clamp((long) GROWTH * read.size(), rows, most));
    }

    /** Notes that only so many of the rows were of use. */
    void noteWaste(int usefulRows) {
        rows = Math.min(rows, Math.max(fewest, GROWTH * usefulRows));
    }
}
