package io.minitable.query.gather;

import java.util.Arrays;

/** Adds up the counts of codes, in a hash table that is used for one group after another. */
final class CodeCounts {
    private static final long SPREAD = 0xd1342543de82ef95L;
    private static final int LEAST_SLOTS = 16;
    private static final int STRIDE = 3;
    private static final int COUNT = 2;

    /** The halves of a code and then its count, side by side so that they share a cache line. An empty slot has a count of 0. */
    private long[] table = new long[0];

    private int length;
    private int shift;
    private int size;

    /** Empties the table, and makes room for so many codes. It grows for more. */
    void reset(int expected) {
        int slots = Math.max(LEAST_SLOTS, Integer.highestOneBit(3 * expected));
        length = STRIDE * slots;
        shift = Long.numberOfLeadingZeros(slots) + 1;
        size = 0;
        if (table.length < length) {
            table = new long[length];
        } else {
            Arrays.fill(table, 0, length, 0);
        }
    }

    void add(long code, long count) {
        add(code, 0, count);
    }

    void add(long code, long secondHalf, long count) {
        int slot = slotOf(code, secondHalf);
        boolean isNew = table[slot + COUNT] == 0;
        table[slot] = code;
        table[slot + 1] = secondHalf;
        table[slot + COUNT] += count;
        if (isNew && ++size > length / 4) {
            grow();
        }
    }

    /** A table uses its first bits. */
    static long hash(long code, long secondHalf) {
        long both = code + secondHalf * SPREAD;
        long product = (both ^ (both >>> 32)) * SPREAD;
        return product ^ (product >>> 32);
    }

    private int slotOf(long code, long secondHalf) {
        int slot = STRIDE * (int) (hash(code, secondHalf) >>> shift);
        while (table[slot + COUNT] != 0 && (table[slot] != code || table[slot + 1] != secondHalf)) {
            slot = slot + STRIDE == length ? 0 : slot + STRIDE;
        }
        return slot;
    }

    private void grow() {
        long[] old = table;
        int oldLength = length;
        table = new long[0];
        reset(oldLength / STRIDE);
        for (int slot = 0; slot < oldLength; slot += STRIDE) {
            if (old[slot + COUNT] != 0) {
                add(old[slot], old[slot + 1], old[slot + COUNT]);
            }
        }
    }

    long countOf(long code) {
        return table[slotOf(code, 0) + COUNT];
    }

    /** Adds each code to the place of its count, or to the last place if that is larger. The first place is left meaningless. */
    void countByTimes(long[] frequencies) {
        for (int slot = COUNT; slot < length; slot += STRIDE) {
            frequencies[(int) Math.min(table[slot], frequencies.length - 1)]++;
        }
    }

    /** Of codes that are not wide. */
    long[] sortedCodes() {
        long[] codes = new long[size];
        for (int slot = 0, next = 0; slot < length; slot += STRIDE) {
            if (table[slot + COUNT] != 0) {
                codes[next++] = table[slot];
            }
        }
        Arrays.sort(codes);
        return codes;
    }
}
