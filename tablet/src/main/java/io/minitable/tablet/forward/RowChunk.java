package io.minitable.tablet.forward;

import io.minitable.rpc.PackedRows;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import java.util.ArrayList;
import java.util.List;

/**
 * All the rows of some keys and one band, as of one timestamp.
 *
 * @param rowsRead how many stored rows were read to find them
 */
record RowChunk(KeyRange keys, long at, List<StoredRow> rows, long bytes, long rowsRead) {
    /** Ends a chunk of a thin band, whose rows are few but far apart. */
    private static final long MAX_ROWS_READ = 50_000;

    /** Reads from the start of the keys until the chunk is full. It blocks. */
    static RowChunk read(TabletView view, KeyRange keys, HashBand hashes, int maxBytes) {
        List<StoredRow> rows = new ArrayList<>();
        long bytes = 0;
        try (RowCursor cursor = view.rows(keys, hashes)) {
            for (StoredRow row = cursor.next(); row != null; row = cursor.next()) {
                if (!rows.isEmpty() && (bytes >= maxBytes || cursor.rowsRead() >= MAX_ROWS_READ)) {
                    return new RowChunk(
                            new KeyRange(keys.start(), row.key()), view.at(), rows, bytes, cursor.rowsRead());
                }
                rows.add(row);
                bytes += row.key().bytes().length + row.value().length + Long.BYTES;
            }
            return new RowChunk(keys, view.at(), rows, bytes, cursor.rowsRead());
        }
    }

    /** About how much was read from the store, taking the rows passed over to be like those kept. */
    long bytesRead() {
        return rows.isEmpty() ? 0 : bytes / rows.size() * Math.max(rowsRead, rows.size());
    }

    /** The message for a part of the chunk's keys. */
    SnapshotChunk.Builder message(KeyRange part, Lineage lineage) {
        List<StoredRow> sent = part.equals(keys)
                ? rows
                : rows.stream().filter(row -> part.contains(row.key())).toList();
        return PackedRows.pack(sent.stream().map(RowChunk::message).toList())
                .setKeys(Messages.of(part))
                .setAt(at)
                .setLineage(lineage);
    }

    private static io.minitable.protocol.StoredRow message(StoredRow row) {
        return io.minitable.protocol.StoredRow.newBuilder()
                .setKey(row.key().toByteString())
                .setCommitTimestamp(row.commitTimestamp())
                .setValue(UnsafeByteOperations.unsafeWrap(row.value()))
                .build();
    }
}
