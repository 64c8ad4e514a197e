package io.minitable.vector.block;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** IEEE 754 numbers of 4 or 8 bytes. A NULL row holds 0. */
public final class FloatColumn implements BlockColumn {
    private final ColumnLayout layout;
    private final Bytes values;
    private final int width;

    FloatColumn(ColumnLayout layout) {
        this.layout = layout;
        this.values = layout.values();
        this.width = layout.width();
    }

    /** A column of the first {@code rowCount} numbers, except at the rows in the bitmap {@code nulls}. */
    public static FloatColumn of(double[] numbers, long @Nullable [] nulls, int rowCount, int width) {
        return new FloatColumn(ColumnLayout.of(encode(numbers, nulls, rowCount, width)));
    }

    static byte[] encode(double[] numbers, long @Nullable [] nulls, int rowCount, int width) {
        double min = Double.NaN;
        double max = Double.NEGATIVE_INFINITY;
        for (int row = 0; row < rowCount; row++) {
            if (!ColumnLayout.isNull(nulls, row)) {
                min = Double.compare(numbers[row], min) < 0 ? numbers[row] : min;
                max = Math.max(max, numbers[row]);
            }
        }
        ByteBuffer out = ColumnLayout.begin(
                rowCount, nulls, width, Double.doubleToLongBits(min), Double.doubleToLongBits(max), rowCount * width);
        for (int row = 0; row < rowCount; row++) {
            double number = ColumnLayout.isNull(nulls, row) ? 0 : numbers[row];
            if (width == Float.BYTES) {
                out.putFloat((float) number);
            } else {
                out.putDouble(number);
            }
        }
        return ColumnLayout.arrayOf(out);
    }

    /** 4 for a {@code real}, and 8 for a {@code double precision}. */
    public int width() {
        return width;
    }

    /** The stored values, with no padding after the last. */
    public Bytes values() {
        return values;
    }

    /** The least value by {@link Double#compare}, where NaN is greatest. It is NaN if every row is NULL. */
    public double min() {
        return Double.longBitsToDouble(layout.min());
    }

    /** The greatest value in that order, so NaN if any is. It is minus infinity if every row is NULL. */
    public double max() {
        return Double.longBitsToDouble(layout.max());
    }

    public double get(int row) {
        return width == Float.BYTES
                ? Float.intBitsToFloat(values.getInt(row * Integer.BYTES))
                : Double.longBitsToDouble(values.getLong(row * Long.BYTES));
    }

    /** Puts the stored bits of {@code count} of some rows, from position {@code from}, at the start of {@code out}. */
    public void gather(int[] rows, int from, int count, long[] out) {
        Unpacker.gather(values, width, 0, rows, from, count, out);
    }

    @Override
    public int rowCount() {
        return layout.rowCount();
    }

    @Override
    public Nulls nulls() {
        return layout.nulls();
    }

    @Override
    public long sizeBytes() {
        return layout.sizeBytes();
    }
}
