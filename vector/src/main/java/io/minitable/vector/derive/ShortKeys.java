package io.minitable.vector.derive;

import io.minitable.vector.block.Bytes;
import io.minitable.vector.heap.Heap;

/** A small cache from a few bytes to a number. A key is compared as three words, and takes the slot of any other that has its hash. */
final class ShortKeys {
    static final int NONE = -1;
    private static final int WORDS = 3;
    static final int MAX_BYTES = WORDS * Long.BYTES - 2;

    private static final int MAX_SLOTS = 4096;
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    /** For each slot, a key's first sixteen bytes, and its other bytes below its tag and its length plus one. */
    private final long[] keys;

    private final int[] numbers;
    private long low;
    private long middle;
    private long high;
    private int slot;

    ShortKeys(int expectedKeys) {
        this.numbers = Heap.ints(Math.clamp(Integer.highestOneBit(expectedKeys), 1, MAX_SLOTS));
        this.keys = Heap.longs(WORDS * numbers.length);
    }

    /** A key is read as whole words, so its array must go on that far. */
    static boolean takes(byte[] source, int offset, int length) {
        return length <= MAX_BYTES && offset <= source.length - WORDS * Long.BYTES;
    }

    /** The number of some bytes with a tag below 256, or {@link #NONE}. */
    int find(byte[] source, int offset, int length, int tag) {
        low = firstBytes(Bytes.longAt(source, offset), length);
        middle = firstBytes(Bytes.longAt(source, offset + Long.BYTES), length - Long.BYTES);
        high = firstBytes(Bytes.longAt(source, offset + 2 * Long.BYTES), length - 2 * Long.BYTES)
                | ((long) tag << 48)
                | ((length + 1L) << 56);
        slot = (int) ((((low * GOLDEN_RATIO + middle) * GOLDEN_RATIO + high) * GOLDEN_RATIO) >>> 52)
                & (numbers.length - 1);
        int at = WORDS * slot;
        return keys[at] == low && keys[at + 1] == middle && keys[at + 2] == high ? numbers[slot] : NONE;
    }

    /** Gives a number to the key that was last looked for. */
    void putLast(int number) {
        keys[WORDS * slot] = low;
        keys[WORDS * slot + 1] = middle;
        keys[WORDS * slot + 2] = high;
        numbers[slot] = number;
    }

    /** Two shifts, because one of 64 bits would do nothing. */
    private static long firstBytes(long word, int count) {
        int halfBits = 4 * Math.max(0, Math.min(count, Long.BYTES));
        return word & ~(-1L << halfBits << halfBits);
    }
}
