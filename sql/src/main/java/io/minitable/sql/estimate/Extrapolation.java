package io.minitable.sql.estimate;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.function.Function;

/** Limits how far a distinct count is taken beyond the values that were seen. */
final class Extrapolation {
    /** How many times its low bound a count's high one may be. */
    private static final int WIDEST = 16;

    private Extrapolation() {}

    /** No group has more values than its table. One that was seen to have more proves the survey of that table wrong. */
    static Scalar atMost(Scalar count, Scalar seen, long inTable) {
        return new Scalar.Raw(
                "CAST(CASE WHEN {1} <= {2} AND {0} > {2} THEN {2} ELSE {0} END AS BIGINT)",
                List.of(count, seen, new Constant(inTable, SqlType.BIGINT)), count.type());
    }

    /** An estimate that fails the query if tables with far more values and with far fewer would give the same sample. */
    static Scalar unlessUnbounded(Function<Side, Scalar> count, Scalar seen) {
        Scalar estimate = count.apply(Side.ESTIMATE);
        return new Scalar.Raw(
                "CASE WHEN {1} >= %d AND {3} / %d > {2} THEN error(%s) ELSE {0} END"
                        .formatted(ThinGroups.ROWS, WIDEST, Refusal.TOO_FEW_REPEATS.raised()),
                List.of(estimate, seen, count.apply(Side.LOW), count.apply(Side.HIGH)),
                estimate.type());
    }
}
