package io.minitable.gateway.write;

import com.google.protobuf.ByteString;
import io.minitable.client.Write;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.protocol.Mutation;

/**
 * What a statement wants to do to one row.
 *
 * @param image the row as RETURNING will see it, or empty if the write's own cells are all that RETURNING reads
 * @param proposed the row that an INSERT offered, for when its conflict has to be judged again
 * @param timestamp the commit timestamp; 0 until it is written
 */
record Change(Write write, ByteString image, ByteString proposed, long timestamp) {
    private static final int OVERHEAD_BYTES = 32;

    /** Its objects, and those that follow it while it is sent. */
    private static final int HEAP_OVERHEAD_BYTES = 300;

    static Change of(Mutation.Kind kind, Key key, ByteString value, long ifTimestamp) {
        return of(new Write(kind, key, value, ifTimestamp));
    }

    static Change of(Write write) {
        return new Change(write, ByteString.EMPTY, ByteString.EMPTY, 0);
    }

    /** Stands for the change that the key's row will call for, once it is read. */
    static Change toRead(Key key) {
        return of(Mutation.Kind.UPDATE, key, ByteString.EMPTY, 0);
    }

    Key key() {
        return write.key();
    }

    ByteString returnedRow() {
        return image.isEmpty() ? write.value() : image;
    }

    /** All that is needed of one that has missed. */
    Change withoutCells() {
        return of(write.kind(), key(), ByteString.EMPTY, 0).withProposed(proposed);
    }

    Change naming(CellSet cells) {
        return new Change(write.naming(cells), image, proposed, timestamp);
    }

    Change withImage(ByteString row) {
        return new Change(write, row, proposed, timestamp);
    }

    Change withProposed(ByteString row) {
        return new Change(write, image, row, timestamp);
    }

    Change committedAt(long commitTimestamp) {
        return new Change(write, image, ByteString.EMPTY, commitTimestamp);
    }

    boolean isPatch() {
        return write.kind() == Mutation.Kind.UPDATE || write.kind() == Mutation.Kind.UPSERT;
    }

    int heapBytes() {
        return HEAP_OVERHEAD_BYTES + sizeBytes();
    }

    /** No less than it takes on disk. */
    int sizeBytes() {
        int namedBytes =
                write.namedCells() == null ? 0 : write.namedCells().bits().size() + 2;
        return OVERHEAD_BYTES
                + namedBytes
                + key().bytes().length
                + write.value().size()
                + image.size()
                + proposed.size();
    }
}
