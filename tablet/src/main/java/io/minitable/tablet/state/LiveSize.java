package io.minitable.tablet.state;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import java.util.Optional;

/**
 * A tablet's rows, counted up to a bound. The store's own estimate includes the rows that are deleted and not yet compacted.
 *
 * @param cut present if they pass the bound; those before it fit well within
 */
public record LiveSize(long bytes, Optional<Key> cut) {
    /** What a row takes beside its key and value, in the store and in a message. */
    private static final int ROW_OVERHEAD_BYTES = 24;

    /** It blocks. One row always fits. */
    public static LiveSize of(TabletView tablet, long maxBytes) {
        long bytes = 0;
        Optional<Key> cut = Optional.empty();
        try (RowCursor rows = tablet.rows(tablet.range(), HashBand.ALL)) {
            for (StoredRow row = rows.next(); row != null; row = rows.next()) {
                long before = bytes;
                bytes += ROW_OVERHEAD_BYTES + row.key().bytes().length + row.value().length;
                if (cut.isEmpty() && before > 0 && bytes > maxBytes / 4 * 3) {
                    cut = Optional.of(row.key());
                }
                if (cut.isPresent() && bytes > maxBytes) {
                    return new LiveSize(bytes, cut);
                }
            }
        }
        return new LiveSize(bytes, Optional.empty());
    }
}
