package io.minitable.vector.scan;

import io.minitable.core.Cells;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import java.math.BigInteger;

/** A half of the numbers of a column of up to 38 digits. Each is its signed low half, plus its high one times 2 to the 64th. */
final class WideHalf implements Expression {
    private final Strings cells;
    private final ColumnReference column;
    private final boolean high;
    private final Vector out = new Vector();

    WideHalf(Scalar scalar, boolean high) {
        this.cells = new Strings(scalar);
        this.column = new ColumnReference(scalar);
        this.high = high;
    }

    /** The cell of the number with these halves. */
    static byte[] cell(long low, long high) {
        return BigInteger.valueOf(high)
                .shiftLeft(Long.SIZE)
                .add(BigInteger.valueOf(low))
                .toByteArray();
    }

    @Override
    public Vector evaluate(Selection batch) {
        BlockColumn values = column.in(batch);
        if (!(values instanceof BytesColumn)) {
            return high ? out.reset(batch.count()).fill(0) : ColumnValues.read(values, batch, out);
        }
        Vector rows = cells.evaluate(batch);
        for (int i = 0; i < rows.count; i++) {
            rows.values[i] = rows.isNull(i) ? 0 : halfOf(cells.at(rows.values[i]));
        }
        return rows;
    }

    private long halfOf(BytesColumn.Reader cell) {
        int highBytes = cell.length() - Long.BYTES;
        if (highBytes <= 0) {
            return high ? 0 : Cells.readLong(cell.bytes(), cell.offset(), cell.length());
        }
        return high
                ? Cells.readLong(cell.bytes(), cell.offset(), highBytes)
                        + (cell.bytes()[cell.offset() + highBytes] < 0 ? 1 : 0)
                : Cells.readLong(cell.bytes(), cell.offset() + highBytes, Long.BYTES);
    }
}
