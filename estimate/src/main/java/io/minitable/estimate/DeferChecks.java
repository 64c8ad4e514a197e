package io.minitable.estimate;

import com.google.common.collect.Sets;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.MergeProjections;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves the checks of what each group shows above the limits, filters and joins that leave groups out, so that a group that is
 * never shown cannot have the query refused. Those are the columns that make {@link CheckDecisions}.
 *
 * <pre>
 * Limit(Sort[n](Project[n, label = checked(a)](groups)))  →  Project[n, label = checked(a)](Limit(Sort[n](Project[n, a](groups))))
 * </pre>
 */
final class DeferChecks {
    private DeferChecks() {}

    /** Rows without some of their columns, but with what those are computed from. A column may use earlier ones. */
    private record Unchecked(Relation rows, List<Binding> columns) {
        static Unchecked of(Relation rows) {
            return new Unchecked(rows, List.of());
        }

        boolean isWhole() {
            return columns.isEmpty();
        }

        Set<Variable> needed() {
            return Trees.variables(columns.stream().map(Binding::value).toList());
        }

        /** The rows with their checks, and with these columns. */
        Relation checked(List<Variable> wanted) {
            Relation tested = rows;
            for (Binding column : columns) {
                tested = new Project(tested, Trees.append(Binding.passThrough(tested.columns()), column));
            }
            return new Project(tested, Binding.passThrough(wanted));
        }
    }

    static Relation apply(Relation query) {
        Relation deferred = Trees.rewrite(query, operator -> {
            boolean dropsRows = operator instanceof Limit || operator instanceof Join || operator instanceof Filter;
            Unchecked rows =
                    dropsRows && Probe.at(operator).isEmpty() ? unchecked(operator, Set.of()) : Unchecked.of(operator);
            return rows.isWhole() ? operator : rows.checked(operator.columns());
        });
        return deferred.equals(query) ? query : MergeProjections.apply(deferred);
    }

    /** Columns that are used on the way up stay where they are. */
    private static Unchecked unchecked(Relation operator, Set<Variable> usedAbove) {
        Set<Variable> used = Sets.union(usedAbove, Trees.variables(operator.scalars()));
        return switch (operator) {
            case Project project -> projected(project, usedAbove);
            case Join join
            when join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT -> {
                Unchecked left = unchecked(join.left(), Sets.union(used, Trees.outerVariables(join.right())));
                Unchecked right =
                        join.kind() == JoinKind.INNER ? unchecked(join.right(), used) : Unchecked.of(join.right());
                yield new Unchecked(
                        new Join(join.kind(), left.rows, right.rows, join.condition()),
                        Stream.concat(left.columns.stream(), right.columns.stream())
                                .toList());
            }
            case Filter _, Sort _, Limit _, Windowing _
            when CommonUse.at(operator).isEmpty() -> {
                Unchecked input = unchecked(operator.inputs().getFirst(), used);
                yield new Unchecked(operator.map(_ -> input.rows, scalar -> scalar), input.columns);
            }
            default -> Unchecked.of(operator);
        };
    }

    private static Unchecked projected(Project project, Set<Variable> usedAbove) {
        Predicate<Binding> mayWait =
                binding -> !usedAbove.contains(binding.variable()) && Trees.isMovable(binding.value());
        Unchecked input = unchecked(
                project.input(),
                Trees.variables(project.bindings().stream()
                        .filter(mayWait.negate())
                        .map(Binding::value)
                        .toList()));
        List<Variable> waiting = Binding.variables(input.columns);
        List<Binding> kept = new ArrayList<>();
        List<Binding> columns = new ArrayList<>(input.columns);
        for (Binding binding : project.bindings()) {
            if (!waiting.contains(binding.variable())) {
                boolean waits = mayWait.test(binding)
                        && Scalars.contains(
                                binding.value(), part -> Refusal.mayBeRaisedBy(part) || waiting.contains(part));
                (waits ? columns : kept).add(binding);
            }
        }
        Set<Variable> needed = new Unchecked(project, columns).needed();
        needed.retainAll(input.rows.columns());
        Binding.variables(kept).forEach(needed::remove);
        kept.addAll(Binding.passThrough(List.copyOf(needed)));
        return new Unchecked(new Project(input.rows, kept), columns);
    }
}
