package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import java.util.function.IntConsumer;

/**
 * Finds a block's rows by the hash of their key and their commit timestamp, so that a change finds the version which it
 * replaces without reading a key. It is a table with open addressing, whose slots have a row plus one, or 0.
 */
final class VersionIndex {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private VersionIndex() {}

    static long[] build(long[] hashes, long[] commits) {
        long[] slots = Heap.longs(hashes.length + hashes.length / 4 + 1);
        for (int row = 0; row < hashes.length; row++) {
            int slot = firstSlot(hashes[row], commits[row], slots.length);
            while (slots[slot] != 0) {
                slot = slot + 1 == slots.length ? 0 : slot + 1;
            }
            slots[slot] = row + 1L;
        }
        return slots;
    }

    static void find(Block block, IntegerColumn slots, long hash, long commit, IntConsumer rows) {
        IntegerColumn hashes = block.keyHashes();
        int slot = firstSlot(hash, commit, slots.rowCount());
        for (int row = (int) slots.get(slot) - 1; row >= 0; row = (int) slots.get(slot) - 1) {
            if (hashes.get(row) == hash && block.commits().get(row) == commit) {
                rows.accept(row);
            }
            slot = slot + 1 == slots.rowCount() ? 0 : slot + 1;
        }
    }

    private static int firstSlot(long hash, long commit, int slotCount) {
        return (int) Math.unsignedMultiplyHigh((hash ^ commit) * GOLDEN_RATIO, slotCount);
    }
}
