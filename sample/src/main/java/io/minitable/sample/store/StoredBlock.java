package io.minitable.sample.store;

import io.minitable.vector.block.Block;

/** A block with its place in a store. */
final class StoredBlock {
    enum Place {
        MEMORY,
        FILE,
        SYNCED_FILE
    }

    final Block block;

    /** Names its file. */
    final long number;

    /** Blocks of the base hold key ranges of their own. The others hold changes, which may have any key. */
    final boolean inBase;

    /** By {@link Leases#now}. */
    final long madeAt;

    /** Frees its memory, or unmaps its file. */
    final Runnable free;

    Place place;

    StoredBlock(Block block, long number, boolean inBase, long madeAt, Place place, Runnable free) {
        this.block = block;
        this.number = number;
        this.inBase = inBase;
        this.madeAt = madeAt;
        this.place = place;
        this.free = free;
    }
}
