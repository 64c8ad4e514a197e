package io.minitable.tablet.api;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.RowValue;

/**
 * One version of a row.
 *
 * @param value the non-key columns, as {@code RowValue} encodes them; never modified
 */
@SuppressWarnings("ArrayRecordComponent") // Rows are too many to copy or wrap.
public record StoredRow(Key key, long commitTimestamp, byte[] value) {
    /** The row with NULL in these cells. */
    public StoredRow without(CellSet cells) {
        return cells.isEmpty() ? this : new StoredRow(key, commitTimestamp, RowValue.without(value, cells));
    }

    public io.minitable.protocol.StoredRow toMessage() {
        return io.minitable.protocol.StoredRow.newBuilder()
                .setKey(key.toByteString())
                .setValue(UnsafeByteOperations.unsafeWrap(value))
                .setCommitTimestamp(commitTimestamp)
                .build();
    }
}
