package io.minitable.cli;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.StoredRow;
import io.minitable.sample.store.ColumnShard;
import io.minitable.sql.sampling.BandFilter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads each row of a sample's store once, although a row is stored once for each kind of sample that holds it. */
final class ShardRows {
    private ShardRows() {}

    /** Gives the last version of each. Only the rows that several bands may hold are kept in memory, and they come last. */
    static void forEach(ColumnShard store, Consumer<StoredRow> rows) {
        List<BandFilter> bands =
                store.hashesByBand().values().stream().map(BandFilter::new).toList();
        // Bands are fed separately, so one may have a later version than another.
        Map<Key, StoredRow> shared = new TreeMap<>();
        for (long bandId : store.hashesByBand().keySet()) {
            store.scan(bandId, KeyRange.ALL, Long.MAX_VALUE, row -> {
                Key key = Key.from(row.getKey());
                if (bands.stream().filter(band -> band.holds(key)).count() > 1) {
                    shared.merge(key, row, ShardRows::later);
                } else {
                    rows.accept(row);
                }
            });
        }
        shared.values().forEach(rows);
    }

    private static StoredRow later(StoredRow one, StoredRow other) {
        return one.getCommitTimestamp() >= other.getCommitTimestamp() ? one : other;
    }
}
