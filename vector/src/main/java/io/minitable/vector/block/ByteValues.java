package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;

/** The values of a {@link BytesColumn} in the making. Rows are set in any order, once each. The others are NULL. */
public final class ByteValues {
    /** Small enough that the collector treats it as an ordinary object. */
    private static final int MAX_CHUNK_BYTES = 128 << 10;

    final byte[][] arrays;
    final int[] offsets;
    final int[] lengths;
    final long[] nulls;
    private byte[] chunk = {};
    private int usedBytes;

    public ByteValues(int rowCount) {
        this.arrays = new byte[rowCount][];
        this.offsets = Heap.ints(rowCount);
        this.lengths = Heap.ints(rowCount);
        this.nulls = Bitmaps.all(rowCount);
    }

    public int rowCount() {
        return offsets.length;
    }

    public void set(int row, byte[] value) {
        set(row, value, 0, value.length);
    }

    public void set(int row, byte[] source, int offset, int length) {
        if (length > chunk.length - usedBytes) {
            chunk = Heap.bytes(Math.max(length, Math.clamp(chunk.length * 4L, 256, MAX_CHUNK_BYTES)));
            usedBytes = 0;
        }
        System.arraycopy(source, offset, chunk, usedBytes, length);
        arrays[row] = chunk;
        offsets[row] = usedBytes;
        lengths[row] = length;
        Bitmaps.clear(nulls, row);
        usedBytes += length;
    }
}
