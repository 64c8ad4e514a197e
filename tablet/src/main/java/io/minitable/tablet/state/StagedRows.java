package io.minitable.tablet.state;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.StagedRow;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of parts lie in the store: under their table and their key, in a stratum that no reader of {@link Rows} looks at. A key
 * has at most one, since it is locked. So they split, move and are erased with their tablet's keys, as other rows are.
 */
public final class StagedRows {
    private static final int STRATUM = Rows.STRATA.size();

    private StagedRows() {}

    public static Span span(long tableId, KeyRange keys) {
        return Rows.span(tableId, STRATUM, keys);
    }

    static byte[] locate(long tableId, Key key) {
        return Rows.storeKey(tableId, STRATUM, key);
    }

    /** Whether a key of the rows' space is that of a staged row. */
    public static boolean isStaged(byte[] storeKey) {
        return Rows.stratumOf(storeKey) == STRATUM;
    }

    /** What a committed part does to a key that it writes. That has been locked since it was staged, so its row is the one that was replaced. */
    static Change change(StoreReader store, long tableId, Capture capture, CommitId commit, long timestamp, Key key) {
        return change(store, tableId, capture, commit, timestamp, key, store.get(Space.ROWS, locate(tableId, key)));
    }

    /** The same, given the key's staged row as it is stored. */
    static Change change(
            StoreReader store,
            long tableId,
            Capture capture,
            CommitId commit,
            long timestamp,
            Key key,
            byte @Nullable [] stored) {
        checkState(stored != null, "a locked key has no staged row");
        StagedRow row = decode(stored);
        checkState(row.getCommit().equals(commit), "a locked key has another commit's staged row");
        long hash = key.hash();
        return new Change(
                key,
                hash,
                timestamp,
                capture.includes(key, hash) ? Rows.get(store, tableId, key, hash) : null,
                row.hasValue() ? new StoredRow(key, timestamp, row.getValue().toByteArray()) : null);
    }

    static StagedRow decode(byte[] stored) {
        return Formats.parse(StagedRow.parser(), stored);
    }
}
