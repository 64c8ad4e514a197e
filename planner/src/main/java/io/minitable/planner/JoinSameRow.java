package io.minitable.planner;

import com.google.common.collect.Streams;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Drops a join of a sample to itself on its whole key, which tools write when they add a derived table's columns. A row can match only itself.
 *
 * <pre>
 * Filter[p](a) JOIN[a.key = b.key] Project[y = f(x)](Filter[q](b))  →  Project[y = f(x)](Filter[p AND q](a))
 * </pre>
 */
record JoinSameRow(Function<Scan, Origin> origins) {
    Optional<Relation> apply(Join join) {
        Pipeline left = Pipeline.of(join.left()).orElse(null);
        Pipeline right = Pipeline.of(join.right()).orElse(null);
        if (left == null
                || right == null
                || join.kind().keepsRight()
                || !readSameRows(left.scan(), right.scan())
                || Trees.containsScalar(join, scalar -> !Trees.isMovable(scalar))
                || !Trees.outerVariables(join).isEmpty()) {
            return Optional.empty();
        }
        Map<Variable, Scalar> twins = new HashMap<>();
        Streams.forEachPair(right.scan().columns().stream(), left.scan().columns().stream(), twins::put);
        List<Scalar> tests = new ArrayList<>(right.conditions());
        tests.addAll(Scalars.conjuncts(left.inline(right.inline(join.condition()))));
        for (int position : left.table().schema().keyColumns()) {
            Set<Scalar> pair = Set.of(
                    left.scan().columns().get(position), right.scan().columns().get(position));
            if (!tests.removeIf(test -> test instanceof Call call
                    && call.name().equals("=")
                    && Set.copyOf(call.arguments()).equals(pair))) {
                return Optional.empty();
            }
        }
        Scalar matches = Trees.substitute(Scalars.and(tests), twins);
        boolean isInner = join.kind() == JoinKind.INNER;
        List<Binding> columns =
                new ArrayList<>(Binding.mapAll(Binding.passThrough(join.left().columns()), left::inline));
        columns.addAll(Binding.mapAll(Binding.passThrough(join.right().columns()), column -> {
            Scalar value = Trees.substitute(right.inline(column), twins);
            return isInner
                    ? value
                    : new Call("case", List.of(matches, value, new Constant(null, value.type())), value.type());
        }));
        Relation rows = Conditions.filter(left.scan(), left.conditions());
        return Optional.of(new Project(isInner ? Conditions.filter(rows, Scalars.conjuncts(matches)) : rows, columns));
    }

    private boolean readSameRows(Scan one, Scan other) {
        return one.table().equals(other.table())
                && origins.apply(one).equals(origins.apply(other))
                && Collections.disjoint(one.columns(), other.columns());
    }
}
