package io.minitable.estimate;

import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import java.util.List;
import java.util.Set;

/**
 * What the part of the source that was not sampled can do to an aggregate or a window. It decides which {@linkplain AllowedBounds bounds are allowed}
 * for it: halves of the sample show only the noise of what was sampled.
 */
enum Exposure {
    /** No more than to its operands. It has all its rows, or all the groups that matter. */
    OPERANDS,
    /** Each row moves it by a little, as it does a count or a percentile. */
    FEW_ROWS,
    /** One row's value may dwarf all the others. Only its column's tail or limits can tell. */
    OUTLIERS,
    /** Groups without a sampled row count in it, and every half lacks them alike. */
    ABSENT_GROUPS,
    /** One row may be joined to any number of another table's, or of a series. */
    COPIES,
    /** A site counts in it by its size, and the largest sites are seldom sampled. Only a sample of rows shows those. */
    LARGE_SITES,
    /** It may be anything. */
    UNKNOWN;

    /** For a function of sampled rows, in each of the groups that agree on these expressions. */
    static Exposure of(Aggregate function, Lineage rows, List<Scalar> shared, Scaling scaling) {
        RowKey key = rows.key();
        boolean countsKeys =
                function.distinct() && function.name().equals("count") && key.followsFrom(function.arguments());
        boolean takesEachKeyOnce = key.isUniqueWithin(shared)
                || (countsKeys && key.isNamedBy(function.arguments().getFirst()));
        boolean addsUp = RowAggregates.addsUpAmounts(function);
        if (scaling.hasSitesOfAnySize(rows.relation()) && (addsUp || !takesEachKeyOnce)) {
            return LARGE_SITES;
        } else if (!takesEachKeyOnce
                && (scaling.hasFanOut(rows.relation())
                        || Trees.contains(rows.relation(), Exposure::isSeriesOfAnyLength))) {
            return COPIES;
        } else if (function.distinct()) {
            return countsKeys ? FEW_ROWS : UNKNOWN;
        } else if (addsUp) {
            return OUTLIERS;
        }
        return Set.of("count", "sum", "avg").contains(function.name())
                        || Aggregates.quantileOf(function).isPresent()
                ? FEW_ROWS
                : UNKNOWN;
    }

    private static boolean isSeriesOfAnyLength(Relation operator) {
        return operator instanceof Relation.Unnest
                && operator.scalars().stream()
                        .anyMatch(array -> array instanceof Scalar.Call call
                                && call.name().endsWith("generate_series")
                                && !Trees.variables(call).isEmpty());
    }
}
