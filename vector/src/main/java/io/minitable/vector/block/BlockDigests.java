package io.minitable.vector.block;

import io.minitable.core.KeyRange;
import io.minitable.vector.heap.Claimant;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each column that is asked for, the sum of its {@linkplain CellHashes hashes} over a block's living rows of some keys, committed or not. Each
 * row is hashed when the sum is first wanted, and again when it has died. Any thread may use it.
 */
final class BlockDigests {
    /** A few columns with the deaths of two minutes, and a bitmap that the block no longer has. */
    static final int TYPICAL_BYTES = 32 << 10;

    private final Block block;
    private final long lastHash;
    private final int fromRow;
    private final int toRow;

    /** By column id, from {@link Block#HASH}. An array is never changed once it is here. */
    private volatile @Nullable Sums[] byColumn = {};

    private volatile @Nullable Visibility keptUpWith;

    /**
     * It repeats what {@link #covers} needs of its visibility, since each further object costs every block a miss of the cache.
     *
     * @param kept the sum over all the kept rows
     * @param deaths at {@code n}, the sum over the rows of the first {@code n} deaths. A successor may have written more
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Sums(Visibility of, Object keptIdentity, int deathCount, long kept, long[] deaths) {
        Sums(Visibility of, long kept, long[] deaths) {
            this(of, of.keptIdentity(), of.deathCount(), kept, deaths);
        }

        /** It may have later deaths too. */
        boolean covers(Visibility other) {
            return keptIdentity.equals(other.keptIdentity()) && other.deathCount() <= deathCount;
        }

        long ofDeath(int death) {
            return deaths[death + 1] - deaths[death];
        }
    }

    /** Of the rows whose unsigned {@link Block#HASH} is at most {@code lastHash}. */
    BlockDigests(Block block, long lastHash, KeyRange keys) {
        this.block = block;
        this.lastHash = lastHash;
        this.fromRow = block.firstRowOf(keys);
        this.toRow = block.endRowOf(keys);
    }

    /** Whether {@link #notDeadAt} would read all the rows of a column. */
    boolean isCold(int[] columnIds) {
        for (int columnId : columnIds) {
            if (sumsOf(columnId) == null) {
                return true;
            }
        }
        return false;
    }

    /** The sum over some columns of the kept rows that had not died by a timestamp. */
    long notDeadAt(long timestamp, Visibility visibility, int[] columnIds) {
        Visibility.Deaths dead = visibility.deathsUpTo(timestamp);
        long sum = 0;
        for (int columnId : columnIds) {
            Sums sums = sumsOf(columnId);
            if (sums == null || !sums.covers(visibility)) {
                sums = Claimant.withoutWaiting(() -> follow(columnId, visibility));
            }
            sum += dead.leading() == 0 ? sums.kept : sums.kept - sums.deaths[dead.leading()];
            for (int death : dead.others()) {
                sum -= sums.ofDeath(death);
            }
        }
        return sum;
    }

    /** Hashes what has changed in some columns since a query or this last did. It skips a block with no change since its last call. */
    void keepUp(Visibility visibility, int[] columnIds) {
        if (!visibility.equals(keptUpWith)) {
            long _ = notDeadAt(Long.MAX_VALUE, visibility, columnIds);
            keptUpWith = visibility;
        }
    }

    /** The hashes of some rows, with 0 for those that are not kept, or of other keys. */
    long[] hashesOf(int[] rows, int columnId, Visibility visibility) {
        long[] hashes = CellHashes.of(block, new RowDigests.Column(columnId, lastHash), rows);
        for (int i = 0; i < rows.length; i++) {
            hashes[i] = fromRow <= rows[i] && rows[i] < toRow && visibility.keeps(rows[i]) ? hashes[i] : 0;
        }
        return hashes;
    }

    private @Nullable Sums sumsOf(int columnId) {
        @Nullable Sums[] all = byColumn;
        return columnId - Block.HASH < all.length ? all[columnId - Block.HASH] : null;
    }

    private synchronized Sums follow(int columnId, Visibility next) {
        Sums known = sumsOf(columnId);
        if (known != null && known.covers(next)) {
            return known;
        }
        Sums sums = known != null && known.of.keepsTheSameAs(next)
                ? withDeaths(columnId, next, known.kept, known.deaths, known.deathCount)
                : withOtherRows(columnId, next, known == null ? ofNoRows() : known);
        @Nullable Sums[] all = Heap.copyOf(byColumn, Math.max(byColumn.length, columnId - Block.HASH + 1));
        all[columnId - Block.HASH] = sums;
        byColumn = all;
        return sums;
    }

    private Sums ofNoRows() {
        return new Sums(Visibility.of(Bitmaps.none(block.rowCount())), 0, new long[1]);
    }

    /** Of two visibilities of a block, one keeps all that the other does. A fold drops only dead rows, and leaves the other deaths in their order. */
    private Sums withOtherRows(int columnId, Visibility next, Sums known) {
        long[] deaths = Heap.longs(next.deathCount() + 1);
        int count = 0;
        long kept = known.kept;
        int keptCount = known.of.keptCount();
        for (int death = 0; death < known.deathCount; death++) {
            int row = known.of.deadRow(death);
            if (!next.keeps(row)) {
                kept -= known.ofDeath(death);
                keptCount--;
            } else if (count < next.deathCount() && next.deadRow(count) == row) {
                deaths[count + 1] = deaths[count] + known.ofDeath(death);
                count++;
            }
        }
        if (keptCount != next.keptCount()) {
            kept = known.kept + sumOverOnly(columnId, next, known.of) - sumOverOnly(columnId, known.of, next);
        }
        return withDeaths(columnId, next, kept, deaths, count);
    }

    /** Of the rows that one visibility keeps, and the other does not. */
    private long sumOverOnly(int columnId, Visibility one, Visibility other) {
        long[] rows = Bitmaps.without(one.kept(), other.kept());
        Bitmaps.keepBetween(rows, fromRow, toRow);
        return sumOf(CellHashes.of(block, new RowDigests.Column(columnId, lastHash), Bitmaps.rows(rows)));
    }

    /** Hashes the deaths after the first so many. */
    private Sums withDeaths(int columnId, Visibility next, long kept, long[] known, int knownCount) {
        int[] rows = Heap.ints(next.deathCount() - knownCount);
        Arrays.setAll(rows, i -> next.deadRow(knownCount + i));
        long[] hashes = hashesOf(rows, columnId, next);
        long[] deaths = Heap.ensureCapacity(known, next.deathCount() + 1, next.deathCount() / 4 + 4);
        for (int i = 0; i < rows.length; i++) {
            deaths[knownCount + i + 1] = deaths[knownCount + i] + hashes[i];
        }
        return new Sums(next, kept, deaths);
    }

    static long sumOf(long[] hashes) {
        long sum = 0;
        for (long hash : hashes) {
            sum += hash;
        }
        return sum;
    }
}
