package io.minitable.estimate;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What the values of a query are computed from, through every operator and subquery. {@link Definitions} stop at aggregates and unions. */
final class Dependencies {
    private final ListMultimap<Variable, Scalar> sources = ArrayListMultimap.create();

    Dependencies(Relation query) {
        for (Relation operator : Trees.operators(query)) {
            List<Binding> made = new ArrayList<>();
            switch (operator) {
                case Relation.Project project -> made.addAll(project.bindings());
                case Relation.Windowing windowing -> made.addAll(windowing.windows());
                case Relation.Unnest unnest -> made.addAll(unnest.arrays());
                case Relation.Aggregation groups -> {
                    made.addAll(groups.keys());
                    made.addAll(groups.aggregates());
                }
                case Relation.Values values -> values.rows().forEach(row -> addRow(values, row));
                case Relation.SetOperation _ -> operator.inputs().forEach(input -> addRow(operator, input.columns()));
                default -> {}
            }
            made.forEach(column -> sources.put(column.variable(), column.value()));
        }
    }

    private void addRow(Relation operator, List<? extends Scalar> row) {
        IntStream.range(0, operator.columns().size())
                .forEach(i -> sources.put(operator.columns().get(i), row.get(i)));
    }

    /** The values and all that they are computed from. A part that passes the test is included, but its own parts are not. */
    Set<Scalar> of(List<? extends Scalar> values, Predicate<Scalar> isLast) {
        return Sets.newHashSet(Traverser.<Scalar>forGraph(part -> isLast.test(part) ? List.of() : partsOf(part))
                .breadthFirst(values));
    }

    /** What the value is computed from in one step. */
    List<? extends Scalar> partsOf(Scalar value) {
        return switch (value) {
            case Variable column -> sources.get(column);
            case Scalar.Subquery rows ->
                ImmutableList.<Scalar>copyOf(
                        Iterables.concat(rows.children(), rows.relation().columns()));
            default -> value.children();
        };
    }
}
