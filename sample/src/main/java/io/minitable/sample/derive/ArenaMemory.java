package io.minitable.sample.derive;

import io.minitable.sample.block.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** For a dictionary that ends with an arena. */
record ArenaMemory(Arena arena) implements Memory {
    @Override
    public MemorySegment allocate(long bytes) {
        return arena.allocate(bytes, Long.BYTES);
    }

    @Override
    public void free(MemorySegment segment) {}

    @Override
    public boolean hasRoom() {
        return true;
    }
}
