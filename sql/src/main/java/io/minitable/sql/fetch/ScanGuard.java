package io.minitable.sql.fetch;

import io.minitable.core.Settings;
import io.minitable.core.SqlState;

/** Keeps a query that forgot its sample from scanning a huge source, or a large table from being read as a small one. */
public record ScanGuard(int maxTablets, int maxSmallRows) {
    public static ScanGuard from(Settings settings) {
        return new ScanGuard(
                settings.orZero().count("gateway.max_scan_tablets", 200),
                settings.orZero().count("gateway.small_table_rows", 100_000));
    }

    void check(String table, int tablets, boolean allowLargeScans) {
        if (tablets > maxTablets && !allowLargeScans) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "this query would scan more than " + maxTablets + " tablets of \"" + table + "\"",
                    "Restrict the primary key, SET minitable.sample = '1%', or SET minitable.allow_large_scans = on.");
        }
    }

    void checkSmall(String table, long rows) {
        if (rows > maxSmallRows) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "table \"" + table + "\" has no sample, and more than the " + maxSmallRows
                            + " rows that are read whole",
                    "CALL minitable.create_sample(table, rate), or SET minitable.sample = 'off'.");
        }
    }
}
