package io.minitable.vector.scan;

import com.google.common.collect.Iterables;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups that are not kept, where only the leaders of very many are. A group is kept if the hash of its keys is a leader's,
 * so a collision only keeps one more.
 *
 * <p>For a top list by a count or a sum, it bounds what an outsider can have: no more than the last leader had at first, plus what
 * the changes since have added to the fullest of some buckets of hashes. If the 400th leader has 900 rows, the last one had 50, and no
 * bucket has gained over 20, then the first 400 are still among the leaders.
 */
final class Outsiders {
    private static final int BUCKETS = 1 << 17;

    /** Far above what the roundings of doubles add up to. */
    private static final double MARGIN = 1e-9;

    /** Open addressing by the leading bits. A hash has its lowest bit set, and 0 is a free place. */
    private final long[] leaders;

    private final double ceiling;
    private double[] gains = {};
    private double greatestGain;

    /** The ceiling is NaN if nothing is known of the outsiders. */
    Outsiders(long[] leaderHashes, double ceiling) {
        this.ceiling = ceiling;
        this.leaders = Heap.longs(16 * Integer.highestOneBit(leaderHashes.length + 1));
        for (long hash : leaderHashes) {
            leaders[placeOf(hash)] = hash | 1;
        }
    }

    private int placeOf(long hash) {
        int place = (int) (hash >>> Integer.SIZE) & (leaders.length - 1);
        while (leaders[place] != 0 && leaders[place] != (hash | 1)) {
            place = (place + 1) & (leaders.length - 1);
        }
        return place;
    }

    /** No outsider has more than this, unless it is NaN. */
    double bound() {
        return greatestGain == 0 ? ceiling : ceiling + greatestGain + MARGIN * (Math.abs(ceiling) + greatestGain);
    }

    /** Keeps the leaders' rows. */
    Condition leading(Compiler compiler, List<Scalar> keys) {
        return new Sorter(new HashedRows(compiler, keys, keys.size()), null, 0);
    }

    /** Also notes what the other rows may add to an aggregate of their groups, as they come in or, with a sign of -1, leave. */
    Condition noting(Compiler compiler, List<Scalar> keys, PartialAggregate rank, int sign) {
        Scalar addend = Iterables.getFirst(PartitionedGroups.unfiltered(rank), Scalars.integer(1));
        gains = gains.length == 0 ? new double[BUCKETS] : gains;
        return new Sorter(new HashedRows(compiler, Trees.append(keys, addend), keys.size()), rank, sign);
    }

    private final class Sorter extends BatchCondition {
        private final HashedRows rows;
        private final @Nullable PartialAggregate rank;
        private final int sign;

        Sorter(HashedRows rows, @Nullable PartialAggregate rank, int sign) {
            this.rows = rows;
            this.rank = rank;
            this.sign = sign;
        }

        @Override
        void test(Selection batch, long[] mask) {
            rows.load(batch);
            Arrays.fill(mask, 0);
            for (int i = 0, count = batch.count(); i < count; i++) {
                if (leaders[placeOf(rows.hashes[i])] != 0) {
                    Bitmaps.set(mask, i);
                } else if (rank != null) {
                    int bucket = (int) (rows.hashes[i] >>> Integer.SIZE) & (BUCKETS - 1);
                    gains[bucket] += gain(rank, rows.vectors[rows.vectors.length - 1], i);
                    greatestGain = Math.max(greatestGain, gains[bucket]);
                }
            }
        }

        /** A sum of NULLs alone may come first, so after one NULL nothing is known. */
        private double gain(PartialAggregate aggregate, Vector addends, int row) {
            if (addends.isNull(row)) {
                return aggregate.function() == PartialAggregate.Function.COUNT ? 0 : Double.NaN;
            }
            long addend = addends.values[row];
            return Math.max(
                    0,
                    sign
                            * (Domain.of(aggregate.type()) == Domain.FLOAT
                                    ? Double.longBitsToDouble(addend)
                                    : (double) addend));
        }
    }

    long sizeBytes() {
        return (long) Long.BYTES * (leaders.length + gains.length);
    }
}
