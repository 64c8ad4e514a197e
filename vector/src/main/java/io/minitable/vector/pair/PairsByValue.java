package io.minitable.vector.pair;

import io.minitable.vector.heap.Heap;
import java.util.Arrays;

/**
 * An order of pairs in which those of one value lie side by side, and can be found again: by a hash of the code, and within a value by the
 * rank of the owner's scope. For one thread.
 */
final class PairsByValue {
    private final boolean isWide;
    private final long seed;
    private final int[] ranks;
    private final int partBits;

    // Each entry has what is sorted by above a place in a list.
    private long[] byHash = {};
    private long[] byOwner = {};

    /** An owner is a scope above so many bits, and each scope has a rank. */
    PairsByValue(boolean isWide, long seed, int[] ranks, int partBits) {
        this.isWide = isWide;
        this.seed = seed;
        this.ranks = ranks;
        this.partBits = partBits;
    }

    /** The seed is odd, and secret, so that no values can be chosen to share a hash. */
    private int hashOf(long code, long secondHalf) {
        long mixed = (code + (isWide ? Math.unsignedMultiplyHigh(secondHalf, seed) + secondHalf * seed : 0)) * seed;
        return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * seed) >> Integer.SIZE);
    }

    /** Fills another list with the pairs in this order, each once with the sum of its counts, unless that is 0. */
    void sum(PairList pairs, PairList into) {
        if (byHash.length < pairs.size) {
            byHash = Heap.longs(pairs.size + pairs.size / 4);
            byOwner = Heap.longs(byHash.length);
        }
        for (int i = 0; i < pairs.size; i++) {
            byHash[i] = (long) hashOf(pairs.codes[i], pairs.secondHalves[i]) << Integer.SIZE | i;
        }
        Arrays.sort(byHash, 0, pairs.size);
        into.size = 0;
        into.makeRoom(pairs.size);
        for (int from = 0, taken; from < pairs.size; from += taken) {
            taken = takeValue(pairs, from);
            if (taken > 1) {
                Arrays.sort(byOwner, 0, taken);
            }
            appendSums(pairs, taken, into);
        }
    }

    /** Lists the pairs of the next value in {@link #byOwner}, and counts them. Those of other values with its hash move behind them. */
    private int takeValue(PairList pairs, int from) {
        long first = byHash[from];
        int taken = 0;
        for (int i = from; i < pairs.size && byHash[i] >> Integer.SIZE == first >> Integer.SIZE; i++) {
            int pair = (int) byHash[i];
            if (haveOneCode(pairs, pair, (int) first)) {
                int owner = pairs.owners[pair];
                long rank = (long) ranks[owner >> partBits] << partBits | (owner & ((1 << partBits) - 1));
                byHash[i] = byHash[from + taken];
                byOwner[taken++] = rank << Integer.SIZE | pair;
            }
        }
        return taken;
    }

    private void appendSums(PairList pairs, int count, PairList into) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            int pair = (int) byOwner[i];
            sum += pairs.counts[pair];
            if (i + 1 == count || byOwner[i + 1] >> Integer.SIZE != byOwner[i] >> Integer.SIZE) {
                into.set(into.size, pairs.owners[pair], pairs.codes[pair], pairs.secondHalves[pair], sum);
                into.size += sum == 0 ? 0 : 1;
                sum = 0;
            }
        }
    }

    private static boolean haveOneCode(PairList pairs, int one, int other) {
        return pairs.codes[one] == pairs.codes[other] && pairs.secondHalves[one] == pairs.secondHalves[other];
    }

    /** Where the pairs end that have the code of one in a sorted list. */
    static int endOfValue(PairList sorted, int pair) {
        int end = pair + 1;
        while (end < sorted.size && haveOneCode(sorted, pair, end)) {
            end++;
        }
        return end;
    }

    /** Appends those pairs of a sorted page that have the code of one in a list. */
    void find(PairPage sorted, PairList list, int pair, PairList into) {
        int hash = hashOf(list.codes[pair], list.secondHalves[pair]);
        int low = 0;
        for (int high = sorted.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (hashOf(sorted.code(middle), sorted.secondHalf(middle)) < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (; low < sorted.size() && hashOf(sorted.code(low), sorted.secondHalf(low)) == hash; low++) {
            if (sorted.hasCode(low, list, pair)) {
                sorted.read(low, low + 1, into);
            }
        }
    }
}
