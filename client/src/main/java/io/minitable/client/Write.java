package io.minitable.client;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.protocol.Mutation;

/**
 * One change to one row, already checked and encoded. {@link Table} makes them from Java values.
 *
 * @param ifCommitTimestamp if not 0, the write applies only while this is the commit timestamp of the row
 */
public record Write(Mutation.Kind kind, Key key, ByteString value, long ifCommitTimestamp) {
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
