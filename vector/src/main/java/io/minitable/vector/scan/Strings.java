package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a column of strings. As an expression it gives the rows' numbers, with which {@link #at} finds each string. */
final class Strings implements Expression {
    private final ColumnReference reference;
    private final Vector out = new Vector();
    private @Nullable Frame frame;
    private @Nullable BytesColumn column;
    private BytesColumn.@Nullable Reader reader;

    Strings(Scalar scalar) {
        this.reference = new ColumnReference(scalar);
    }

    /** Moves to the column of these rows. */
    BytesColumn open(Selection rows) {
        countIn(rows.frame());
        return open(reference.in(rows));
    }

    /** Has the strings that it reads from now on {@linkplain Frame#noteGrowth noted} by the frame that is being scanned. */
    void countIn(Frame scanned) {
        frame = scanned;
    }

    private BytesColumn open(BlockColumn next) {
        if (column == null || !next.equals(column)) {
            column = (BytesColumn) next;
            reader = null;
        }
        return column;
    }

    @Override
    public Vector evaluate(Selection batch) {
        out.reset(batch.count()).loadNulls(batch, open(batch).nulls());
        int[] rows = batch.rows();
        for (int i = 0; i < out.count; i++) {
            out.values[i] = rows[i];
        }
        return out;
    }

    /** The string of a row that is not NULL. */
    BytesColumn.Reader at(long row) {
        if (reader == null) {
            reader = requireNonNull(column).reader();
        }
        reader.seek((int) row);
        if (frame != null) {
            frame.noteGrowth(reader.length());
        }
        return reader;
    }

    /** The column that it has last moved to. */
    BytesColumn column() {
        return requireNonNull(column);
    }

    /** A copy of the string of any row, which moves this to that row's column. */
    byte @Nullable [] copy(Frame ofRow, int row) {
        return open(ofRow.column(reference.scalar(), row)).nulls().get(row) ? null : copy(at(row));
    }

    static byte[] copy(BytesColumn.Reader cell) {
        Heap.claim(cell.length());
        return Arrays.copyOfRange(cell.bytes(), cell.offset(), cell.offset() + cell.length());
    }

    static int compare(BytesColumn.Reader cell, byte[] other) {
        return Arrays.compareUnsigned(
                cell.bytes(), cell.offset(), cell.offset() + cell.length(), other, 0, other.length);
    }

    /** Numbers that are never in the opposite order to their strings. */
    record Prefixes(Strings strings) implements Expression {
        @Override
        public Vector evaluate(Selection batch) {
            Vector vector = strings.evaluate(batch);
            for (int i = 0; i < vector.count; i++) {
                if (!vector.isNull(i)) {
                    BytesColumn.Reader cell = strings.at(vector.values[i]);
                    long prefix = 0;
                    for (int at = 0; at < Long.BYTES; at++) {
                        prefix = prefix << Byte.SIZE
                                | (at < cell.length() ? cell.bytes()[cell.offset() + at] & 0xFF : 0);
                    }
                    vector.values[i] = prefix ^ Long.MIN_VALUE;
                }
            }
            return vector;
        }
    }
}
