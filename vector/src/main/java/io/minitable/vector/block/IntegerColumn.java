package io.minitable.vector.block;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Whole numbers, each {@link #base} plus an unsigned value of {@link #width} bytes. A NULL row of a block holds {@link #min}. */
public final class IntegerColumn implements BlockColumn {
    private final ColumnLayout layout;
    private final Bytes values;
    private final int width;
    private final long base;

    IntegerColumn(ColumnLayout layout) {
        this.layout = layout;
        this.values = layout.values();
        this.width = layout.width();
        this.base = width == Long.BYTES ? 0 : layout.min();
    }

    /** A column of the first {@code rowCount} numbers, except at the rows in the bitmap {@code nulls}. */
    public static IntegerColumn of(long[] numbers, long @Nullable [] nulls, int rowCount) {
        return new IntegerColumn(ColumnLayout.of(encode(numbers, nulls, rowCount)));
    }

    static byte[] encode(long[] numbers, long @Nullable [] nulls, int rowCount) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            if (!ColumnLayout.isNull(nulls, row)) {
                min = Math.min(min, numbers[row]);
                max = Math.max(max, numbers[row]);
            }
        }
        if (min > max) {
            min = 0;
            max = 0;
        }
        int width = widthOf(max - min);
        ByteBuffer out = ColumnLayout.begin(rowCount, nulls, width, min, max, rowCount * width);
        for (int row = 0; width > 0 && row < rowCount; row++) {
            long number = ColumnLayout.isNull(nulls, row) ? min : numbers[row];
            switch (width) {
                case 1 -> out.put((byte) (number - min));
                case 2 -> out.putChar((char) (number - min));
                case 4 -> out.putInt((int) (number - min));
                default -> out.putLong(number);
            }
        }
        return ColumnLayout.arrayOf(out);
    }

    private static int widthOf(long unsignedSpan) {
        return switch (Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(unsignedSpan), Byte.SIZE)) {
            case 0 -> 0;
            case 1 -> 1;
            case 2 -> 2;
            case 3, 4 -> 4;
            default -> 8;
        };
    }

    /** 0, 1, 2, 4 or 8. */
    public int width() {
        return width;
    }

    /** The least value, or 0 at a width of 8, where the stored values are the signed numbers themselves. */
    public long base() {
        return base;
    }

    /** The stored values, with no padding after the last. */
    public Bytes values() {
        return values;
    }

    /** The least value that is not NULL, visible or not; 0 if there is none. */
    public long min() {
        return layout.min();
    }

    /** The greatest value that is not NULL, visible or not; 0 if there is none. */
    public long max() {
        return layout.max();
    }

    /** Whether a NULL row is sure to hold {@link #min}, as in a block. In a computed column it may hold anything. */
    public boolean hasMinAtNulls() {
        return values.isChecked();
    }

    public long get(int row) {
        return base + Unpacker.at(values, width, row);
    }

    /** Puts the numbers of {@code count} rows at the start of {@code out}. */
    public void read(int from, int count, long[] out) {
        Unpacker.read(values, width, base, from, count, out);
    }

    /** Does the same for {@code count} of some rows, from position {@code from}. */
    public void gather(int[] rows, int from, int count, long[] out) {
        Unpacker.gather(values, width, base, rows, from, count, out);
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
