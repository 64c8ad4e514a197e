package io.minitable.vector.derive;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.scan.Computed;
import java.util.Collections;
import java.util.List;

/** The rows of another source under their own numbers, each beside one row of a join's small side. */
final class MatchedRows extends DerivedSource {
    private final DerivedSource parent;

    private final List<Variable> added;
    private final SideValues side;

    interface SideValues {
        /** The side's column at a position, beside the rows of a bitmap. */
        BlockColumn get(int position, long[] wanted);
    }

    MatchedRows(DerivedSource parent, List<Variable> added, SideValues side) {
        super(parent.deriver, parent.scratch);
        this.parent = parent;
        this.added = added;
        this.side = side;
    }

    @Override
    public int rowCount() {
        return parent.rowCount();
    }

    @Override
    long id() {
        return PASSING;
    }

    @Override
    BlockColumn variable(Variable variable, long[] wanted) {
        int position = added.indexOf(variable);
        return position < 0 ? parent.variable(variable, wanted) : side.get(position, wanted);
    }

    @Override
    public Computed column(Scalar expression, long[] rows) {
        return Collections.disjoint(Trees.variables(expression), added)
                ? parent.column(expression, rows)
                : super.column(expression, rows);
    }
}
