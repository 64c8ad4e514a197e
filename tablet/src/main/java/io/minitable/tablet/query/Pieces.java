package io.minitable.tablet.query;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.duckdb.RowLayout;
import io.minitable.protocol.RowBatch;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.state.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts ranges of tablets into pieces of about equal size, for threads to share. The cuts come from the smallest stratum, so
 * little is read to find them. They only divide the work: every key is in one piece wherever they fall.
 *
 * <p>That stratum has a 64th of most tables, but all of one that was filled from a 1% sample. So the pieces that have been
 * read tell how many bytes each of its own stands for.
 */
final class Pieces {
    static final long PIECE_BYTES = 1L << 20;

    /** A row costs about this much more to read than its bytes do. */
    private static final int ROW_OVERHEAD_BYTES = 100;

    /** What crosses to the worker in one message. */
    private static final int BATCH_BYTES = 256 << 10;

    /** Small ranges share a piece, and so the messages to the worker. */
    private static final int MAX_RANGES_A_PIECE = 128;

    private final RowLayout layout;
    private final Deque<Range> uncut;

    /** Over the first of those, once it has been begun. */
    private @Nullable RowCursor sample;

    private double weight = Rows.ROWS_FOR_ONE_IN_SMALLEST;

    // Of the pieces that threads have read to their ends. Guarded by this.
    private long finishedBytes;
    private long finishedSampleBytes;

    /** Keys that lie in one view. */
    record Range(TabletView view, KeyRange keys) {
        private RowCursor rows() {
            return view.rows(keys, HashBand.ALL);
        }

        /** Those of the keys that the view has. */
        static Range within(TabletView view, KeyRange keys) {
            return new Range(view, keys.intersection(view.range()).orElseThrow());
        }
    }

    Pieces(List<Range> ranges, RowLayout layout) {
        this.layout = layout;
        this.uncut = new ArrayDeque<>(ranges);
    }

    boolean isUsedUp() {
        return uncut.isEmpty();
    }

    /** The next pieces, in key order, until they have about this many bytes. */
    List<Supplier<Iterator<RowBatch>>> take(long wantedBytes) {
        List<Supplier<Iterator<RowBatch>>> pieces = new ArrayList<>();
        // It falls by steps, since the first pieces may have been just one huge row of the stratum.
        weight = Math.max(weight / 4, bytesForOneSampled());
        long takenSampleBytes = 0;
        long sampleBytes = 0;
        List<Range> gathered = new ArrayList<>();
        while (!uncut.isEmpty() && weight * takenSampleBytes < wantedBytes) {
            Range range = uncut.element();
            if (sample == null) {
                sample = range.view.rows(range.keys, Rows.SMALLEST_STRATUM);
            }
            StoredRow row = sample.next();
            boolean isFull = weight * sampleBytes >= PIECE_BYTES;
            if (row == null) {
                sample.close();
                sample = null;
                gathered.add(uncut.remove());
            } else if (isFull) {
                List<KeyRange> halves = uncut.remove().keys.splitAt(row.key());
                gathered.add(new Range(range.view, halves.getFirst()));
                uncut.addFirst(new Range(range.view, halves.getLast()));
            }
            if (isFull || uncut.isEmpty() || gathered.size() == MAX_RANGES_A_PIECE) {
                pieces.add(piece(List.copyOf(gathered), sampleBytes));
                gathered.clear();
                takenSampleBytes += sampleBytes;
                sampleBytes = 0;
            }
            sampleBytes += row == null ? 0 : costBytes(row);
        }
        return pieces;
    }

    private static long costBytes(StoredRow row) {
        return (long) row.key().bytes().length + row.value().length + ROW_OVERHEAD_BYTES;
    }

    private synchronized double bytesForOneSampled() {
        return finishedSampleBytes == 0 ? Rows.ROWS_FOR_ONE_IN_SMALLEST : (double) finishedBytes / finishedSampleBytes;
    }

    private synchronized void finished(long bytes, long sampleBytes) {
        finishedBytes += bytes;
        finishedSampleBytes += sampleBytes;
    }

    private Supplier<Iterator<RowBatch>> piece(List<Range> ranges, long sampleBytes) {
        return () -> new Iterator<>() {
            private final Iterator<Range> unread = ranges.iterator();
            private RowCursor rows = unread.next().rows();
            private boolean more = true;
            private long readBytes;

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
                        more = unread.hasNext();
                        if (more) {
                            rows = unread.next().rows();
                        } else {
                            finished(readBytes, sampleBytes);
                        }
                    } else {
                        readBytes += costBytes(row);
                        batch.add(row.key(), row.commitTimestamp(), row.value());
                    }
                }
                return batch.build();
            }
        };
    }
}
