package io.minitable.sample.block;

import java.lang.foreign.MemorySegment;

/** Columns over memory that their maker has filled. Their least and greatest values are only bounds. */
public final class WrappedColumns {
    private WrappedColumns() {}

    /** The memory has the values, as {@link IntegerColumn#values} gives them, and room for a bitmap after them. */
    public static IntegerColumn integers(
            MemorySegment memory, int rowCount, int width, long min, long max, long[] nulls) {
        return new IntegerColumn(layout(memory, rowCount, width, min, max, nulls));
    }

    public static FloatColumn floats(MemorySegment memory, int rowCount, int width, long[] nulls) {
        long min = Double.doubleToLongBits(Double.NEGATIVE_INFINITY);
        return new FloatColumn(layout(memory, rowCount, width, min, Double.doubleToLongBits(Double.NaN), nulls));
    }

    /** The memory that such a column needs. */
    public static long sizeBytes(int rowCount, int width) {
        return (long) Bitmaps.words(rowCount) * (Long.SIZE * width + Long.BYTES);
    }

    private static ColumnLayout layout(
            MemorySegment memory, int rowCount, int width, long min, long max, long[] nulls) {
        int nullCount = Bitmaps.count(nulls);
        MemorySegment words = memory.asSlice((long) Bitmaps.words(rowCount) * Long.SIZE * width);
        MemorySegment.copy(nulls, 0, words, ColumnLayout.LONG, 0, nullCount == 0 ? 0 : nulls.length);
        MemorySegment values = memory.asSlice(0, (long) rowCount * width);
        return new ColumnLayout(
                rowCount, width, min, max, new Nulls(words, nullCount), values, sizeBytes(rowCount, width));
    }
}
