package io.minitable.planner;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The rows of one sample, and another input that they are matched with. Each stands by itself, and may be read twice. */
record Matching(Relation rows, Relation other) {
    /** The two inputs, in either order. */
    static Optional<Matching> of(Relation one, Relation two, Predicate<Scan> isSampled) {
        return Stream.of(new Matching(one, two), new Matching(two, one))
                .filter(inputs -> AggregateBeforeJoin.listedSamples(inputs.rows, isSampled) == 1
                        && AggregateBeforeJoin.listedSamples(inputs.other, isSampled) == 0
                        && Stream.of(one, two)
                                .allMatch(input -> RowChain.isRepeatable(input)
                                        && Trees.outerVariables(input).isEmpty()))
                .findFirst();
    }

    /** Whether it is computed from some of the sample's columns, and from no others. */
    boolean isOfRows(Scalar scalar) {
        Set<Variable> used = Trees.variables(scalar);
        return !used.isEmpty() && rows.columns().containsAll(used);
    }

    /** Likewise for the other input. */
    boolean isOfOther(Scalar scalar) {
        Set<Variable> used = Trees.variables(scalar);
        return !used.isEmpty() && other.columns().containsAll(used);
    }

    /** Whether groups of the rows that are made before the join, by {@link AggregateBeforeJoin}, cannot give the aggregate. */
    boolean needsJoinedRows(Aggregate aggregate) {
        boolean isSumOfBoth = Set.of("sum", "avg").contains(aggregate.name())
                && !aggregate.distinct()
                && !isOfRows(aggregate.arguments().getFirst());
        return isSumOfBoth || Summaries.covers(aggregate) || CoMoments.covers(aggregate);
    }
}
