package io.minitable.sql.estimate;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import org.jspecify.annotations.Nullable;

/**
 * An operand of arithmetic on estimates, with its bounds. An open side is NULL.
 *
 * @param fold the count, sum or average over sampled rows that it is, if it is one
 */
record Term(Scalar value, Scalar low, Scalar high, @Nullable Fold fold) {
    /** An aggregate, and the aggregation that has it. */
    record Fold(Aggregate aggregate, AddedAggregates owner) {}

    static Term exact(Scalar value) {
        return new Term(value, value, value, null);
    }

    static Term open(Scalar value) {
        var open = new Constant(null, value.type());
        return new Term(value, open, open, null);
    }

    Scalar side(Scalar.Side side) {
        return side == Scalar.Side.LOW ? low : high;
    }
}
