package io.minitable.estimate;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A rewritten relation and what is known of it.
 *
 * @param meanings of the columns that are not exact
 * @param readsSample whether the rows or their values depend on which keys are sampled
 * @param support an added last column with the number of sampled rows behind each row's estimates
 */
record Lineage(
        Relation relation,
        Shape shape,
        RowKey key,
        Map<Variable, Meaning> meanings,
        boolean readsSample,
        @Nullable Variable support) {
    static Lineage complete(Relation relation, RowKey key) {
        return new Lineage(relation, Shape.COMPLETE, key, Map.of(), false, null);
    }

    Meaning meaningOf(Variable variable) {
        return meanings.getOrDefault(variable, Meaning.EXACT);
    }

    Lineage with(Relation replacement) {
        return new Lineage(replacement, shape, key, meanings, readsSample, support);
    }

    Lineage with(Shape replacement) {
        return new Lineage(relation, replacement, key, meanings, readsSample, support);
    }

    Lineage with(RowKey replacement) {
        return new Lineage(relation, shape, replacement, meanings, readsSample, support);
    }

    /** With what conditions that all the rows pass say about their sampled key. */
    Lineage given(List<Scalar> conditions) {
        return shape == Shape.ROWS ? with(key.given(conditions)) : this;
    }

    Lineage withMeanings(Map<Variable, Meaning> added) {
        Map<Variable, Meaning> all = new HashMap<>(meanings);
        all.putAll(added);
        return new Lineage(relation, shape, key, all, readsSample, support);
    }

    /** For operators that take their input's columns by position. */
    Lineage withoutSupport() {
        return support == null
                ? this
                : new Lineage(
                        new Project(relation, Binding.passThrough(ownColumns())),
                        shape,
                        key,
                        meanings,
                        readsSample,
                        null);
    }

    /** For operators that have added columns after it. */
    Lineage withSupportLast() {
        return support == null
                ? this
                : with(new Project(relation, Binding.passThrough(Trees.append(ownColumns(), support))));
    }

    /** The columns that the relation had before it was rewritten. */
    List<Variable> ownColumns() {
        return relation.columns().stream()
                .filter(column -> !column.equals(support))
                .toList();
    }
}
