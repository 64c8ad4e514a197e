package io.minitable.sample.block;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Where dictionaries take their memory from. Any thread may use it. */
public interface Memory {
    /** Freed by the garbage collector, and counted against the JVM's limit on direct memory. */
    Memory COLLECTED = new Memory() {
        @Override
        public MemorySegment allocate(long bytes) {
            return Arena.ofAuto().allocate(bytes, Long.BYTES);
        }

        @Override
        public void free(MemorySegment segment) {}

        @Override
        public boolean hasRoom() {
            return true;
        }
    };

    /** Gives zeroed memory outside the heap, even if there is no {@link #hasRoom room}. */
    MemorySegment allocate(long bytes);

    /** Gives memory back, once no reader that is running now can still use it. */
    void free(MemorySegment segment);

    /** Whether more may be taken for what can do without. */
    boolean hasRoom();
}
