package io.minitable.estimate;

import io.minitable.estimate.statistics.GroupTail;
import io.minitable.sql.compute.PackedDoubles;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums over the lists of a group's values and weights in the tail. Each value is multiplied by the sign, and counts by how far it then exceeds the
 * sample's extreme. A site's value is an estimate, with a margin of error in place of a weight, and counts only if it exceeds the extreme by more than that.
 * NaN lies infinitely far out on either side.
 *
 * @param reachesZero whether an extreme below zero, or none, is taken for zero
 */
record TailSums(Scalar values, Scalar weights, Scalar sign, Scalar extreme, boolean reachesZero, boolean isOfSites) {
    static final List<Scalar> NONE =
            GroupTail.NONE.numbers().mapToObj(Numbers::real).toList();

    private static final String EXCESS = "greatest(if(isnan(r[1]), 'inf'::DOUBLE, {2} * r[1]) - {3}, 0)";
    private static final Builtin TOTAL = sum("tail total", "r[2] * " + EXCESS, (weight, excess) -> weight * excess);
    private static final Builtin CERTAIN = sum("tail rows", EXCESS, (_, excess) -> excess);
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
            call -> call.fill("list_max(list_transform({0}, lambda r: if(isnan(r), 'inf'::DOUBLE, {1} * r)))"),
            _ -> row -> largestOf(PackedDoubles.valuesOf(row.list(0)), row.real(1)));

    /** Those of a {@link GroupTail}. */
    List<Scalar> components() {
        return List.of(excess(), call(isOfSites ? VARIANCE_OF_SITES : VARIANCE), largest());
    }

    /** Those of several tails, which may show the same rows. */
    static List<Scalar> componentsOf(List<TailSums> tails) {
        return tails.isEmpty()
                ? NONE
                : IntStream.range(0, NONE.size())
                        .mapToObj(i -> greatest(tails, tail -> tail.components().get(i)))
                        .toList();
    }

    static Scalar greatest(List<TailSums> tails, Function<TailSums, Scalar> sum) {
        return tails.stream()
                .map(sum)
                .reduce((one, other) -> Reals.call("greatest", one, other))
                .orElseThrow();
    }

    private Scalar excess() {
        return call(isOfSites ? TOTAL_OF_SITES : TOTAL);
    }

    /** That of the tail's own rows, without those that they stand for. */
    Scalar certainExcess() {
        return call(isOfSites ? TOTAL_OF_SITES : CERTAIN);
    }

    /** The total of a group that has no sampled value, and therefore no more than so many. */
    Scalar totalOfAtMost(Scalar count) {
        return Reals.call("least", excess(), Reals.times(count, Reals.call("greatest", largest(), Reals.ZERO)));
    }

    Scalar largest() {
        return Reals.call("coalesce", new Call(EXTREME, List.of(values, sign), SqlType.DOUBLE), extreme);
    }

    private Scalar call(Builtin sum) {
        Scalar edge = reachesZero ? Reals.call("greatest", extreme, Reals.ZERO) : extreme;
        return new Call(sum, List.of(values, weights, sign, edge), SqlType.DOUBLE);
    }

    private static double signed(double sign, double value) {
        return Double.isNaN(value) ? Double.POSITIVE_INFINITY : sign * value;
    }

    private static Builtin sum(String name, String sql, DoubleBinaryOperator term) {
        return Builtin.ofFinalStep(
                name,
                false,
                call -> call.fill("coalesce(list_sum(list_transform(list_zip({0}, {1}), lambda r: " + sql + ")), 0)"),
                _ -> row -> row.isNull(0) || row.isNull(1) || row.isNull(3)
                        ? 0.0
                        : total(
                                PackedDoubles.valuesOf(row.list(0)),
                                PackedDoubles.valuesOf(row.list(1)),
                                row.real(2),
                                row.real(3),
                                term));
    }

    /** Every term is zero for a value that does not exceed the edge, as most do not. */
    private static double total(
            double[] values, double[] weights, double sign, double edge, DoubleBinaryOperator term) {
        double sum = 0;
        for (int i = 0; i < Math.min(values.length, weights.length); i++) {
            double excess = signed(sign, values[i]) - edge;
            if (!(excess <= 0)) {
                sum += term.applyAsDouble(weights[i], excess);
            }
        }
        return sum;
    }

    private static @Nullable Double largestOf(double[] values, double sign) {
        double largest = Double.NEGATIVE_INFINITY;
        for (double value : values) {
            largest = Math.max(largest, signed(sign, value));
        }
        return values.length == 0 ? null : largest;
    }
}
