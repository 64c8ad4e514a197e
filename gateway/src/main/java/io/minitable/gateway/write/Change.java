package io.minitable.gateway.write;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.minitable.client.Write;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.protocol.Mutation;
import java.io.IOException;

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
    static final int HEAP_OVERHEAD_BYTES = 300;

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

    /** Stands for a key that is only locked. */
    static Change check(Key key) {
        return of(Mutation.Kind.CHECK, key, ByteString.EMPTY, 0);
    }

    Key key() {
        return write.key();
    }

    ByteString returnedRow() {
        return image.isEmpty() ? write.value() : image;
    }

    /** All that is needed to make it anew from its row. */
    Change toBeRead() {
        return toRead(key()).withProposed(proposed);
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

    /** Whether its key has a row once it has been applied. */
    boolean leavesRow() {
        return write.kind() != Premise.of(write).leavingNone;
    }

    /** Whether it can miss. */
    boolean isConditional() {
        return Premise.of(write) != Premise.NONE;
    }

    void writeTo(CodedOutputStream out) throws IOException {
        out.writeEnumNoTag(write.kind().getNumber());
        out.writeByteArrayNoTag(key().bytes());
        out.writeBytesNoTag(write.value());
        out.writeInt64NoTag(write.ifCommitTimestamp());
        CellSet named = write.namedCells();
        out.writeBoolNoTag(named != null);
        if (named != null) {
            out.writeBytesNoTag(named.bits());
        }
        out.writeBytesNoTag(image);
        out.writeBytesNoTag(proposed);
        out.writeInt64NoTag(timestamp);
    }

    static Change readFrom(CodedInputStream in) throws IOException {
        Write write = new Write(
                Mutation.Kind.forNumber(in.readEnum()), Key.wrap(in.readByteArray()), in.readBytes(), in.readInt64());
        return new Change(
                in.readBool() ? write.naming(new CellSet(in.readBytes())) : write,
                in.readBytes(),
                in.readBytes(),
                in.readInt64());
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
