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
    private final Selection joined;
    private final int[] matches;
    private final List<Variable> added;
    private final List<BlockColumn> side;

    /** {@code matches} has the side's row for each position of the selection. */
    MatchedRows(DerivedSource parent, Selection joined, int[] matches, List<Variable> added, List<BlockColumn> side) {
        super(parent.deriver, parent.scratch);
        this.parent = parent;
        this.joined = joined;
        this.matches = matches;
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
        if (position < 0) {
            return parent.variable(variable, wanted);
        }
        Selection rows = joined.isDense ? new Selection(rowCount(), wanted) : joined;
        return Gather.of(side.get(position), joined.isDense ? Gather.at(matches, rows) : matches, rows, scratch);
    }

    @Override
    public Computed column(Scalar expression, long[] rows) {
        return Collections.disjoint(Trees.variables(expression), added)
                ? parent.column(expression, rows)
                : super.column(expression, rows);
    }
}
