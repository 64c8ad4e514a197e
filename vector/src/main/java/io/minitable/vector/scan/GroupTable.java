package io.minitable.vector.scan;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Numbers the distinct tuples of keys, from 0 as they come. NULLs are equal, and so are NaNs, and both zeros. */
final class GroupTable {
    /** A tuple ends with a word that has a bit for each key that is NULL, and one for each that first came as -0. */
    static final int MAX_KEYS = Integer.SIZE;

    private static final long NULL_BITS = 0xFFFF_FFFFL;
    private static final int MAX_WORDS = 1 << 30;
    private static final int CACHED_GROUPS = 1 << 14;

    /** Its own, as filling a table in the order of another with the same hash would take quadratic time. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    private final int keyCount;
    private final int stride;
    private long[] tuples;

    /** Open addressing. A slot has the high half of a hash and a group plus one, or is 0. At most half are taken. */
    private long[] slots = new long[16];

    private int size;
    private boolean metNegativeZero;

    /** Gives a use to the loads of {@link #fetch}. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    GroupTable(int keyCount) {
        if (keyCount > MAX_KEYS) {
            throw new Unsupported("size");
        }
        this.keyCount = keyCount;
        this.stride = keyCount + 1;
        this.tuples = new long[8 * stride];
        this.size = keyCount == 0 ? 1 : 0;
    }

    int size() {
        return size;
    }

    /** How many numbers a tuple has. */
    int stride() {
        return stride;
    }

    /** Writes one key of some tuples, whose last words start as 0. */
    void write(Vector key, int position, boolean isFloat, long[] into) {
        for (int i = 0; i < key.count; i++) {
            long value = key.values[i];
            if (key.hasNulls && key.isNull(i)) {
                value = 0;
                into[i * stride + keyCount] |= 1L << position;
            } else if (isFloat) {
                if (value == Long.MIN_VALUE) {
                    metNegativeZero = true;
                    into[i * stride + keyCount] |= 1L << (MAX_KEYS + position);
                }
                value = Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0);
            }
            into[i * stride + position] = value;
        }
    }

    /** The group of each of the first {@code count} tuples, which is added if it is new. */
    void findAll(long[] sought, int count, int[] groups) {
        // With the hashes made first, the processor can wait for several slots at once.
        for (int i = 0; i < count; i++) {
            long hash = seed ^ (sought[i * stride + keyCount] & NULL_BITS);
            for (int key = 0; key < keyCount; key++) {
                hash = mix(hash + sought[i * stride + key]);
            }
            groups[i] = (int) (hash >>> Integer.SIZE);
        }
        if (size > CACHED_GROUPS) {
            fetch(groups, count);
        }
        for (int i = 0; i < count; i++) {
            groups[i] = keyCount == 0 ? 0 : find(sought, i * stride, groups[i]);
        }
    }

    /** Reads what the look-ups will, in loops whose loads do not wait for each other. */
    private void fetch(int[] hashes, int count) {
        long[] table = slots;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += table[hashes[i] & (table.length - 1)];
        }
        for (int i = 0; i < count; i++) {
            sum += tuples[Math.max(0, (int) table[hashes[i] & (table.length - 1)] - 1) * stride];
        }
        fetched += sum;
    }

    static long mix(long value) {
        long product = value * 0x9E37_79B9_7F4A_7C15L;
        return (product ^ product >>> Integer.SIZE) * 0xD6E8_FEB8_6659_FD93L;
    }

    private int find(long[] sought, int at, int hash) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            long entry = slots[slot];
            if (entry == 0) {
                return add(sought, at, hash, slot);
            }
            if ((int) (entry >>> Integer.SIZE) == hash && has((int) entry - 1, sought, at)) {
                return (int) entry - 1;
            }
        }
    }

    private boolean has(int group, long[] sought, int at) {
        int start = group * stride;
        long difference = (tuples[start + keyCount] ^ sought[at + keyCount]) & NULL_BITS;
        for (int key = 0; key < keyCount; key++) {
            difference |= tuples[start + key] ^ sought[at + key];
        }
        return difference == 0;
    }

    private int add(long[] sought, int at, int hash, int slot) {
        if ((size + 1) * stride > tuples.length) {
            if (tuples.length > MAX_WORDS / 4) {
                throw MemoryBudget.exhausted();
            }
            tuples = Arrays.copyOf(tuples, tuples.length * 2);
        }
        System.arraycopy(sought, at, tuples, size * stride, stride);
        slots[slot] = (long) hash << Integer.SIZE | ++size;
        if (2 * size > slots.length) {
            doubleSlots();
        }
        return size - 1;
    }

    private void doubleSlots() {
        long[] old = slots;
        slots = new long[old.length * 2];
        int mask = slots.length - 1;
        for (long entry : old) {
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = entry;
            }
        }
    }

    /** Adds the groups of another table, and gives the number here of each. */
    int[] addAll(GroupTable other) {
        int[] groups = new int[other.size];
        int[] some = new int[Math.min(other.size, Selection.BATCH_ROWS)];
        for (int from = 0; from < other.size; from += some.length) {
            int count = Math.min(some.length, other.size - from);
            findAll(Arrays.copyOfRange(other.tuples, from * stride, (from + count) * stride), count, some);
            System.arraycopy(some, 0, groups, from, count);
        }
        metNegativeZero |= other.metNegativeZero;
        return groups;
    }

    boolean isNull(int group, int key) {
        return (tuples[group * stride + keyCount] >>> key & 1) != 0;
    }

    long key(int group, int key) {
        boolean negativeZero = (tuples[group * stride + keyCount] >>> (MAX_KEYS + key) & 1) != 0;
        return negativeZero ? Long.MIN_VALUE : tuples[group * stride + key];
    }

    /** If so, which zero a group shows depends on a row that could be removed. */
    boolean metNegativeZero() {
        return metNegativeZero;
    }

    long sizeBytes() {
        return (long) Long.BYTES * (tuples.length + slots.length);
    }
}
