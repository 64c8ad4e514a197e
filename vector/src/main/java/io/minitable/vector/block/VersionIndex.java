package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import java.util.function.IntConsumer;

/**
 * Finds a block's rows by the hash of their key and their commit timestamp, so that a change finds the version which it
 * replaces without reading a key. It is a table with open addressing, whose slots have a row plus one, or 0.
 */
final class VersionIndex {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int SLOTS_A_READ = 16;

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

    /** A search passes a dozen slots, and reading a row's hash checks a kilobyte. So it reads only those of the rows from one up to another. */
    static void find(Block block, long hash, long commit, int from, int to, IntConsumer rows) {
        IntegerColumn slots = (IntegerColumn) block.column(Block.VERSION_INDEX);
        IntegerColumn hashes = block.keyHashes();
        long[] run = new long[SLOTS_A_READ];
        for (int slot = firstSlot(hash, commit, slots.rowCount()); ; ) {
            int count = Math.min(SLOTS_A_READ, slots.rowCount() - slot);
            slots.read(slot, count, run);
            for (int i = 0; i < count; i++) {
                int row = (int) run[i] - 1;
                if (row < 0) {
                    return;
                } else if (from <= row
                        && row < to
                        && hashes.get(row) == hash
                        && block.commits().get(row) == commit) {
                    rows.accept(row);
                }
            }
            slot = (slot + count) % slots.rowCount();
        }
    }

    private static int firstSlot(long hash, long commit, int slotCount) {
        return (int) Math.unsignedMultiplyHigh((hash ^ commit) * GOLDEN_RATIO, slotCount);
    }
}
