package io.minitable.planner;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A plan whose fragments and final query may use sides, which must be computed first. */
public record JoinedPlan(Plan plan, List<Side> sides) {
    public JoinedPlan(Plan plan) {
        this(plan, List.of());
    }

    /** This plan and those of its sides, in the order in which they run. */
    public List<Plan> stages() {
        return Stream.concat(sides.stream().flatMap(side -> side.plan().stages().stream()), Stream.of(plan))
                .toList();
    }

    public List<Read> allReads() {
        return stages().stream().flatMap(stage -> stage.reads().stream()).toList();
    }

    /** Its sides, and theirs. */
    public List<Side> allSides() {
        return sides.stream()
                .flatMap(side -> Stream.concat(side.plan().allSides().stream(), Stream.of(side)))
                .toList();
    }

    /** Whether its reads compute values that the query may never need: the keys of joins, the rows of variants, or those that match nothing. */
    public boolean computesAhead() {
        return Trees.contains(plan.finalQuery(), JoinedPlan::matchesAfterReducing)
                || sides.stream().anyMatch(side -> !side.variants().isEmpty())
                || plan.reads().stream()
                        .flatMap(read -> read instanceof Read.Partial partial
                                ? partial.fragment().joins().stream()
                                : Stream.empty())
                        .flatMap(join -> join.keys().stream())
                        .anyMatch(key -> !(key.value() instanceof Variable));
    }

    /** Whether it may be what {@link AggregateBeforeJoin} or {@link FirstRowsOfEachKey} has made. */
    private static boolean matchesAfterReducing(Relation operator) {
        Predicate<Relation> reduces =
                each -> each instanceof Relation.Aggregation || each instanceof Relation.Windowing;
        Predicate<Relation> matches = each -> each instanceof Relation.Join
                || (each instanceof Relation.Filter
                        && !Trees.outerVariables(each).isEmpty());
        return (operator instanceof Relation.Aggregation || operator instanceof Relation.Limit)
                && Trees.contains(operator, matches.and(each -> Trees.contains(each, reduces)));
    }

    /** The plan, with each fragment that has a join replaced. */
    public Plan mapFragments(UnaryOperator<Fragment> mapper) {
        return new Plan(
                plan.reads().stream()
                        .map(read -> read instanceof Read.Partial partial
                                        && !partial.fragment().joins().isEmpty()
                                ? partial.with(mapper.apply(partial.fragment()))
                                : read)
                        .toList(),
                plan.finalQuery());
    }
}
