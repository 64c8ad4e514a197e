package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.StagedRow;
import io.minitable.tablet.storage.Span;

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

    static StagedRow decode(byte[] stored) {
        return Formats.parse(StagedRow.parser(), stored);
    }
}
