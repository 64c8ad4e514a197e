package io.minitable.tablet.api;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.Key;

/**
 * One version of a row.
 *
 * @param value the non-key columns, as {@code RowValue} encodes them; never modified
 */
@SuppressWarnings("ArrayRecordComponent") // Rows are too many to copy or wrap.
public record StoredRow(Key key, long commitTimestamp, byte[] value) {
    public io.minitable.protocol.StoredRow toMessage() {
        return io.minitable.protocol.StoredRow.newBuilder()
                .setKey(key.toByteString())
                .setValue(UnsafeByteOperations.unsafeWrap(value))
                .setCommitTimestamp(commitTimestamp)
                .build();
    }
}
