package io.minitable.sql.estimate;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.function.DoubleBinaryOperator;

/** The components of a {@link io.minitable.sql.statistics.GroupTail}, from the lists of a group's values and weights in the tail. */
final class TailSums {
    private static final String EXCESS = "greatest({2} * r[1] - {3}, 0)";
    private static final Builtin TOTAL = sum("tail total", "r[2] * " + EXCESS, (weight, excess) -> weight * excess);
    private static final Builtin VARIANCE = sum(
            "tail variance",
            "r[2] * (r[2] - 1) * pow(" + EXCESS + ", 2)",
            (weight, excess) -> weight * (weight - 1) * (excess * excess));
    /** A site that only just stands out had an even chance of that, and counts twice. One that is far out counts once. */
    private static final Builtin TOTAL_OF_SITES = sum(
            "sites total",
            "if(%1$s > r[2], %1$s + r[2] * r[2] / nullif(%1$s, 0), 0)".formatted(EXCESS),
            (margin, excess) -> excess > margin ? excess + margin * margin / excess : 0);

    /** A margin is up to three standard errors. */
    private static final Builtin VARIANCE_OF_SITES = sum(
            "sites variance",
            "if(" + EXCESS + " > r[2], r[2] * r[2] / 9, 0)",
            (margin, excess) -> excess > margin ? margin * margin / 9 : 0);

    private static final Builtin EXTREME = Builtin.ofFinalStep(
            "tail extreme",
            true,
            call -> call.fill("list_max(list_transform({0}, lambda r: {1} * r))"),
            _ -> row -> row.list(0).stream()
                    .map(value -> row.real(1) * (Double) value)
                    .max(Double::compare)
                    .orElse(null));

    private TailSums() {}

    /** Each value is multiplied by the sign. It counts by how far it then exceeds the sample's extreme, and zero if the sample reaches that. A site's value is an estimate, with a margin of error in place of a weight, and counts only if it exceeds the extreme by more than that. */
    static List<Scalar> of(
            Scalar values, Scalar weights, Scalar sign, Scalar extreme, boolean reachesZero, boolean isOfSites) {
        List<Scalar> operands =
                List.of(values, weights, sign, reachesZero ? Reals.call("greatest", extreme, Reals.ZERO) : extreme);
        return List.of(
                new Call(isOfSites ? TOTAL_OF_SITES : TOTAL, operands, SqlType.DOUBLE),
                new Call(isOfSites ? VARIANCE_OF_SITES : VARIANCE, operands, SqlType.DOUBLE),
                Reals.call("coalesce", new Call(EXTREME, List.of(values, sign), SqlType.DOUBLE), extreme));
    }

    private static Builtin sum(String name, String sql, DoubleBinaryOperator term) {
        return Builtin.ofFinalStep(
                name,
                false,
                call -> call.fill("coalesce(list_sum(list_transform(list_zip({0}, {1}), lambda r: " + sql + ")), 0)"),
                _ -> row -> {
                    double sum = 0;
                    int count = row.isNull(0) || row.isNull(1) || row.isNull(3)
                            ? 0
                            : Math.min(row.list(0).size(), row.list(1).size());
                    for (int i = 0; i < count; i++) {
                        double excess =
                                Math.max(row.real(2) * (Double) row.list(0).get(i) - row.real(3), 0);
                        sum += term.applyAsDouble((Double) row.list(1).get(i), excess);
                    }
                    return sum;
                });
    }
}
