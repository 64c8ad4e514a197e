package io.minitable.vector.scan;

import io.minitable.core.Cells;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;

/** Reads a column of numerics of up to 38 digits. A batch has high halves only if one of its rows needs one. */
final class WideValues implements Expression {
    private final Strings cells;
    private final ColumnReference column;
    private final Vector out = new Vector();

    WideValues(Scalar scalar) {
        this.cells = new Strings(scalar);
        this.column = new ColumnReference(scalar);
    }

    @Override
    public Vector evaluate(Selection batch) {
        BlockColumn values = column.in(batch);
        if (!(values instanceof BytesColumn)) {
            return ColumnValues.read(values, batch, out);
        }
        Vector rows = cells.evaluate(batch);
        for (int i = 0; i < rows.count; i++) {
            if (!rows.isNull(i)) {
                BytesColumn.Reader cell = cells.at(rows.values[i]);
                int highBytes = Math.max(0, cell.length() - Long.BYTES);
                rows.values[i] = Cells.readLong(cell.bytes(), cell.offset() + highBytes, cell.length() - highBytes);
                if (highBytes > 0) {
                    rows.widen().highs[i] =
                            Cells.readLong(cell.bytes(), cell.offset(), highBytes) + (rows.values[i] >>> 63);
                }
            }
        }
        return rows;
    }
}
