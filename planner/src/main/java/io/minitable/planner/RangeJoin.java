package io.minitable.planner;

import io.minitable.estimate.Probe;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Aggregates that cannot be added up, over an inner join of a sample's rows to a calendar or the like.
 *
 * @param rows the sample's, with the conditions that need nothing else
 * @param onTimes the other conditions
 */
record RangeJoin(
        Aggregation groups,
        Matching inputs,
        Relation rows,
        List<Scalar> onTimes,
        TimeGrids grids,
        boolean readsSampleTwice) {
    static Optional<RangeJoin> of(Aggregation written, Predicate<Scan> isSampled, TimeGrids grids) {
        Aggregation groups = AggregateBeforeJoin.withoutProjections(written);
        Relation input = groups.input();
        List<Scalar> conditions = new ArrayList<>();
        for (; input instanceof Filter filter; input = filter.input()) {
            conditions.addAll(0, Scalars.conjuncts(filter.condition()));
        }
        if (!(input instanceof Join join)
                || join.kind() != JoinKind.INNER
                || groups.aggregates().stream().allMatch(each -> SplitAggregates.isPlain((Aggregate) each.value()))) {
            return Optional.empty();
        }
        conditions.addAll(0, Scalars.conjuncts(join.condition()));
        return Matching.of(join.left(), join.right(), isSampled)
                .filter(_ -> conditions.stream().allMatch(test -> Trees.isMovable(test) && !Probe.isMarker(test)))
                .map(inputs -> new RangeJoin(
                        groups,
                        inputs,
                        Conditions.filter(
                                inputs.rows(),
                                conditions.stream().filter(inputs::isOfRows).toList()),
                        conditions.stream()
                                .filter(test -> !inputs.isOfRows(test))
                                .toList(),
                        grids,
                        Trees.scans(inputs.other()).stream().anyMatch(isSampled)));
    }

    /** The conditions of {@link #onTimes}, with the {@linkplain TimeGrids steps} of the rows in place of their times. */
    List<Scalar> onSteps() {
        return onTimes.stream().map(grids::allCoarsened).toList();
    }
}
