package io.minitable.vector.block;

import io.minitable.core.Cells;
import io.minitable.core.Column;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One column of a block in the making. Rows are set in any order, once each. The others are NULL. */
sealed interface ColumnBuilder {
    static ColumnBuilder of(Form form, int rowCount) {
        return switch (form) {
            case INTEGER -> new Integers(Heap.longs(rowCount), Bitmaps.all(rowCount));
            case REAL -> new Floats(Heap.doubles(rowCount), Bitmaps.all(rowCount), Float.BYTES);
            case DOUBLE -> new Floats(Heap.doubles(rowCount), Bitmaps.all(rowCount), Double.BYTES);
            case BYTES -> new Strings(new ByteValues(rowCount));
        };
    }

    /** The bytes of a column that has its default in every row. For strings they are codes, all 0. */
    static byte[] constant(Column column, int rowCount) {
        byte[] cell = ShardColumns.defaultCell(column);
        long[] nulls = cell == null ? Bitmaps.all(rowCount) : null;
        Form form = Form.of(column.type());
        if (form == Form.REAL || form == Form.DOUBLE) {
            double[] numbers = Heap.doubles(rowCount);
            Arrays.fill(numbers, column.defaultValue() instanceof Number number ? number.doubleValue() : 0);
            return FloatColumn.encode(numbers, nulls, rowCount, form == Form.REAL ? Float.BYTES : Double.BYTES);
        }
        long number = cell == null || form == Form.BYTES ? 0 : Cells.readLong(cell, 0, cell.length);
        return ColumnLayout.arrayOf(ColumnLayout.begin(rowCount, nulls, 0, number, number, 0));
    }

    /** Sets a row from its {@link Cells cell}. */
    void set(int row, byte[] source, int offset, int length);

    default void set(int row, @Nullable Object value) {
        if (value != null) {
            byte[] cell = Cells.encode(value);
            set(row, cell, 0, cell.length);
        }
    }

    /** Sets each of the rows {@code to} as the row at the same place in {@code from}, which rise. */
    void copy(BlockColumn source, int[] from, int[] to);

    /** Numbers, or codes. */
    final class Integers implements ColumnBuilder {
        final long[] numbers;
        private final long[] nulls;

        Integers(long[] numbers, long[] nulls) {
            this.numbers = numbers;
            this.nulls = nulls;
        }

        @Override
        public void set(int row, byte[] source, int offset, int length) {
            numbers[row] = Cells.readLong(source, offset, length);
            Bitmaps.clear(nulls, row);
        }

        @Override
        public void copy(BlockColumn source, int[] from, int[] to) {
            IntegerColumn column = source instanceof CodedColumn coded ? coded.codes() : (IntegerColumn) source;
            Nulls absent = column.nulls();
            for (int i = 0; i < from.length; i++) {
                if (!absent.get(from[i])) {
                    numbers[to[i]] = column.get(from[i]);
                    Bitmaps.clear(nulls, to[i]);
                }
            }
        }

        byte[] encode() {
            return IntegerColumn.encode(numbers, nulls, numbers.length);
        }
    }

    final class Floats implements ColumnBuilder {
        private final double[] numbers;
        private final long[] nulls;
        private final int width;

        Floats(double[] numbers, long[] nulls, int width) {
            this.numbers = numbers;
            this.nulls = nulls;
            this.width = width;
        }

        @Override
        public void set(int row, byte[] source, int offset, int length) {
            long bits = Cells.readLong(source, offset, length);
            numbers[row] = width == Float.BYTES ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
            Bitmaps.clear(nulls, row);
        }

        @Override
        public void copy(BlockColumn source, int[] from, int[] to) {
            FloatColumn column = (FloatColumn) source;
            Nulls absent = column.nulls();
            for (int i = 0; i < from.length; i++) {
                if (!absent.get(from[i])) {
                    numbers[to[i]] = column.get(from[i]);
                    Bitmaps.clear(nulls, to[i]);
                }
            }
        }

        byte[] encode() {
            return FloatColumn.encode(numbers, nulls, numbers.length, width);
        }
    }

    record Strings(ByteValues values) implements ColumnBuilder {
        @Override
        public void set(int row, byte[] source, int offset, int length) {
            values.set(row, source, offset, length);
        }

        @Override
        public void copy(BlockColumn source, int[] from, int[] to) {
            if (source instanceof IntegerColumn numerics) {
                for (int i = 0; i < from.length; i++) {
                    if (!numerics.nulls().get(from[i])) {
                        values.set(to[i], Cells.encode(numerics.get(from[i])));
                    }
                }
                return;
            }
            BytesColumn.Reader cells = ((BytesColumn) source).reader();
            Nulls absent = source.nulls();
            for (int i = 0; i < from.length; i++) {
                if (!absent.get(from[i])) {
                    cells.seek(from[i]);
                    values.set(to[i], cells.bytes(), cells.offset(), cells.length());
                }
            }
        }
    }
}
