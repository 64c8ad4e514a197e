package io.minitable.tablet.query;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.engine.RowLayout;
import io.minitable.protocol.RowBatch;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.state.Rows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a range of a tablet into pieces of about equal size, for threads to share. The smallest stratum is an even sample of
 * the rows, so little is read to find the cuts. They only divide the work: every key is in one piece wherever they fall.
 */
final class Pieces {
    static final long PIECE_BYTES = 1L << 20;

    /** A row costs about this much more to read than its bytes do. */
    private static final int ROW_OVERHEAD_BYTES = 100;

    /** What crosses to the worker in one message. */
    private static final int BATCH_BYTES = 256 << 10;

    private final TabletView view;
    private final RowLayout layout;
    private final RowCursor sample;
    private @Nullable KeyRange uncut;

    Pieces(TabletView view, KeyRange keys, RowLayout layout) {
        this.view = view;
        this.layout = layout;
        this.sample = view.rows(keys, Rows.SMALLEST_STRATUM);
        this.uncut = keys;
    }

    boolean isUsedUp() {
        return uncut == null;
    }

    /** The next pieces, in key order, until they have about this many bytes. */
    List<Supplier<Iterator<RowBatch>>> take(long wantedBytes) {
        List<Supplier<Iterator<RowBatch>>> pieces = new ArrayList<>();
        long takenBytes = 0;
        long pieceBytes = 0;
        while (uncut != null && takenBytes < wantedBytes) {
            StoredRow row = sample.next();
            if (row == null) {
                pieces.add(piece(uncut));
                uncut = null;
                break;
            }
            if (pieceBytes >= PIECE_BYTES) {
                List<KeyRange> halves = uncut.splitAt(row.key());
                pieces.add(piece(halves.getFirst()));
                uncut = halves.getLast();
                takenBytes += pieceBytes;
                pieceBytes = 0;
            }
            pieceBytes += Rows.ROWS_FOR_ONE_IN_SMALLEST
                    * (row.key().bytes().length + row.value().length + ROW_OVERHEAD_BYTES);
        }
        return pieces;
    }

    private Supplier<Iterator<RowBatch>> piece(KeyRange keys) {
        return () -> new Iterator<>() {
            private final RowCursor rows = view.rows(keys, HashBand.ALL);
            private boolean more = true;

            @Override
            public boolean hasNext() {
                return more;
            }

            @Override
            public RowBatch next() {
                RowLayout.BatchBuilder batch = layout.new BatchBuilder();
                while (more && batch.sizeBytes() < BATCH_BYTES) {
                    StoredRow row = rows.next();
                    if (row == null) {
                        rows.close();
                        more = false;
                    } else {
                        batch.add(row.key(), row.commitTimestamp(), row.value());
                    }
                }
                return batch.build();
            }
        };
    }
}
