package io.minitable.sql.gather;

import io.minitable.sql.fragment.ValueCounts;
import java.util.Arrays;

/** Adds up the counts of 64-bit codes, in a hash table that is used for one group after another. */
final class CodeCounts implements ValueCounts.Entries {
    private static final long SPREAD = 0xd1342543de82ef95L;
    private static final int LEAST_SLOTS = 16;

    /** A code and then its count, side by side so that they share a cache line. An empty slot has a count of 0. */
    private long[] table = new long[0];

    private int length;
    private int shift;
    private int size;

    /** Empties the table, and makes room for so many codes. It grows for more. */
    void reset(int expected) {
        int slots = Math.max(LEAST_SLOTS, Integer.highestOneBit(3 * expected));
        length = 2 * slots;
        shift = Long.numberOfLeadingZeros(slots) + 1;
        size = 0;
        if (table.length < length) {
            table = new long[length];
        } else {
            Arrays.fill(table, 0, length, 0);
        }
    }

    @Override
    public void add(long code, long count) {
        int slot = slotOf(code);
        boolean isNew = table[slot + 1] == 0;
        table[slot] = code;
        table[slot + 1] += count;
        if (isNew && ++size > length / 8 * 3) {
            grow();
        }
    }

    /** A table uses its first bits. */
    static long hash(long code) {
        long product = (code ^ (code >>> 32)) * SPREAD;
        return product ^ (product >>> 32);
    }

    private int slotOf(long code) {
        int slot = 2 * (int) (hash(code) >>> shift);
        while (table[slot + 1] != 0 && table[slot] != code) {
            slot = (slot + 2) & (length - 1);
        }
        return slot;
    }

    private void grow() {
        long[] old = table;
        int oldLength = length;
        table = new long[0];
        reset(oldLength / 2);
        for (int slot = 0; slot < oldLength; slot += 2) {
            if (old[slot + 1] != 0) {
                add(old[slot], old[slot + 1]);
            }
        }
    }

    long countOf(long code) {
        return table[slotOf(code) + 1];
    }

    /** How many codes there are, and then how many have a count of 1, of 2 and so on up to the most. */
    long[] frequencies(int most) {
        long[] frequencies = new long[most + 2];
        for (int slot = 1; most > 0 && slot < length; slot += 2) {
            frequencies[(int) Math.min(table[slot], most + 1)]++;
        }
        frequencies[0] = size;
        return Arrays.copyOf(frequencies, most + 1);
    }

    long[] sortedCodes() {
        long[] codes = new long[size];
        for (int slot = 0, next = 0; slot < length; slot += 2) {
            if (table[slot + 1] != 0) {
                codes[next++] = table[slot];
            }
        }
        Arrays.sort(codes);
        return codes;
    }
}
