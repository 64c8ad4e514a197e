package io.minitable.vector.derive;

import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;

/**
 * Numbers integers that lie close together from 1, in their order. It has a bit for each integer of their range, and beside every 32 bits
 * the count of those that are set before them. A million ids thus take 250 kB, which stay in a core's own cache, and one load finds a number.
 * It never changes.
 */
final class RankedBits {
    private static final int BITS = Integer.SIZE;

    /** A range this long is always worth it. */
    private static final long FREE_SPAN = 1 << 20;

    private static final long MAX_SPAN = 1 << 30;

    /** A table of the numbers themselves then stays in the same cache, and spares the counting of bits. */
    private static final long MAX_TABULATED_SPAN = 1 << 17;

    private final long least;

    /** An entry has the count above the bits. The last one is empty, and stands for all values outside the range. */
    private final long[] entries;

    private final int count;

    /** Of a short range, the number of each integer, and last a 0. Otherwise empty. */
    private final char[] numbersByOffset;

    /** Whether it would take no more than 8 bytes a row. */
    static boolean suits(IntegerColumn values) {
        long span = values.max() - values.min();
        return span >= 0 && span < Math.clamp((long) BITS * values.rowCount(), FREE_SPAN, MAX_SPAN);
    }

    RankedBits(IntegerColumn values) {
        this.least = values.min();
        this.entries = Heap.longs((int) ((values.max() - least) / BITS) + 2);
        for (int row = 0; row < values.rowCount(); row++) {
            if (!values.nulls().get(row)) {
                long offset = values.get(row) - least;
                entries[(int) (offset / BITS)] |= 1L << (offset % BITS);
            }
        }
        long before = 0;
        for (int i = 0; i < entries.length; i++) {
            int own = Long.bitCount(entries[i]);
            entries[i] |= before << BITS;
            before += own;
        }
        this.count = (int) before;
        long span = values.max() - least + 1;
        this.numbersByOffset =
                Heap.chars(count <= Character.MAX_VALUE && span <= MAX_TABULATED_SPAN ? (int) span + 1 : 0);
        for (int offset = 0, number = 0; offset < numbersByOffset.length; offset++) {
            int isSet = (int) (entries[offset / BITS] >>> (offset % BITS)) & 1;
            number += isSet;
            numbersByOffset[offset] = (char) (number * isSet);
        }
    }

    /** The greatest number. */
    int count() {
        return count;
    }

    /** Writes the numbers of so many values from a position on, and 0 for those that are absent. It has no branch to guess wrongly. */
    void find(long[] values, int valueCount, int[] numbers, int at) {
        if (numbersByOffset.length > 0) {
            lookUp(values, valueCount, numbers, at);
        } else {
            rank(values, valueCount, numbers, at);
        }
    }

    private void lookUp(long[] values, int valueCount, int[] numbers, int at) {
        char[] table = numbersByOffset;
        long first = least;
        int outside = table.length - 1;
        for (int i = 0; i < valueCount; i++) {
            long offset = values[i] - first;
            numbers[at + i] = table[Long.compareUnsigned(offset, outside) < 0 ? (int) offset : outside];
        }
    }

    private void rank(long[] values, int valueCount, int[] numbers, int at) {
        long outside = entries.length - 1L;
        for (int i = 0; i < valueCount; i++) {
            long offset = values[i] - least;
            long beyond = (offset >>> 5) - outside;
            long entry = entries[(int) (outside + (beyond & (beyond >> 63)))];
            int upToHere = (int) entry << ~(int) offset;
            numbers[at + i] = ((int) (entry >>> BITS) + Integer.bitCount(upToHere)) & (upToHere >> 31);
        }
    }

    long sizeBytes() {
        return (long) Long.BYTES * entries.length + (long) Character.BYTES * numbersByOffset.length;
    }
}
