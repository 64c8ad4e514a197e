package io.minitable.vector.pair;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;

/**
 * A {@link PairTable} without its free slots: a bit for each slot, and a page of the pairs in their slots' order. A search visits the same
 * slots as it would in the table, and finds a slot's pair by counting the bits before it. That takes about a sixth of the memory for ids.
 */
final class FrozenPairs {
    private final PairTable.Homes homes;
    private final long[] isTaken;
    /** For each word of {@link #isTaken}, the bits that are set in the earlier ones. */
    private final int[] ranks;

    private final PairPage page;

    /** As in {@link PairTable}. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    FrozenPairs(PairTable.Homes homes, long[] isTaken, PairPage page) {
        this.homes = homes;
        this.isTaken = isTaken;
        this.page = page;
        this.ranks = Heap.ints(isTaken.length);
        for (int word = 1; word < ranks.length; word++) {
            ranks[word] = ranks[word - 1] + Long.bitCount(isTaken[word - 1]);
        }
    }

    PairPage page() {
        return page;
    }

    /** Adds what each pair's value has here in each part to its places in {@code counts}. */
    void lookUp(PairList pairs, long[] counts) {
        if (page.size() == 0) {
            return;
        }
        int partBits = homes.partBits();
        int[] starts = homes.of(pairs);
        long sum = 0;
        for (int start : starts) {
            sum += page.owner(Math.min(placeOf(start), page.size() - 1));
        }
        fetched += sum;
        for (int i = 0; i < starts.length; i++) {
            for (int slot = starts[i]; Bitmaps.get(isTaken, slot); slot = slot + 1 == homes.capacity() ? 0 : slot + 1) {
                int place = placeOf(slot);
                int part = page.owner(place) - (pairs.owners[i] >> partBits << partBits);
                if (page.hasCode(place, pairs, i) && part >>> partBits == 0) {
                    counts[(i << partBits) + part] += page.count(place);
                }
            }
        }
    }

    private int placeOf(int slot) {
        return ranks[slot / Long.SIZE] + Long.bitCount(isTaken[slot / Long.SIZE] & ~(-1L << slot));
    }

    long sizeBytes() {
        return page.sizeBytes() + (long) (Long.BYTES + Integer.BYTES) * ranks.length;
    }
}
