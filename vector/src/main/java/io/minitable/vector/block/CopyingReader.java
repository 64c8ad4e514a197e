package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;

/** A reader that puts each value at the start of one array. */
abstract class CopyingReader implements BytesColumn.Reader {
    /** So that a value can be written and searched by whole words up to its end. */
    private static final int SPARE_BYTES = 3 * Long.BYTES;

    int length;
    private byte[] value = {};

    final byte[] withRoom(int bytes) {
        if (bytes + SPARE_BYTES > value.length) {
            value = withRoom(value, bytes);
        }
        return value;
    }

    /** The array, or a new one if it is too short. */
    static byte[] withRoom(byte[] array, int bytes) {
        return bytes + SPARE_BYTES <= array.length ? array : Heap.bytes(bytes + bytes / 2 + SPARE_BYTES);
    }

    @Override
    public final byte[] bytes() {
        return value;
    }

    @Override
    public final int offset() {
        return 0;
    }

    @Override
    public final int length() {
        return length;
    }
}
