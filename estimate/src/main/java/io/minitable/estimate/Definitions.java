package io.minitable.estimate;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** What the columns of some rows, and those of the operators below them, are computed from. */
record Definitions(Map<Variable, Scalar> byColumn) {
    /** Those of projections, windows and the keys of groups. The two sides of a set operation are left out. */
    static Definitions in(Relation rows) {
        var definitions = new Definitions(new HashMap<>());
        definitions.collect(rows);
        return definitions;
    }

    private void collect(Relation operator) {
        List<Binding> columns = switch (operator) {
            case Project project -> project.bindings();
            case Windowing windowing -> windowing.windows();
            case Aggregation groups -> groups.keys();
            default -> List.of();
        };
        columns.stream()
                .filter(column -> !column.value().equals(column.variable()))
                .forEach(column -> byColumn.put(column.variable(), column.value()));
        if (!(operator instanceof SetOperation)) {
            operator.inputs().forEach(this::collect);
        }
    }

    /** Whether the value, or anything that it is computed from, passes the test. */
    boolean reaches(Scalar value, Predicate<Scalar> test) {
        Set<Variable> visited = new HashSet<>();
        for (var open = new ArrayDeque<>(List.of(value)); !open.isEmpty(); ) {
            Scalar part = open.pop();
            if (Scalars.contains(part, test)) {
                return true;
            }
            Trees.variables(part).stream()
                    .filter(column -> visited.add(column) && byColumn.containsKey(column))
                    .forEach(column -> open.add(requireNonNull(byColumn.get(column))));
        }
        return false;
    }
}
