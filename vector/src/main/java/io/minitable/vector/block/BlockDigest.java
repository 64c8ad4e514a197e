package io.minitable.vector.block;

import io.minitable.core.KeyRange;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the {@linkplain CellHashes hashes} of one column over a block's visible rows of some keys, at any timestamp after its last commit. Each
 * row is hashed when the sum is first wanted, and again when it has died. Any thread may use it.
 */
final class BlockDigest {
    /** With the deaths of two minutes, and a bitmap that its block no longer has. */
    static final int TYPICAL_BYTES = 8 << 10;

    private final Block block;
    private final RowDigests.Column column;
    private final int fromRow;
    private final int toRow;
    private volatile @Nullable Sums latest;

    /**
     * @param undying the sum over the kept rows that have no death
     * @param deaths the hash of each death's row
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Sums(Visibility of, long undying, long[] deaths) {
        /** It may have later deaths too. */
        boolean covers(Visibility other) {
            return of.keepsTheSameAs(other) && other.deathCount() <= deaths.length;
        }
    }

    BlockDigest(Block block, RowDigests.Column column, KeyRange keys) {
        this.fromRow = block.firstRowOf(keys);
        this.toRow = block.endRowOf(keys);
        this.block = block;
        this.column = column;
    }

    /** Whether {@link #at} would read all the rows. */
    boolean isCold() {
        return latest == null;
    }

    long at(Visibility visibility, long timestamp) {
        Sums sums = latest;
        if (sums == null || !sums.covers(visibility)) {
            sums = follow(visibility);
        }
        return sums.undying + sums.of.sumOverDeathsAfter(timestamp, visibility.deathCount(), sums.deaths);
    }

    private synchronized Sums follow(Visibility next) {
        Sums known = latest == null ? new Sums(Visibility.of(Bitmaps.none(block.rowCount())), 0, new long[0]) : latest;
        if (!known.covers(next)) {
            long kept = known.undying + sumOf(known.deaths);
            if (!known.of.keepsTheSameAs(next)) {
                kept += sumOver(Bitmaps.without(next.kept(), known.of.kept()))
                        - sumOver(Bitmaps.without(known.of.kept(), next.kept()));
            }
            long[] deaths = deathsOf(next, known);
            known = new Sums(next, kept - sumOf(deaths), deaths);
            latest = known;
        }
        return known;
    }

    /** A fold leaves the deaths in their order, so those that are known come first. */
    private long[] deathsOf(Visibility next, Sums known) {
        long[] hashes = Heap.longs(next.deathCount());
        int count = 0;
        for (int death = 0; death < known.deaths.length && count < hashes.length; death++) {
            if (known.of.deadRow(death) == next.deadRow(count)) {
                hashes[count++] = known.deaths[death];
            }
        }
        int first = count;
        int[] rows = Heap.ints(hashes.length - first);
        Arrays.setAll(rows, i -> next.deadRow(first + i));
        long[] added = CellHashes.of(block, column, rows);
        for (int i = 0; i < rows.length; i++) {
            hashes[first + i] = fromRow <= rows[i] && rows[i] < toRow ? added[i] : 0;
        }
        return hashes;
    }

    private long sumOver(long[] rows) {
        Bitmaps.keepBetween(rows, fromRow, toRow);
        return sumOf(CellHashes.of(block, column, Bitmaps.rows(rows)));
    }

    static long sumOf(long[] hashes) {
        long sum = 0;
        for (long hash : hashes) {
            sum += hash;
        }
        return sum;
    }
}
