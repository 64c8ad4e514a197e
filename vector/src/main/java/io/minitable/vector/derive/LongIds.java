package io.minitable.vector.derive;

import io.minitable.vector.heap.Heap;

/** Numbers distinct {@code long}s from 1, in the order in which they come. Any thread may read it once it is full. */
final class LongIds {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** Few keys get a sparser table, in which most searches for another key end at the first slot. */
    private static final int MIN_SLOTS = 1024;

    private final long[] keys;
    private final int[] ids;
    private final int shift;
    private int count;

    LongIds(int maxKeys) {
        int slots = Math.max(MIN_SLOTS, Integer.highestOneBit(maxKeys) * 4);
        this.keys = Heap.longs(slots);
        this.ids = Heap.ints(slots);
        this.shift = Long.numberOfLeadingZeros(slots - 1);
    }

    private int slotOf(long key) {
        int slot = (int) ((key * GOLDEN_RATIO) >>> shift);
        while (ids[slot] != 0 && keys[slot] != key) {
            slot = (slot + 1) & (ids.length - 1);
        }
        return slot;
    }

    int add(long key) {
        int slot = slotOf(key);
        if (ids[slot] == 0) {
            keys[slot] = key;
            ids[slot] = ++count;
        }
        return ids[slot];
    }

    /** 0 if it was not added. */
    int find(long key) {
        return ids[slotOf(key)];
    }

    int count() {
        return count;
    }

    long sizeBytes() {
        return (long) (Long.BYTES + Integer.BYTES) * ids.length;
    }
}
