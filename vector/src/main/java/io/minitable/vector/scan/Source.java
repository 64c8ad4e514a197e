package io.minitable.vector.scan;

import io.minitable.sql.fragment.Columns;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import java.util.function.Function;

/** Numbered rows with columns: a block, or what a step made of one. One thread uses it at a time. */
public interface Source {
    /** Of so many rows, whose columns never fail and are made whole. */
    static Source of(int rowCount, Function<Scalar, BlockColumn> columns) {
        return new Source() {
            @Override
            public int rowCount() {
                return rowCount;
            }

            @Override
            public Computed column(Scalar expression, long[] rows) {
                return Computed.of(columns.apply(expression));
            }
        };
    }

    /** The column of a block that a variable names. */
    static BlockColumn stored(Block block, Variable variable) {
        return block.column(columnId(variable));
    }

    static int columnId(Variable variable) {
        if (Columns.isStored(variable)) {
            return variable.id();
        }
        if (variable.equals(Columns.KEY_HASH)) {
            return Block.KEY_HASH;
        }
        return variable.equals(Columns.HASH) ? Block.HASH : Block.COMMIT_TIMESTAMP;
    }

    int rowCount();

    /**
     * A variable or a whole expression as a column, in the form that a stored column of its type would have. A floating
     * numeric is a double. A fixed numeric of more than 18 digits may be integers, if they fit, or cells. The column
     * stays readable until the query ends, or until it is released.
     *
     * @param rows a bitmap, which is neither changed nor kept. The column may hold anything at the other rows
     */
    Computed column(Scalar expression, long[] rows);

    /** Says that the columns of a block's source, and of the sources made from it, will not be read again. */
    default void release() {}
}
