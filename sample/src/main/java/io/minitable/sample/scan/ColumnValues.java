package io.minitable.sample.scan;

import io.minitable.core.Cells;
import io.minitable.sample.block.BlockColumn;
import io.minitable.sample.block.Bytes;
import io.minitable.sample.block.BytesColumn;
import io.minitable.sample.block.FloatColumn;
import io.minitable.sample.block.IntegerColumn;
import io.minitable.sql.tree.Scalar;
import org.jspecify.annotations.Nullable;

/** Reads the numbers of a column. */
final class ColumnValues implements Expression {

    private final ColumnReference column;
    private @Nullable Vector buffer;

    ColumnValues(Scalar scalar) {
        this.column = new ColumnReference(scalar);
    }

    ColumnReference column() {
        return column;
    }

    @Override
    public Vector evaluate(Selection batch) {
        if (buffer == null) {
            buffer = new Vector();
        }
        return read(column.in(batch), batch, buffer);
    }

    static Vector read(BlockColumn column, Selection batch, Vector out) {
        int count = batch.count();
        out.reset(count).loadNulls(batch, column.nulls());
        switch (column) {
            case IntegerColumn numbers when numbers.width() == 0 -> out.fill(numbers.base());
            case IntegerColumn numbers -> {
                gather(numbers.values(), numbers.width(), numbers.base(), batch.rows(), count, out.values);
                out.bounded(numbers.min(), numbers.max()).replaceNulls(numbers.min());
            }
            case FloatColumn reals
            when reals.width() == Float.BYTES -> gatherReals(reals.values(), batch.rows(), count, out.values);
            case FloatColumn doubles -> gatherLongs(doubles.values(), batch.rows(), count, out.values);
            case BytesColumn numerics -> readCells(numerics.reader(), batch.rows(), out);
        }
        return out;
    }

    private static void gather(Bytes stored, int width, long base, int[] rows, int count, long[] out) {
        switch (width) {
            case 1 -> gatherBytes(stored, base, rows, count, out);
            case 2 -> gatherChars(stored, base, rows, count, out);
            case 4 -> gatherInts(stored, base, rows, count, out);
            default -> gatherLongs(stored, rows, count, out);
        }
    }

    private static void gatherBytes(Bytes stored, long base, int[] rows, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = base + stored.getByte(rows[i]);
        }
    }

    private static void gatherChars(Bytes stored, long base, int[] rows, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = base + stored.getChar(rows[i] * Character.BYTES);
        }
    }

    private static void gatherInts(Bytes stored, long base, int[] rows, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = base + Integer.toUnsignedLong(stored.getInt(rows[i] * Integer.BYTES));
        }
    }

    private static void gatherLongs(Bytes stored, int[] rows, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = stored.getLong(rows[i] * Long.BYTES);
        }
    }

    private static void gatherReals(Bytes stored, int[] rows, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = Double.doubleToRawLongBits(Float.intBitsToFloat(stored.getInt(rows[i] * Float.BYTES)));
        }
    }

    private static void readCells(BytesColumn.Reader cells, int[] rows, Vector out) {
        for (int i = 0; i < out.count; i++) {
            out.values[i] = 0;
            if (!out.isNull(i)) {
                cells.seek(rows[i]);
                if (cells.length() > Long.BYTES) {
                    throw Limits.WIDE.overflow();
                }
                out.values[i] = Cells.readLong(cells.bytes(), cells.offset(), cells.length());
            }
        }
    }
}
