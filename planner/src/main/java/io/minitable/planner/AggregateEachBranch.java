package io.minitable.planner;

import com.google.common.collect.Streams;
import io.minitable.sql.rewrite.Distinctions;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Aggregates each branch of a {@code UNION ALL} of stored rows by itself, so that servers can, and merges the results.
 *
 * <pre>
 * Aggregation[k; avg(x)](a ∪ b)  →  Project[k, s / n](Aggregation[k; s, n](Aggregation[k; sum(x), count(x)](a) ∪ the same of b))
 * </pre>
 *
 * @param serversCompute whether servers can compute some operands over a branch
 */
record AggregateEachBranch(Variables variables, BiPredicate<Relation, List<Scalar>> serversCompute) {
    /** For branches without joins. */
    AggregateEachBranch(Reads reads) {
        this(
                reads.variables(),
                (branch, operands) -> Pipeline.withSteps(branch)
                        .filter(rows -> !reads.hasFewRows(rows) && rows.canInline(operands))
                        .isPresent());
    }

    Relation apply(Relation operator) {
        if (!(operator instanceof Aggregation groups)) {
            return operator;
        }
        boolean arePlain =
                groups.aggregates().stream().allMatch(each -> SplitAggregates.isPlain((Aggregate) each.value()));
        if (!arePlain && !isWithinBranches(groups)) {
            return operator;
        }
        List<Relation> branches = branchesOf(groups.input());
        List<Scalar> operands = groups.scalars().stream()
                .filter(scalar -> !SplitAggregates.isGrouping(scalar))
                .toList();
        if (branches.size() < 2 || !branches.stream().allMatch(branch -> serversCompute.test(branch, operands))) {
            return operator;
        }
        if (!arePlain) {
            return new Project(
                    union(branches, groups.keys(), groups.aggregates()), Binding.passThrough(groups.columns()));
        }
        var split = new SplitAggregates(variables, groups.keys());
        List<Binding> results = groups.aggregates().stream()
                .map(each -> new Binding(each.variable(), split.merged((Aggregate) each.value())))
                .toList();
        if (groups.keys().isEmpty() && split.partials().isEmpty()) {
            return operator;
        }
        return split.over(union(branches, groups.keys(), split.partials()), groups.groupingSets(), results);
    }

    /** Whether a key names the branch, so that no group has to be merged. */
    private static boolean isWithinBranches(Aggregation groups) {
        return groups.groupingSets().isEmpty()
                && groups.scalars().stream().noneMatch(SplitAggregates::isGrouping)
                && groups.keys().stream().anyMatch(key -> Distinctions.labelsBranches(key.value(), groups.input()));
    }

    private Relation union(List<Relation> branches, List<Binding> keys, List<Binding> aggregates) {
        List<Variable> columns = Binding.variables(
                Stream.concat(keys.stream(), aggregates.stream()).toList());
        return branches.stream()
                .<Relation>map(branch -> new Aggregation(branch, renamed(keys), List.of(), renamed(aggregates)))
                .reduce((left, right) -> new SetOperation(SetOperator.UNION, true, left, right, columns))
                .orElseThrow();
    }

    private List<Binding> renamed(List<Binding> bindings) {
        return bindings.stream()
                .map(each -> variables.bind(each.variable().name(), each.value()))
                .toList();
    }

    /** Relations with the columns of this one, whose rows together are its own. */
    private static List<Relation> branchesOf(Relation rows) {
        return switch (rows) {
            case SetOperation union
            when union.operator() == SetOperator.UNION && union.all() ->
                union.inputs().stream()
                        .flatMap(side -> branchesOf(side).stream())
                        .<Relation>map(branch -> new Project(
                                branch,
                                Streams.zip(union.columns().stream(), branch.columns().stream(), Binding::new)
                                        .toList()))
                        .toList();
            case Project _, Filter _ ->
                branchesOf(rows.inputs().getFirst()).stream()
                        .map(branch -> rows.map(_ -> branch, scalar -> scalar))
                        .toList();
            case Relation.Join join
            when !join.kind().keepsRight() && RowChain.isRepeatable(join.right()) ->
                branchesOf(join.left()).stream()
                        .<Relation>map(branch -> new Relation.Join(join.kind(), branch, join.right(), join.condition()))
                        .toList();
            default -> List.of(rows);
        };
    }
}
