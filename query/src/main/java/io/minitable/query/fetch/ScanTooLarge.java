package io.minitable.query.fetch;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;

/** An exact query would read more of the source than its session allows. It has read none of it, unless it could have stopped early. */
public final class ScanTooLarge extends MinitableException {
    ScanTooLarge(String table, int maxTablets) {
        super(
                SqlState.LIMIT_EXCEEDED,
                "this query would scan more than " + maxTablets + " tablets of \"" + table + "\"",
                "Restrict the primary key, SET minitable.sample = '1%', or SET minitable.allow_large_scans = on.");
    }
}
