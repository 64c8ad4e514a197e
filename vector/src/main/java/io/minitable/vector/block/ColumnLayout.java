package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a column, in memory as on disk: its rows, its NULLs and the width of a value in four bytes each, four that are
 * 1 if it has integers in place of cells, its least and greatest value in eight each, a bitmap if any row is NULL, and then the values.
 */
record ColumnLayout(int rowCount, int width, long min, long max, Nulls nulls, Bytes values, long sizeBytes) {

    private static final int HEADER_BYTES = 32;
    private static final int IN_PLACE_OF_CELLS = 12;

    static ColumnLayout of(Bytes bytes) {
        int rowCount = bytes.getInt(0);
        int nullCount = bytes.getInt(4);
        int bitmapBytes = bitmapBytes(rowCount, nullCount);
        return new ColumnLayout(
                rowCount,
                bytes.getInt(8),
                bytes.getLong(16),
                bytes.getLong(24),
                new Nulls(bytes.slice(HEADER_BYTES, bitmapBytes), nullCount),
                bytes.from(HEADER_BYTES + bitmapBytes),
                bytes.size());
    }

    static ColumnLayout of(byte[] bytes) {
        return of(Bytes.of(bytes));
    }

    static byte[] inPlaceOfCells(byte[] integers) {
        integers[IN_PLACE_OF_CELLS] = 1;
        return integers;
    }

    static boolean isInPlaceOfCells(Bytes column) {
        return column.getByte(IN_PLACE_OF_CELLS) == 1;
    }

    /** A buffer with all but the values written, and room for exactly those. */
    static ByteBuffer begin(int rowCount, long @Nullable [] nulls, int width, long min, long max, int valueBytes) {
        int nullCount = nulls == null ? 0 : Bitmaps.count(nulls);
        int bitmapBytes = bitmapBytes(rowCount, nullCount);
        ByteBuffer out = ByteBuffer.wrap(Heap.bytes(HEADER_BYTES + bitmapBytes + valueBytes))
                .order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(rowCount)
                .putInt(nullCount)
                .putInt(width)
                .putInt(0)
                .putLong(min)
                .putLong(max);
        if (nulls != null) {
            out.asLongBuffer().put(nulls, 0, bitmapBytes / Long.BYTES);
        }
        return out.position(HEADER_BYTES + bitmapBytes);
    }

    /** The bytes of a buffer that has its whole array to itself. */
    @SuppressWarnings("ByteBufferBackingArray")
    static byte[] arrayOf(ByteBuffer whole) {
        return whole.array();
    }

    static boolean isNull(long @Nullable [] nulls, int row) {
        return nulls != null && Bitmaps.get(nulls, row);
    }

    private static int bitmapBytes(int rowCount, int nullCount) {
        return nullCount == 0 ? 0 : Bitmaps.words(rowCount) * Long.BYTES;
    }
}
