package io.minitable.client;

import com.google.protobuf.ByteString;
import io.minitable.core.CellSet;
import io.minitable.core.EncodedValues;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.ColumnsMark;
import io.minitable.protocol.Mutation;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to one row, already checked and encoded. Its values come from the schema or a row of a {@link Table}, and only
 * that table takes it.
 *
 * @param tableId of the table that its values were made for, or 0
 * @param ifCommitTimestamp if not 0, the write applies only while this is the commit timestamp of the row
 * @param namedCells the columns that its writer has named. It is refused if one of them has been dropped. Where they are not known, any
 *     column counts as named for which it has a value other than NULL.
 * @param columnsMark the columns that its {@link Table} was opened with, which sets it
 */
public record Write(
        long tableId,
        Mutation.Kind kind,
        Key key,
        ByteString value,
        long ifCommitTimestamp,
        @Nullable CellSet namedCells,
        @Nullable ColumnsMark columnsMark) {
    /** Bad bytes are thrown here, since a server would refuse the whole request that they share with other writes. */
    public Write {
        requireAtMost("a key", key.bytes().length, Key.MAX_STORED_BYTES);
        requireAtMost("a row", value.size(), RowValue.MAX_BYTES);
        var _ = key.hash();
        var _ = RowValue.cellCount(value);
    }

    public Write(long tableId, Mutation.Kind kind, Key key, ByteString value, long ifCommitTimestamp) {
        this(tableId, kind, key, value, ifCommitTimestamp, null, null);
    }

    /** A removal, or a node's own bytes, which only a table that was opened from the catalog takes. */
    public Write(Mutation.Kind kind, Key key, ByteString value, long ifCommitTimestamp) {
        this(0, kind, key, value, ifCommitTimestamp);
    }

    private static void requireAtMost(String what, int bytes, int maxBytes) {
        if (bytes > maxBytes) {
            throw SqlState.LIMIT_EXCEEDED.error(what + " of " + bytes + " bytes is over the limit of " + maxBytes);
        }
    }

    /** Writes the whole row, whether or not it exists. */
    public static Write put(Key key, EncodedValues value) {
        return new Write(value.tableId(), Mutation.Kind.PUT, key, value.bytes(), 0);
    }

    /** Writes the whole row, unless it exists. */
    public static Write insert(Key key, EncodedValues value) {
        return new Write(value.tableId(), Mutation.Kind.INSERT, key, value.bytes(), 0);
    }

    /** Changes some columns of the row, if it exists. */
    public static Write update(Key key, EncodedValues patch) {
        return new Write(patch.tableId(), Mutation.Kind.UPDATE, key, patch.bytes(), 0);
    }

    /** Removes the row, if it exists. */
    public static Write delete(Key key) {
        return new Write(Mutation.Kind.DELETE, key, ByteString.EMPTY, 0);
    }

    /** Removes the row without telling whether there was one, which spares the server a read. */
    public static Write erase(Key key) {
        return new Write(Mutation.Kind.ERASE, key, ByteString.EMPTY, 0);
    }

    /** Writes nothing, and holds only if nobody has written the row since it was read with this commit timestamp. */
    public static Write checkUnchanged(Key key, long commitTimestamp) {
        return checkAbsent(key).ifUnchangedSince(commitTimestamp);
    }

    /** Writes nothing, and holds only if there is no such row. */
    public static Write checkAbsent(Key key) {
        return new Write(Mutation.Kind.CHECK, key, ByteString.EMPTY, 0);
    }

    /** One whose condition never holds. */
    static Write missing(Key key) {
        return checkUnchanged(key, Long.MAX_VALUE);
    }

    /** This write, applied only if nobody has written the row since it was read with this commit timestamp. */
    public Write ifUnchangedSince(long commitTimestamp) {
        if (commitTimestamp <= 0) {
            throw new IllegalArgumentException("no row has the commit timestamp " + commitTimestamp);
        }
        return new Write(tableId, kind, key, value, commitTimestamp, namedCells, columnsMark);
    }

    /** For gateways: this write, as that of a statement which names these columns. */
    public Write naming(CellSet cells) {
        return new Write(tableId, kind, key, value, ifCommitTimestamp, cells, columnsMark);
    }

    Write marked(@Nullable ColumnsMark mark) {
        return mark == null ? this : new Write(tableId, kind, key, value, ifCommitTimestamp, namedCells, mark);
    }

    /** The smallest range that has the keys of all the writes, of which there is at least one. */
    static KeyRange span(List<Write> writes) {
        List<Key> keys = writes.stream().map(Write::key).toList();
        return new KeyRange(Collections.min(keys), Collections.max(keys).successor());
    }

    Mutation.Builder toMutation() {
        Mutation.Builder mutation = Mutation.newBuilder()
                .setKind(kind)
                .setKey(key.toByteString())
                .setValue(value)
                .setIfCommitTimestamp(ifCommitTimestamp);
        if (namedCells != null) {
            mutation.setNamedCells(namedCells.bits());
        }
        return columnsMark == null ? mutation : mutation.setColumnsMark(columnsMark);
    }

    /** About what it takes in a request. */
    int bytes() {
        return key.bytes().length
                + value.size()
                + 24
                + (columnsMark == null ? 0 : columnsMark.getSerializedSize() + 3)
                + (namedCells == null ? 0 : namedCells.bits().size() + 4);
    }
}
