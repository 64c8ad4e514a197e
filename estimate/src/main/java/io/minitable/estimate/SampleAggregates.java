package io.minitable.estimate;

import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import java.util.List;

/** Two aggregates that estimates need and SQL lacks. The planner computes them from counted values where it can. */
public final class SampleAggregates {
    /** How many distinct values of the first argument occur as often as the second says. */
    public static final String VALUES_SEEN = "values seen";

    /** The sampled value that bounds a quantile. Its arguments are the quantile and the sampled fraction. */
    public static final String QUANTILE_BOUND = "quantile bound";

    private SampleAggregates() {}

    static Aggregate valuesSeen(Aggregate distinctCount, long times) {
        return Aggregates.call(
                VALUES_SEEN,
                distinctCount.filter(),
                SqlType.BIGINT,
                distinctCount.arguments().getFirst(),
                new Constant(times, SqlType.BIGINT));
    }

    static Aggregate quantileBound(Aggregate percentile, Scalar fraction) {
        double quantile = Aggregates.quantileOf(percentile).orElseThrow();
        SortKey order = percentile.order().getFirst();
        return new Aggregate(
                QUANTILE_BOUND,
                List.of(Numbers.real(order.descending() ? 1 - quantile : quantile), fraction),
                false,
                percentile.filter(),
                List.of(new SortKey(order.value(), false, false)),
                percentile.side(),
                percentile.type());
    }

    /** The rank, among so many values, of the one that is the bound; NULL for an open side. */
    public static Scalar rankOf(Aggregate bound, Scalar valueCount) {
        return Formula.QUANTILE_RANK.call(
                bound.side(),
                bound.arguments().getLast(),
                List.of(valueCount, bound.arguments().getFirst()));
    }

    /** The aggregate in terms of the engine's own, over plain rows. */
    public static Scalar overRows(Aggregate aggregate) {
        Scalar filter = aggregate.filter() == null ? Constant.TRUE : aggregate.filter();
        if (aggregate.name().equals(VALUES_SEEN)) {
            return new Scalar.Raw(
                    "CAST(coalesce(list_aggr(map_values(histogram({0}) FILTER (WHERE {1})), 'histogram')[CAST({2} AS UBIGINT)], 0) AS BIGINT)",
                    List.of(
                            aggregate.arguments().getFirst(),
                            filter,
                            aggregate.arguments().getLast()),
                    aggregate.type());
        }
        if (aggregate.name().equals(QUANTILE_BOUND)) {
            List<Scalar> operands = List.of(aggregate.order().getFirst().value(), filter);
            Scalar rank = rankOf(aggregate, Aggregates.call("count", filter, SqlType.BIGINT, operands.getFirst()));
            return new Scalar.Raw(
                    "list_sort(list({0}) FILTER (WHERE {1}), 'ASC', 'NULLS LAST')[CAST({2} AS BIGINT)]",
                    Trees.append(operands, rank), aggregate.type());
        }
        return aggregate;
    }
}
