package io.minitable.tablet.sweep;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Mutation;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import java.util.ArrayList;
import java.util.List;

/**
 * The deletes for one stretch of keys, few enough for one log entry.
 *
 * @param keys every row in them was judged
 * @param costBytes what it counts for against the pace
 * @param nextRows how many rows to read next, so that about half a page's limit of them are picked
 */
record Page(KeyRange keys, List<Mutation> deletes, long costBytes, int nextRows) {
    private static final int MAX_DELETES = 2_000;
    private static final int MAX_KEY_BYTES = 256 << 10;
    private static final int MIN_ROWS = MAX_DELETES / 2;
    private static final int MAX_ROWS = 16_000;
    private static final int MAX_READ_BYTES = 4 << 20;

    /** Reading a row, and deleting one on three replicas, take about as long as reading so many more bytes. */
    private static final int ROW_COST_BYTES = 64;

    private static final int DELETE_COST_BYTES = 2 << 10;

    /** Chooses the rows to delete, and keeps their order. It may block. */
    interface Picker {
        List<StoredRow> pick(List<StoredRow> rows);
    }

    /** Reads about so many rows from the start of the keys. It blocks. */
    static Page read(TabletView view, KeyRange keys, int wantedRows, Picker picker) {
        int maxRows = Math.clamp(wantedRows, MIN_ROWS, MAX_ROWS);
        List<StoredRow> rows = new ArrayList<>();
        Key end = keys.end();
        long readBytes = 0;
        try (RowCursor cursor = view.rows(keys, HashBand.ALL)) {
            for (StoredRow row = cursor.next(); row != null; row = cursor.next()) {
                if (rows.size() == maxRows || readBytes >= MAX_READ_BYTES) {
                    end = row.key();
                    break;
                }
                rows.add(row);
                readBytes += row.key().bytes().length + row.value().length + ROW_COST_BYTES;
            }
        }
        List<StoredRow> picked = rows.isEmpty() ? rows : picker.pick(rows);
        List<Mutation> deletes = new ArrayList<>();
        int keyBytes = 0;
        for (StoredRow row : picked) {
            if (deletes.size() == MAX_DELETES || keyBytes >= MAX_KEY_BYTES) {
                end = row.key();
                break;
            }
            keyBytes += row.key().bytes().length;
            deletes.add(Mutation.newBuilder()
                    .setKind(Mutation.Kind.DELETE)
                    .setKey(row.key().toByteString())
                    .setIfCommitTimestamp(row.commitTimestamp())
                    .setPosition(deletes.size())
                    .build());
        }
        return new Page(
                new KeyRange(keys.start(), end),
                deletes,
                readBytes + (long) DELETE_COST_BYTES * deletes.size(),
                rows.size() * MIN_ROWS / Math.max(1, picked.size()));
    }
}
