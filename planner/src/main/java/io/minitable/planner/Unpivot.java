package io.minitable.planner;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes columns that are turned into rows as a join to a constant relation, which can be sent to the shards.
 *
 * <pre>
 * rows, LATERAL (VALUES (a), (b))  →  Project[CASE i WHEN 0 THEN a ELSE b END](rows, (VALUES (0), (1)) AS t(i))
 * </pre>
 */
record Unpivot(Variables variables) {
    Optional<Relation> apply(Join join) {
        return join.kind() == JoinKind.INNER
                ? over(join.left(), join.right())
                        .map(rows -> Conditions.filter(rows, Scalars.conjuncts(join.condition())))
                : Optional.empty();
    }

    private Optional<Relation> over(Relation rows, Relation lateral) {
        return switch (lateral) {
            case Project project -> over(rows, project.input()).map(input -> widened(input, project.bindings()));
            case Filter filter -> over(rows, filter.input()).map(input -> new Filter(input, filter.condition()));
            case Values values when !Trees.outerVariables(values).isEmpty() -> Optional.of(repeated(rows, values));
            default -> Optional.empty();
        };
    }

    private Relation repeated(Relation rows, Values values) {
        Variable place = variables.create("place", SqlType.INTEGER);
        var places = new Values(
                List.of(place),
                IntStream.range(0, values.rows().size())
                        .mapToObj(i -> List.<Scalar>of(Scalars.integer(i)))
                        .toList());
        List<Binding> columns = IntStream.range(0, values.columns().size())
                .mapToObj(column -> new Binding(values.columns().get(column), cellAt(values, place, column)))
                .toList();
        return widened(new Join(JoinKind.INNER, rows, places, Constant.TRUE), columns);
    }

    private static Scalar cellAt(Values values, Variable row, int column) {
        List<Scalar> branches = new ArrayList<>();
        for (int i = 1; i < values.rows().size(); i++) {
            branches.addAll(List.of(
                    Scalars.call("=", row, Scalars.integer(i)),
                    values.rows().get(i).get(column)));
        }
        Scalar first = values.rows().getFirst().get(column);
        return branches.isEmpty()
                ? first
                : new Call(
                        "case",
                        Trees.append(branches, first),
                        values.columns().get(column).type());
    }

    private static Relation widened(Relation rows, List<Binding> added) {
        return new Project(
                rows,
                Stream.concat(Binding.passThrough(rows.columns()).stream(), added.stream())
                        .distinct()
                        .toList());
    }
}
