package io.minitable.vector.derive;

import io.minitable.vector.block.Bytes;

/** A small cache from a few bytes to a number. A key is compared as two words, and takes the slot of any other that has its hash. */
final class ShortKeys {
    static final int NONE = -1;
    static final int MAX_BYTES = 2 * Long.BYTES - 2;

    private static final int MAX_SLOTS = 4096;
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    /** For each slot, a key's first eight bytes, and its other bytes below its tag and its length plus one. */
    private final long[] keys;

    private final int[] numbers;
    private long low;
    private long high;
    private int slot;

    ShortKeys(int expectedKeys) {
        this.numbers = new int[Math.clamp(Integer.highestOneBit(expectedKeys), 1, MAX_SLOTS)];
        this.keys = new long[2 * numbers.length];
    }

    /** A key is read as two whole words, so its array must go on that far. */
    static boolean takes(byte[] source, int offset, int length) {
        return length <= MAX_BYTES && offset <= source.length - 2 * Long.BYTES;
    }

    /** The number of some bytes with a tag below 256, or {@link #NONE}. */
    int find(byte[] source, int offset, int length, int tag) {
        low = firstBytes(Bytes.longAt(source, offset), Math.min(length, Long.BYTES));
        high = firstBytes(Bytes.longAt(source, offset + Long.BYTES), Math.max(length - Long.BYTES, 0))
                | ((long) tag << 48)
                | ((length + 1L) << 56);
        slot = (int) (((low * GOLDEN_RATIO + high) * GOLDEN_RATIO) >>> 52) & (numbers.length - 1);
        return keys[2 * slot] == low && keys[2 * slot + 1] == high ? numbers[slot] : NONE;
    }

    /** Gives a number to the key that was last looked for. */
    void putLast(int number) {
        keys[2 * slot] = low;
        keys[2 * slot + 1] = high;
        numbers[slot] = number;
    }

    /** Two shifts, because one of 64 bits would do nothing. */
    private static long firstBytes(long word, int count) {
        return word & ~(-1L << (4 * count) << (4 * count));
    }
}
