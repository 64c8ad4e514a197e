package io.minitable.vector.scan;

import io.minitable.sql.fragment.ValueCounts;
import java.util.concurrent.ThreadLocalRandom;

/** A hash table of a fixed size, with a count for each pair of a group and a value. */
final class PairCounts {
    private static final long COUNT_BITS = 0xFFFF_FFFFL;
    private static final int CACHED_WORDS = 1 << 15;
    private static final int MAX_PAIRS = 1 << 27;

    private final long seed = ThreadLocalRandom.current().nextLong();

    /** Open addressing. A slot is a value, and then its group plus one above its count. */
    private final long[] slots;

    private int taken;

    /** Gives a use to the loads that bring a batch's slots into the cache side by side, as Java cannot prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    /** Takes some pairs, each with its count. */
    interface Batches {
        void accept(int[] groups, long[] values, int[] counts, int size);
    }

    /** With room for at least so many. */
    PairCounts(int pairs) {
        if (pairs > MAX_PAIRS) {
            throw ValueCounts.tooLarge();
        }
        this.slots = new long[8 * Integer.highestOneBit(Math.max(pairs, 8) - 1)];
    }

    /** Pairs whose count is back at 0 take room too. */
    int taken() {
        return taken;
    }

    boolean hasRoom(int more) {
        return 4L * (taken + more) <= slots.length;
    }

    void add(int[] groups, long[] values, int[] counts, int size) {
        long[] table = slots;
        long sum = 0;
        for (int i = 0; table.length > CACHED_WORDS && i < size; i++) {
            sum += table[hash(groups[i], values[i]) & (table.length - 2)];
        }
        fetched += sum;
        for (int i = 0; i < size; i++) {
            add(groups[i], values[i], counts[i]);
        }
    }

    private int hash(int group, long value) {
        return (int) (GroupTable.mix((value ^ seed) + group * seed) >>> Integer.SIZE);
    }

    private void add(int group, long value, int count) {
        long[] table = slots;
        long tag = (long) (group + 1) << Integer.SIZE;
        int mask = table.length - 2;
        int slot = hash(group, value) & mask;
        while (table[slot + 1] != 0 && ((table[slot] ^ value) | ((table[slot + 1] ^ tag) & ~COUNT_BITS)) != 0) {
            slot = (slot + 2) & mask;
        }
        long entry = table[slot + 1];
        taken += (int) ((entry - 1) >>> 63);
        table[slot] = value;
        table[slot + 1] = (entry | tag) + count;
    }

    /** Gives the pairs whose count is not 0, in no order. */
    void forEach(Batches batches) {
        int[] groups = new int[Math.min(taken + 1, Selection.BATCH_ROWS)];
        long[] values = new long[groups.length];
        int[] counts = new int[groups.length];
        for (int slot = 0; slot < slots.length; ) {
            int found = 0;
            for (; slot < slots.length && found < groups.length; slot += 2) {
                groups[found] = (int) (slots[slot + 1] >>> Integer.SIZE) - 1;
                values[found] = slots[slot];
                counts[found] = (int) slots[slot + 1];
                found += Integer.signum(counts[found]);
            }
            batches.accept(groups, values, counts, found);
        }
    }

    long sizeBytes() {
        return (long) Long.BYTES * slots.length;
    }
}
