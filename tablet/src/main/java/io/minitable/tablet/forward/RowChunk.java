package io.minitable.tablet.forward;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Messages;
import io.minitable.rpc.PackedRows;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * All the rows of some keys and one band, as of one timestamp.
 *
 * @param packed a message with nothing but the rows
 * @param rowsRead how many stored rows were read to find them
 * @param passedBytes the size of those among them that are of other sites, and of the cells that were left out
 */
record RowChunk(KeyRange keys, long at, SnapshotChunk packed, long bytes, long rowsRead, long passedBytes) {
    /** Ends a chunk of a thin band, whose rows are few but far apart. */
    private static final long MAX_ROWS_READ = 50_000;

    private static final long MAX_PASSED_BYTES = 32 << 20;

    /** Reads from the start of the keys until the chunk is full. It blocks. */
    static RowChunk read(TabletView view, KeyRange keys, HashBand hashes, CellSet unsampled, int maxBytes) {
        if (hashes.by().isRows()) {
            try (RowCursor cursor = view.rows(keys, hashes)) {
                return read(cursor, () -> true, unsampled, keys, view.at(), maxBytes);
            }
        }
        try (var scan = new SiteScan(view, keys, hashes)) {
            return read(scan, scan::isInBand, unsampled, keys, view.at(), maxBytes);
        }
    }

    private static RowChunk read(
            RowCursor cursor, BooleanSupplier isInBand, CellSet unsampled, KeyRange keys, long at, int maxBytes) {
        var rows = new PackedRows.Packer();
        long bytes = 0;
        long passedBytes = 0;
        StoredRow row = cursor.next();
        for (boolean full = false; row != null && !full; ) {
            long size = (long) row.key().bytes().length + row.value().length + Long.BYTES;
            if (isInBand.getAsBoolean()) {
                StoredRow kept = row.without(unsampled);
                int leftOutBytes = row.value().length - kept.value().length;
                rows.add(kept.toMessage());
                bytes += size - leftOutBytes;
                passedBytes += leftOutBytes;
            } else {
                passedBytes += size;
            }
            row = cursor.next();
            full = bytes >= maxBytes || cursor.rowsRead() >= MAX_ROWS_READ || passedBytes >= MAX_PASSED_BYTES;
        }
        KeyRange reached = row == null ? keys : new KeyRange(keys.start(), row.key());
        return new RowChunk(reached, at, rows.chunk().build(), bytes, cursor.rowsRead(), passedBytes);
    }

    /** The chunk as it was before some changes, which end at its timestamp. */
    RowChunk undo(Changes since, CellSet unsampled) {
        SortedMap<Key, io.minitable.protocol.StoredRow> rows = new TreeMap<>();
        new PackedRows(packed).forEach(row -> rows.put(Key.from(row.getKey()), row));
        for (Change change : since.changes().reversed()) {
            if (change.before() == null) {
                rows.remove(change.key());
            } else {
                rows.put(change.key(), change.before().without(unsampled).toMessage());
            }
        }
        return new RowChunk(keys, since.from(), PackedRows.pack(rows.values()).build(), bytes, rowsRead, passedBytes);
    }

    /** About how much was read from the store, taking rows that were passed over unseen to be like those kept. */
    long bytesRead() {
        int rows = packed.getRowCount();
        return rows == 0 || passedBytes > 0 ? bytes + passedBytes : bytes / rows * Math.max(rowsRead, rows);
    }

    /** The message for a part of the chunk's keys. For all of them it takes no time. */
    SnapshotChunk.Builder message(KeyRange part, Lineage lineage) {
        SnapshotChunk.Builder rows =
                part.equals(keys) ? packed.toBuilder() : PackedRows.pack(new PackedRows(packed).within(part));
        return rows.setKeys(Messages.of(part)).setAt(at).setLineage(lineage).setPassedBytes(passedBytes);
    }
}
