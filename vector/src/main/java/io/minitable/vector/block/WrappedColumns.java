package io.minitable.vector.block;

/** Columns over memory that their maker has filled. Their least and greatest values are only bounds, and a NULL row may hold anything. */
public final class WrappedColumns {
    private WrappedColumns() {}

    /** The memory has the values, as {@link IntegerColumn#values} gives them, and room for a bitmap after them. */
    public static IntegerColumn integers(Bytes memory, int rowCount, int width, long min, long max, long[] nulls) {
        return new IntegerColumn(layout(memory, rowCount, width, min, max, nulls));
    }

    public static FloatColumn floats(Bytes memory, int rowCount, int width, long[] nulls) {
        long min = Double.doubleToLongBits(Double.NEGATIVE_INFINITY);
        return new FloatColumn(layout(memory, rowCount, width, min, Double.doubleToLongBits(Double.NaN), nulls));
    }

    /** The memory that such a column needs. */
    public static int sizeBytes(int rowCount, int width) {
        return Bitmaps.words(rowCount) * (Long.SIZE * width + Long.BYTES);
    }

    private static ColumnLayout layout(Bytes memory, int rowCount, int width, long min, long max, long[] nulls) {
        int nullCount = Bitmaps.count(nulls);
        Bytes words = memory.slice(Bitmaps.words(rowCount) * Long.SIZE * width, Bitmaps.words(rowCount) * Long.BYTES);
        for (int i = 0; nullCount > 0 && i < nulls.length; i++) {
            words.setLong(i * Long.BYTES, nulls[i]);
        }
        Bytes values = memory.slice(0, rowCount * width);
        return new ColumnLayout(
                rowCount, width, min, max, new Nulls(words, nullCount), values, sizeBytes(rowCount, width));
    }
}
