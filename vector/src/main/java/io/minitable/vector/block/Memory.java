package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;

/** Where dictionaries take their memory from. Any thread may use it. */
public interface Memory {
    Memory HEAP = new Memory() {
        @Override
        public Bytes allocate(int size) {
            return Bytes.of(Heap.bytes(size));
        }

        @Override
        public void free(Bytes bytes) {}

        @Override
        public boolean hasRoom() {
            return true;
        }
    };

    /** Gives zeroed memory, even if there is no {@link #hasRoom room}. */
    Bytes allocate(int size);

    /** Gives memory back, once no reader that is running now can still use it. */
    void free(Bytes bytes);

    /** Whether more may be taken for what can do without. */
    boolean hasRoom();
}
