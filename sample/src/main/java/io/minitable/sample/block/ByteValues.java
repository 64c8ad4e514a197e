package io.minitable.sample.block;

import java.util.Arrays;

/** The values of a {@link BytesColumn} in the making. Rows are set in any order, once each. The others are NULL. */
public final class ByteValues {
    final int[] offsets;
    final int[] lengths;
    final long[] nulls;
    byte[] bytes;
    int usedBytes;

    public ByteValues(int rowCount) {
        this.offsets = new int[rowCount];
        this.lengths = new int[rowCount];
        this.nulls = Bitmaps.all(rowCount);
        this.bytes = new byte[rowCount * 16];
    }

    public int rowCount() {
        return offsets.length;
    }

    public void set(int row, byte[] value) {
        set(row, value, 0, value.length);
    }

    public void set(int row, byte[] source, int offset, int length) {
        int end = Math.addExact(usedBytes, length);
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, bytes.length * 2));
        }
        System.arraycopy(source, offset, bytes, usedBytes, length);
        offsets[row] = usedBytes;
        lengths[row] = length;
        usedBytes = end;
        Bitmaps.clear(nulls, row);
    }
}
