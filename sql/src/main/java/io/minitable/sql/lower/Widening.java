package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import java.util.List;

/** Gives an operator more columns to read, which those above it do not see. */
final class Widening {
    private Widening() {}

    /** Each column may use those before it. */
    static Relation with(Relation input, List<Binding> columns) {
        Relation result = input;
        for (Binding column : columns) {
            result = new Project(result, Trees.append(Binding.passThrough(result.columns()), column));
        }
        return result;
    }

    static Relation hidden(Relation original, Relation widened) {
        return widened.columns().equals(original.columns())
                ? widened
                : new Project(widened, Binding.passThrough(original.columns()));
    }

    /** Numbers the rows in an order, or with none as they come. */
    static Binding rowNumber(Variables variables, List<SortKey> order) {
        return variables.bind("number", new Scalar.Window(Scalars.aggregate("row_number"), List.of(), order, null));
    }
}
