package io.minitable.sample.block;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a column, in memory as on disk: its rows, its NULLs and the width of a value in four bytes each, four of
 * padding, its least and greatest value in eight each, a bitmap if any row is NULL, and then the values.
 */
record ColumnLayout(int rowCount, int width, long min, long max, Nulls nulls, MemorySegment values, long sizeBytes) {
    static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private static final int HEADER_BYTES = 32;

    static ColumnLayout of(MemorySegment bytes) {
        int rowCount = bytes.get(INT, 0);
        int nullCount = bytes.get(INT, 4);
        long bitmapBytes = bitmapBytes(rowCount, nullCount);
        return new ColumnLayout(
                rowCount,
                bytes.get(INT, 8),
                bytes.get(LONG, 16),
                bytes.get(LONG, 24),
                new Nulls(bytes.asSlice(HEADER_BYTES, bitmapBytes), nullCount),
                bytes.asSlice(HEADER_BYTES + bitmapBytes),
                bytes.byteSize());
    }

    static ColumnLayout of(byte[] bytes, SegmentAllocator memory) {
        MemorySegment copy = memory.allocate(bytes.length, Long.BYTES);
        MemorySegment.copy(bytes, 0, copy, ValueLayout.JAVA_BYTE, 0, bytes.length);
        return of(copy);
    }

    /** A buffer with all but the values written, and room for exactly those. */
    static ByteBuffer begin(int rowCount, long @Nullable [] nulls, int width, long min, long max, int valueBytes) {
        int nullCount = nulls == null ? 0 : Bitmaps.count(nulls);
        int bitmapBytes = bitmapBytes(rowCount, nullCount);
        ByteBuffer out =
                ByteBuffer.allocate(HEADER_BYTES + bitmapBytes + valueBytes).order(ByteOrder.LITTLE_ENDIAN);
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
