package io.minitable.vector.pair;

import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * A hash table of pairs, with linear probing. A slot is a <i>tag</i> and then the code. The tag has the count above the owner plus one, and
 * is 0 in a free slot. A pair whose count is back at 0 keeps its slot until the table is rebuilt.
 *
 * <p>The last bits of an owner may be a <i>part</i>. The hash leaves them out, so one search finds a value's count in all the parts.
 */
final class PairTable {
    static final int OWNER_BITS = 28;
    /** Filling a table in the order of another with the same hash would take quadratic time, and so could chosen values. */
    static final LongSupplier RANDOM_SEEDS = () -> ThreadLocalRandom.current().nextLong() | 1;

    private static final int OWNER_MASK = (1 << OWNER_BITS) - 1;
    private static final int MAX_SLOTS = 1 << 27;

    private final boolean isWide;
    private final int stride;
    private final int partBits;
    private final LongSupplier seeds;
    private Homes homes;
    private long[] slots = {};
    private int taken;
    /** Gives a use to the loads that bring a batch's slots into the cache side by side, as Java cannot prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    /** The slot at which the search for each pair starts. */
    record Homes(long seed, long factor, int partBits, int capacity) {
        int[] of(PairList pairs) {
            int[] found = Heap.ints(pairs.size);
            for (int i = 0; i < found.length; i++) {
                long first = pairs.codes[i] ^ seed;
                long second =
                        (Long.rotateLeft(pairs.secondHalves[i], Integer.SIZE) + (pairs.owners[i] >> partBits)) * factor
                                + seed;
                long hash = ((first * second) ^ Math.unsignedMultiplyHigh(first, second)) * factor;
                found[i] = (int) (((hash >>> Integer.SIZE) * capacity) >>> Integer.SIZE);
            }
            return found;
        }
    }

    PairTable(boolean isWide, int partBits, LongSupplier seeds) {
        this.isWide = isWide;
        this.stride = isWide ? 3 : 2;
        this.partBits = partBits;
        this.seeds = seeds;
        this.homes = new Homes(0, 0, partBits, 0);
    }

    /** Empties it for at most so many pairs. It expects as many as it had, since partitions are alike. */
    void clear(long mostPairs) {
        reset(Math.min(2 * mostPairs, Math.max(homes.capacity, 2 * PairPage.CACHED_PAIRS)));
    }

    private void reset(long capacity) {
        if (capacity > MAX_SLOTS) {
            throw ValueCounts.tooLarge();
        } else if (capacity * stride > slots.length) {
            slots = Heap.longs((int) capacity * stride);
        } else {
            Arrays.fill(slots, 0, (int) capacity * stride, 0);
        }
        homes = new Homes(seeds.getAsLong(), seeds.getAsLong(), partBits, (int) capacity);
        taken = 0;
    }

    private void rebuild(PairList pairs, long capacity) {
        reset(capacity);
        add(pairs, Heap.longs(pairs.size << partBits));
    }

    int taken() {
        return taken;
    }

    /** Adds the pairs one after another. What each one's value had before in each part is added to its places in {@code before}. */
    void add(PairList pairs, long[] before) {
        if (5L * (taken + pairs.size) > 3L * homes.capacity) {
            rebuild(list(new PairList(isWide)), 5L * (taken + pairs.size) / 2);
        }
        long[] table = slots;
        int end = homes.capacity * stride;
        int[] starts = homes.of(pairs);
        long sum = 0;
        for (int start : starts) {
            sum += table[start * stride];
        }
        fetched += sum;
        for (int i = 0; i < starts.length; i++) {
            long code = pairs.codes[i];
            long secondHalf = pairs.secondHalves[i];
            int owner = pairs.owners[i];
            int at = starts[i] * stride;
            if (partBits > 0) {
                noteOtherParts(at, pairs, i, before);
            }
            // One branch for both a free slot and the pair's own, since which of them it is cannot be predicted.
            while ((Long.signum(table[at])
                            & Long.signum(((table[at] & OWNER_MASK) ^ (owner + 1))
                                    | (table[at + 1] ^ code)
                                    | (table[at + stride - 1] ^ secondHalf)))
                    != 0) {
                at = at + stride == end ? 0 : at + stride;
            }
            long tag = table[at];
            taken += 1 & ~Long.signum(tag);
            before[(i << partBits) + partOf(owner)] += tag >> OWNER_BITS;
            table[at] = (tag | (owner + 1)) + (pairs.counts[i] << OWNER_BITS);
            table[at + 1] = code;
            table[at + stride - 1] = secondHalf;
        }
    }

    private int partOf(int owner) {
        return owner & ((1 << partBits) - 1);
    }

    private void noteOtherParts(int home, PairList pairs, int i, long[] before) {
        for (int at = home; slots[at] != 0; at = at + stride == homes.capacity * stride ? 0 : at + stride) {
            int owner = ownerOf(slots[at]);
            if (slots[at + 1] == pairs.codes[i]
                    && slots[at + stride - 1] == pairs.secondHalves[i]
                    && owner >> partBits == pairs.owners[i] >> partBits
                    && owner != pairs.owners[i]) {
                before[(i << partBits) + partOf(owner)] += slots[at] >> OWNER_BITS;
            }
        }
    }

    private static int ownerOf(long tag) {
        return ((int) tag & OWNER_MASK) - 1;
    }

    /** Fills a list with the pairs whose count is not 0, in the order of their slots. */
    PairList list(PairList into) {
        into.size = 0;
        into.makeRoom(taken + 1);
        long[] table = slots;
        int size = 0;
        for (int at = 0, end = homes.capacity * stride; at < end; at += stride) {
            long count = table[at] >> OWNER_BITS;
            into.set(size, ownerOf(table[at]), table[at + 1], table[at + stride - 1], count);
            size += 1 & Long.signum(count);
        }
        into.size = size;
        return into;
    }

    /** A packed copy. The list is overwritten. */
    FrozenPairs freeze(PairList scratch) {
        if (list(scratch).size < taken) {
            rebuild(scratch, homes.capacity);
            var _ = list(scratch);
        }
        long[] isTaken = Heap.longs(homes.capacity / Long.SIZE + 1);
        for (int word = 0; word < isTaken.length; word++) {
            long bits = 0;
            for (int slot = Math.min(homes.capacity, (word + 1) * Long.SIZE) - 1; slot >= word * Long.SIZE; slot--) {
                bits = 2 * bits + (1 & Long.signum(slots[slot * stride]));
            }
            isTaken[word] = bits;
        }
        return new FrozenPairs(homes, isTaken, PairPage.of(scratch, 0));
    }

    long sizeBytes() {
        return (long) Long.BYTES * slots.length;
    }
}
