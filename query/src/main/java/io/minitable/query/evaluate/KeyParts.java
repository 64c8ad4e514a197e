package io.minitable.query.evaluate;

import io.minitable.engine.BatchReader;
import io.minitable.protocol.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of some batches, cut into parts by their first columns. Each part can be read by any thread, again and again. */
public final class KeyParts {
    /** About so many rows make a part, whose groups fit a core's cache. */
    private static final int PART_ROWS = 8_192;

    private final List<RowBatch> batches;

    /** For each batch, the offsets of its rows by part. */
    private final List<int[][]> offsets;

    public KeyParts(List<RowBatch> batches, int keyCount, int partCount) {
        this.batches = batches;
        this.offsets = Cores.map(batches, batch -> new BatchReader(batch).offsetsByKey(keyCount, partCount));
    }

    /** Into how many parts so many rows are best cut. */
    public static int countFor(long rows) {
        return Math.clamp(rows / PART_ROWS, 1, Integer.MAX_VALUE);
    }

    public Rows part(int part) {
        return new Rows() {
            private int batch = -1;
            private int row;
            private int[] starts = new int[0];
            private @Nullable BatchReader reader;

            @Override
            public @Nullable Object @Nullable [] next() {
                while (reader == null || row == starts.length) {
                    if (batch + 1 == batches.size()) {
                        return null;
                    }
                    starts = offsets.get(++batch)[part];
                    reader = new BatchReader(batches.get(batch));
                    row = 0;
                }
                return reader.at(starts[row++]);
            }
        };
    }
}
