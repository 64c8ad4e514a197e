package io.minitable.tablet.forward;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.sql.sampling.SamplingHash;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import org.jspecify.annotations.Nullable;

/**
 * The rows that have to be looked at to find a band of sites, in key order. The store's strata go by the hash of the whole
 * key, and are no help. But the keys of a site often lie side by side, so it seeks past a long run of an unsampled one.
 */
final class SiteScan implements RowCursor {
    /** A seek costs about as much as reading this many rows. */
    private static final int ROWS_BEFORE_SEEK = 32;

    private final TabletView view;
    private final KeyRange keys;
    private final HashBand band;
    private final SamplingHash hash;
    private RowCursor cursor;
    private boolean ended;
    private long rowsRead;
    private long lastHash;
    private Key lastKey = Key.EMPTY;

    /** How many rows on end have had {@link #lastHash}, since the last seek. */
    private int repeats;

    SiteScan(TabletView view, KeyRange keys, HashBand band) {
        this.view = view;
        this.keys = keys;
        this.band = band;
        this.hash = SamplingHash.by(band.by());
        this.cursor = view.rows(keys, HashBand.ALL);
    }

    @Override
    public @Nullable StoredRow next() {
        if (repeats == ROWS_BEFORE_SEEK && !isInBand()) {
            seek(hash.endOfRun(lastKey));
        }
        StoredRow row = ended ? null : cursor.next();
        if (row != null) {
            long siteHash = hash.of(row.key());
            repeats = siteHash == lastHash ? repeats + 1 : 1;
            lastHash = siteHash;
            lastKey = row.key();
            rowsRead++;
        }
        return row;
    }

    private void seek(Key position) {
        repeats = 0;
        ended = !keys.contains(position);
        if (!ended) {
            RowCursor passed = cursor;
            cursor = view.rows(new KeyRange(position, keys.end()), HashBand.ALL);
            passed.close();
        }
    }

    /** Whether the band holds the row that {@link #next} gave last. */
    boolean isInBand() {
        return band.contains(lastHash);
    }

    @Override
    public long rowsRead() {
        return rowsRead;
    }

    @Override
    public void close() {
        cursor.close();
    }
}
