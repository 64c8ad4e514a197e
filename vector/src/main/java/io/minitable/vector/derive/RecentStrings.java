package io.minitable.vector.derive;

import io.minitable.vector.block.Bytes;
import io.minitable.vector.block.Dictionary;

/**
 * One thread's way to the codes of a dictionary. Short strings that it has seen lately, such as the values of a JSON field, are
 * compared as two words, and need neither the dictionary's hash nor its lock.
 */
final class RecentStrings {
    private static final int MAX_SLOTS = 1024;
    private static final int MAX_SHORT_BYTES = 2 * Long.BYTES - 1;
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    private final Dictionary dictionary;

    /** For each slot, a string's first eight bytes, its other bytes below its length plus one, and its code. */
    private final long[] slots;

    private final int mask;
    private int lastCode = -1;

    RecentStrings(Dictionary dictionary, int expectedStrings) {
        int size = Math.clamp(Integer.highestOneBit(expectedStrings), 1, MAX_SLOTS);
        this.dictionary = dictionary;
        this.slots = new long[3 * size];
        this.mask = size - 1;
    }

    /** The string is added if it is new. */
    int codeOf(byte[] source, int offset, int length) {
        if (length > MAX_SHORT_BYTES || offset > source.length - 2 * Long.BYTES) {
            // Texts in order of key often have the same part as the one before.
            if (lastCode < 0 || !dictionary.has(lastCode, source, offset, length)) {
                lastCode = dictionary.add(source, offset, length);
            }
            return lastCode;
        }
        long low = firstBytes(Bytes.longAt(source, offset), Math.min(length, Long.BYTES));
        long high = firstBytes(Bytes.longAt(source, offset + Long.BYTES), Math.max(length - Long.BYTES, 0))
                | ((length + 1L) << 56);
        int slot = 3 * ((int) (((low * GOLDEN_RATIO + high) * GOLDEN_RATIO) >>> 54) & mask);
        if (slots[slot] != low || slots[slot + 1] != high) {
            slots[slot] = low;
            slots[slot + 1] = high;
            slots[slot + 2] = dictionary.add(source, offset, length);
        }
        return (int) slots[slot + 2];
    }

    /** Two shifts, because one of 64 bits would do nothing. */
    private static long firstBytes(long word, int count) {
        return word & ~(-1L << (4 * count) << (4 * count));
    }
}
