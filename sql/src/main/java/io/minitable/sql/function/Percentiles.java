package io.minitable.sql.function;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Raw;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The percentiles that DuckDB's own aggregates would get wrong. */
public final class Percentiles {
    /** A multiple of one part in this many is multiplied by a count of rows without rounding. */
    private static final double EXACT_PARTS = 1024;

    /** Moves a fraction past a whole row that it all but equals, and no further, for up to a trillion rows. */
    private static final double NUDGE = 1e-13;

    private static final String FRACTION = "CASE WHEN %1$s < 0 OR %1$s > 1 THEN "
            + Template.error("22003", "percentile value is not between 0 and 1") + " ELSE %1$s END";

    private static final String AT_RANK =
            "list_extract(sorted, CAST(ceil(" + FRACTION + " * len(sorted)) AS BIGINT) + CAST(%1$s = 0 AS BIGINT))";

    private static final String BETWEEN =
            "invoke(lambda place: invoke(lambda below, above: CASE WHEN place = floor(place) THEN below ELSE below + (place - floor(place)) * (above - below) END,"
                    + " sorted[CAST(floor(place) AS BIGINT) + 1], sorted[CAST(ceil(place) AS BIGINT) + 1]), " + FRACTION
                    + " * (len(sorted) - 1))";

    private Percentiles() {}

    /** Another expression for the aggregate, if it needs one. */
    public static Optional<Scalar> rewritten(Aggregate aggregate) {
        if (aggregate.name().equals("percentile_cont") && aggregate.type().is(PgType.INTERVAL)) {
            return Optional.of(betweenIntervals(aggregate));
        } else if (aggregate.name().equals("percentile_cont")) {
            return Optional.of(aggregate)
                    .filter(_ -> isOfRows(aggregate.arguments().getFirst()))
                    .map(_ -> fromSortedList(aggregate, BETWEEN));
        } else if (!aggregate.name().equals("percentile_disc")) {
            return Optional.empty();
        }
        List<Double> fractions = constants(aggregate.arguments().getFirst()).toList();
        if (fractions.isEmpty() || !fractions.stream().allMatch(fraction -> fraction > 0 && fraction <= 1)) {
            return Optional.of(fromSortedList(aggregate, AT_RANK));
        }
        return fractions.stream().allMatch(Percentiles::ranksAlike)
                ? Optional.empty()
                : Optional.of(corrected(aggregate, fractions));
    }

    /** A percentile for each fraction, if the aggregate has an array of valid constant ones; otherwise none. */
    public static List<Aggregate> separately(Aggregate aggregate) {
        if (!aggregate.name().startsWith("percentile_")
                || !aggregate.arguments().getFirst().type().kind().isArray()) {
            return List.of();
        }
        List<Double> fractions = constants(aggregate.arguments().getFirst()).toList();
        return fractions.stream()
                .filter(_ -> fractions.stream().allMatch(fraction -> fraction >= 0 && fraction <= 1))
                .map(fraction -> new Aggregate(
                        aggregate.name(),
                        List.of(new Constant(fraction, SqlType.DOUBLE)),
                        false,
                        aggregate.filter(),
                        aggregate.order(),
                        aggregate.side(),
                        aggregate.type().element()))
                .toList();
    }

    /** Asks for a fraction just below each and one just above it, so that the row does not depend on how DuckDB rounds. */
    private static Scalar corrected(Aggregate aggregate, List<Double> fractions) {
        String asked = fractions.stream()
                .flatMap(fraction -> Stream.of(Math.max(fraction - NUDGE, 0), Math.min(fraction + NUDGE, 1)))
                .map(Percentiles::literal)
                .collect(joining(", ", "[", "]"));
        Scalar candidates = overValues(
                aggregate,
                "percentile_disc(" + asked + ") WITHIN GROUP (ORDER BY %s"
                        + (aggregate.order().getFirst().descending() ? " DESC" : "") + ")%s");
        String picks = IntStream.range(0, fractions.size())
                .mapToObj(index -> "list_extract(found, %2$d + CAST(%1$s * n > round(%1$s * n) AS BIGINT))"
                        .formatted(literal(fractions.get(index)), 2 * index + 1))
                .collect(joining(", "));
        boolean several = aggregate.arguments().getFirst().type().kind().isArray();
        // DuckDB fails on some aggregates in the body of a lambda, so both are passed in.
        return new Raw(
                "invoke(lambda found, n: " + (several ? "CASE WHEN n > 0 THEN [" + picks + "] END" : picks)
                        + ", {0}, {1})",
                List.of(candidates, overValues(aggregate, "count(%s)%s")),
                aggregate.type());
    }

    private static String literal(double fraction) {
        return Literals.of(new Constant(fraction, SqlType.DOUBLE));
    }

    /** Right for any fraction, but several times slower. */
    private static Scalar fromSortedList(Aggregate aggregate, String pick) {
        Scalar fraction = fractionOf(aggregate);
        return new Raw(
                "invoke(lambda sorted, asked: "
                        + (fraction.type().kind().isArray()
                                ? "CASE WHEN len(sorted) > 0 THEN list_transform(asked, lambda part: "
                                        + pick.formatted("part") + ") END"
                                : pick.formatted("asked"))
                        + ", {0}, {1})",
                List.of(sorted(aggregate), fraction),
                aggregate.type());
    }

    /** Both take row {@code ceil(f × n)}, but DuckDB ignores a tiny excess over a whole number. */
    private static boolean ranksAlike(double fraction) {
        return fraction * EXACT_PARTS % 1 == 0;
    }

    /** NaN stands for a fraction that is NULL or not a constant. */
    private static Stream<Double> constants(Scalar fractions) {
        return switch (fractions) {
            case Constant(Number fraction, var _) -> Stream.of(fraction.doubleValue());
            case Constant(List<?> all, var _) ->
                all.stream().map(each -> each instanceof Number fraction ? fraction.doubleValue() : Double.NaN);
            case Scalar.Cast cast when cast.type().is(PgType.FLOAT8_ARRAY) -> constants(cast.value());
            case Scalar.Call call
            when call.name().equals("array") -> call.arguments().stream().flatMap(Percentiles::constants);
            default -> Stream.of(Double.NaN);
        };
    }

    /** Months, days and hours are interpolated apart, so that 24 hours do not become a day. */
    private static Scalar betweenIntervals(Aggregate aggregate) {
        String place = "(" + FRACTION.formatted("{1}") + " * (len({0}) - 1))";
        String below = "list_extract({0}, CAST(floor(" + place + ") AS BIGINT) + 1)";
        String above = "list_extract({0}, CAST(ceil(" + place + ") AS BIGINT) + 1)";
        return new Raw(
                "(" + above + " - " + below + ") * (" + place + " - floor(" + place + ")) + " + below,
                List.of(sorted(aggregate), fractionOf(aggregate)),
                aggregate.type());
    }

    private static boolean isOfRows(Scalar fraction) {
        return Scalars.contains(fraction, part -> part instanceof Scalar.Variable || part instanceof Scalar.Subquery);
    }

    /** One that is computed from a group's keys is the same in all its rows. Naming their values keeps the aggregate out of any outer query. */
    private static Scalar fractionOf(Aggregate aggregate) {
        Scalar fraction = aggregate.arguments().getFirst();
        return isOfRows(fraction)
                ? new Raw(
                        "arg_min({0}, {1} IS NULL)",
                        List.of(fraction, aggregate.order().getFirst().value()), fraction.type())
                : fraction;
    }

    private static Scalar sorted(Aggregate aggregate) {
        String direction = aggregate.order().getFirst().descending() ? "'DESC'" : "'ASC'";
        Scalar values = overValues(aggregate, "list(%s)%s");
        return new Raw(
                "list_filter(list_sort({0}, " + direction + "), lambda item: item IS NOT NULL)",
                List.of(values),
                values.type());
    }

    /** The layout has a place for the aggregate's values, and one for its filter. */
    private static Scalar overValues(Aggregate aggregate, String layout) {
        Scalar value = aggregate.order().getFirst().value();
        Scalar filter = aggregate.filter();
        return new Raw(
                String.format(layout, Literals.cast("{0}", value.type()), filter == null ? "" : " FILTER (WHERE {1})"),
                filter == null ? List.of(value) : List.of(value, filter),
                SqlType.of(PgType.UNKNOWN));
    }
}
