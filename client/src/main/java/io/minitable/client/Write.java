package io.minitable.client;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.Mutation;

/**
 * One change to one row, already checked and encoded. {@link Table} makes them from Java values.
 *
 * @param ifCommitTimestamp if not 0, the write applies only while this is the commit timestamp of the row
 */
public record Write(Mutation.Kind kind, Key key, ByteString value, long ifCommitTimestamp) {
    /** Bad bytes are thrown here, since a server would refuse the whole request that they share with other writes. */
    public Write {
        requireAtMost("a key", key.bytes().length, Key.MAX_BYTES);
        requireAtMost("a row", value.size(), RowValue.MAX_BYTES);
        var _ = key.hash();
        var _ = RowValue.cellCount(value);
    }

    private static void requireAtMost(String what, int bytes, int maxBytes) {
        if (bytes > maxBytes) {
            throw SqlState.LIMIT_EXCEEDED.error(what + " of " + bytes + " bytes is over the limit of " + maxBytes);
        }
    }

    /** Writes the whole row, whether or not it exists. */
    public static Write put(Key key, ByteString value) {
        return new Write(Mutation.Kind.PUT, key, value, 0);
    }

    /** Writes the whole row, unless it exists. */
    public static Write insert(Key key, ByteString value) {
        return new Write(Mutation.Kind.INSERT, key, value, 0);
    }

    /** Changes some columns of the row, if it exists. */
    public static Write update(Key key, ByteString patch) {
        return new Write(Mutation.Kind.UPDATE, key, patch, 0);
    }

    /** Removes the row, if it exists. */
    public static Write delete(Key key) {
        return new Write(Mutation.Kind.DELETE, key, ByteString.EMPTY, 0);
    }

    /** Removes the row without telling whether there was one, which spares the server a read. */
    public static Write erase(Key key) {
        return new Write(Mutation.Kind.ERASE, key, ByteString.EMPTY, 0);
    }

    /** This write, applied only if nobody has written the row since it was read with this commit timestamp. */
    public Write ifUnchangedSince(long commitTimestamp) {
        if (commitTimestamp <= 0) {
            throw new IllegalArgumentException("no row has the commit timestamp " + commitTimestamp);
        }
        return new Write(kind, key, value, commitTimestamp);
    }

    /** About what it takes in a request. */
    int bytes() {
        return key.bytes().length + value.size() + 24;
    }
}
