package io.minitable.planner;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Judges from the query alone how many groups {@link AggregateBeforeJoin} would have the shards send. It decides only a plan's speed. */
record EarlyGroups(Aggregation early) {
    private static final Set<String> ROUNDINGS = Set.of("date_trunc", "date_bin", "floor", "ceil", "round", "trunc");

    /** The filter and the keys of some groups of a table, in a form that can be compared between two scans. */
    private record Grouping(Table.Stored table, Fragment fragment) {
        static Optional<Grouping> of(Aggregation groups) {
            List<Scalar> keys = groups.keys().stream().map(Binding::value).toList();
            return Pipeline.withSteps(groups.input())
                    .filter(rows -> rows.canInline(keys))
                    .map(rows -> new Grouping(rows.table(), rows.fragment(keys, true, List.of())));
        }

        boolean hasNoMoreGroupsThan(Grouping other) {
            return table.equals(other.table)
                    && fragment.steps().equals(other.fragment.steps())
                    && fragment.filter().containsAll(other.fragment.filter())
                    && other.fragment.outputs().containsAll(fragment.outputs());
        }
    }

    /**
     * Whether a join has an input with at least as many groups, as when orders are joined to their own totals by customer, and only the
     * customer is used of an order. A limit would leave most of those on the shards.
     */
    boolean areFetchedAnywayBy(Relation join) {
        if (join instanceof Aggregation other) {
            Optional<Boolean> isLarger = Grouping.of(other)
                    .flatMap(theirs -> Grouping.of(early).map(own -> own.hasNoMoreGroupsThan(theirs)));
            if (isLarger.isPresent()) {
                return isLarger.get();
            }
        }
        return !(join instanceof Relation.Limit) && join.inputs().stream().anyMatch(this::areFetchedAnywayBy);
    }

    /** Whether no key is a measurement, which nearly every row has its own of. Comparing {@code price > mean} makes the price a key. */
    boolean areCoarse() {
        return Grouping.of(early)
                .filter(own -> own.fragment.outputs().stream().noneMatch(EarlyGroups::isMeasurement))
                .isPresent();
    }

    static boolean isMeasurement(Scalar key) {
        SqlType type = key.type();
        boolean isContinuous = (Numbers.isNumber(type) && !type.isInteger())
                || type.is(PgType.TIMESTAMP)
                || type.is(PgType.TIMESTAMPTZ);
        return isContinuous
                && !Scalars.contains(key, part -> part instanceof Scalar.Call call && ROUNDINGS.contains(call.name()));
    }
}
