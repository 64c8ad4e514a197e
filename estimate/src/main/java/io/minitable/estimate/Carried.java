package io.minitable.estimate;

import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Brings columns from below up to where a probe needs them, past the projections that drop them. */
final class Carried {
    private Carried() {}

    /** The rows with these columns too, unless they lie below an aggregation or in a table that has other uses. */
    static Optional<Relation> upTo(Relation rows, Collection<Variable> columns) {
        if (rows.columns().containsAll(columns)) {
            return Optional.of(rows);
        }
        return switch (rows) {
            case Project project ->
                upTo(project.input(), columns).map(input -> {
                    List<Binding> all = new ArrayList<>(project.bindings());
                    all.addAll(Binding.passThrough(columns.stream()
                            .filter(column -> !project.columns().contains(column))
                            .toList()));
                    return new Project(input, all);
                });
            case Filter _, Sort _, Limit _, Windowing _, Join _, Unnest _
            when CommonUse.at(rows).isEmpty() ->
                rows.inputs().stream()
                        .flatMap(input -> upTo(input, columns).stream()
                                .map(wider -> rows.map(each -> each.equals(input) ? wider : each, scalar -> scalar)))
                        .findFirst();
            default -> Optional.empty();
        };
    }

    /** The same for columns that may come from different sides of a join. */
    static Optional<Relation> each(Relation rows, Collection<Variable> columns) {
        Optional<Relation> wider = Optional.of(rows);
        for (Variable column : columns) {
            wider = wider.flatMap(input -> upTo(input, List.of(column)));
        }
        return wider;
    }

    /** The rows without what was carried. */
    static Relation dropped(Relation wider, Relation rows) {
        return wider.columns().equals(rows.columns()) ? wider : new Project(wider, Binding.passThrough(rows.columns()));
    }
}
