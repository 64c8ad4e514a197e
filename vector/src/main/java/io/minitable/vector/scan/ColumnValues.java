package io.minitable.vector.scan;

import io.minitable.core.Cells;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads the numbers of a column. */
final class ColumnValues implements Expression {

    private final ColumnReference column;
    private final Expression reader;
    private @Nullable Vector buffer;

    ColumnValues(Scalar scalar) {
        this(scalar, UnaryOperator.identity());
    }

    /** It gives what the function makes of its own reading. */
    ColumnValues(Scalar scalar, UnaryOperator<Expression> sharing) {
        this.column = new ColumnReference(scalar);
        this.reader = sharing.apply(this::readOwn);
    }

    ColumnReference column() {
        return column;
    }

    @Override
    public Vector evaluate(Selection batch) {
        return reader.evaluate(batch);
    }

    private Vector readOwn(Selection batch) {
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
                if (!StoredWords.areScattered(batch)) {
                    StoredWords.read(numbers.values(), numbers.width(), numbers.base(), batch, out.values);
                } else {
                    numbers.gather(batch.rows(), 0, count, out.values);
                }
                out.bounded(numbers.min(), numbers.max());
                if (!numbers.hasMinAtNulls()) {
                    out.replaceNulls(numbers.min());
                }
            }
            case FloatColumn numbers -> {
                if (StoredWords.areScattered(batch)) {
                    numbers.gather(batch.rows(), 0, count, out.values);
                } else {
                    StoredWords.read(numbers.values(), numbers.width(), 0, batch, out.values);
                }
                if (numbers.width() == Float.BYTES) {
                    widenReals(out.values, count);
                }
            }
            case BytesColumn numerics -> readCells(numerics.reader(), batch.rows(), out);
        }
        return out;
    }

    private static void widenReals(long[] bits, int count) {
        for (int i = 0; i < count; i++) {
            bits[i] = Double.doubleToRawLongBits(Float.intBitsToFloat((int) bits[i]));
        }
    }

    /** So that the expressions which are records are equal if they compute the same. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ColumnValues values && values.column.scalar().equals(column.scalar());
    }

    @Override
    public int hashCode() {
        return column.scalar().hashCode();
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
