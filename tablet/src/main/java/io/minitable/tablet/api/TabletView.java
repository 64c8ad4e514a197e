package io.minitable.tablet.api;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TableCells;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A tablet's rows and change log, frozen at one timestamp. It outlives splits and moves, and is read by
 * workers. Several threads may each read a cursor of their own.
 */
public interface TabletView extends AutoCloseable {
    /** The view has no write above this timestamp. One that is linearizable or pinned has all the others, and whole commits. */
    long at();

    /** The tablet's range when the view was taken. */
    KeyRange range();

    /** The cells that the table had when the view was taken. */
    TableCells cells();

    /** Fails with 42703 if a reader with this schema would read a column that is dropped here. */
    default void requireUndropped(TableSchema schema, BitSet positionsRead) {
        schema.requireUndropped(positionsRead::get, new CellSet(cells().getDropped()));
    }

    default @Nullable StoredRow get(Key key) {
        try (RowCursor row = rows(KeyRange.only(key), HashBand.ALL)) {
            return row.next();
        }
    }

    /** The rows of {@code keys} whose {@link Key#hash} is in the band, in key order. Reads only the band's strata. */
    RowCursor rows(KeyRange keys, HashBand band);

    /** As {@link LocalTablet#changes}, with the bounds that held when the view was taken. */
    Changes changes(KeyRange keys, HashBand band, long from, long to, int maxBytes);

    /** The same, up to {@link #at}. */
    default Changes changes(KeyRange keys, HashBand band, long from, int maxBytes) {
        return changes(keys, band, from, at(), maxBytes);
    }

    /** Also closes the view's cursors. */
    @Override
    void close();
}
