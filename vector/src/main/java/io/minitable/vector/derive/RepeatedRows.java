package io.minitable.vector.derive;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.scan.Computed;
import java.util.Collections;
import java.util.List;

/**
 * Rows of another source, each any number of times, beside the columns that a step adds. An expression of the other
 * source's columns is computed there, once for each row and with its cache.
 */
final class RepeatedRows extends DerivedSource {
    private final DerivedSource parent;
    private final int[] parentRows;
    private final int rowCount;
    private final List<Variable> added;
    private final AddedColumns columns;

    interface AddedColumns {
        /** The step's column at this position. */
        BlockColumn get(int position, Selection rows, RepeatedRows source);
    }

    RepeatedRows(DerivedSource parent, Repeats.Part part, List<Variable> added, AddedColumns columns) {
        super(parent.deriver, parent.scratch);
        this.parent = parent;
        this.parentRows = part.rows();
        this.rowCount = part.count();
        this.added = added;
        this.columns = columns;
    }

    @Override
    public int rowCount() {
        return rowCount;
    }

    @Override
    long id() {
        return PASSING;
    }

    @Override
    BlockColumn variable(Variable variable, long[] wanted) {
        int position = added.indexOf(variable);
        return position < 0
                ? fromParent(variable, wanted).values()
                : columns.get(position, new Selection(rowCount, wanted), this);
    }

    @Override
    public Computed column(Scalar expression, long[] rows) {
        return Collections.disjoint(Trees.variables(expression), added)
                ? fromParent(expression, rows)
                : super.column(expression, rows);
    }

    private Computed fromParent(Scalar expression, long[] wanted) {
        var selection = new Selection(rowCount, wanted);
        int[] from = Gather.at(parentRows, selection);
        long[] parentWanted = Bitmaps.none(parent.rowCount());
        for (int i = 0; i < selection.count; i++) {
            if (selection.wants(i)) {
                Bitmaps.set(parentWanted, from[i]);
            }
        }
        Computed computed = parent.column(expression, parentWanted);
        BlockColumn values = Gather.of(computed.values(), from, selection, scratch);
        Computed.Failures failures = computed.failures();
        if (failures == null) {
            return Computed.of(values);
        }
        long[] failing = Bitmaps.none(rowCount);
        for (int i = 0; i < selection.count; i++) {
            if (selection.wants(i) && Bitmaps.get(failures.rows(), from[i])) {
                Bitmaps.set(failing, selection.rows[i]);
            }
        }
        return new Computed(
                values, new Computed.Failures(failing, row -> failures.errors().apply(parentRows[row])));
    }
}
