package io.minitable.sql.plan;

import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Set;

/**
 * Variances and standard deviations from a count, a sum and a sum of squares. The formula takes the difference of two
 * nearly equal numbers, so it is only for integers of up to 32 bits, whose squares add up exactly.
 */
final class Spreads {

    private Spreads() {}

    static boolean isMergeable(Aggregate aggregate) {
        return Aggregates.SPREADS.contains(aggregate.name())
                && !aggregate.distinct()
                && Set.of(PgType.INT2, PgType.INT4)
                        .contains(aggregate.arguments().getFirst().type().kind());
    }

    /** The squares are first taken about the integer nearest the mean, exactly, which leaves little to cancel. */
    static Scalar of(Aggregate spread, Scalar count, Scalar sum, Scalar squares) {
        Scalar centre = whole("CAST(round({0}) AS HUGEINT)", Numbers.average(sum, count));
        Scalar rest = whole("CAST({0} AS HUGEINT) - {1} * {2}", sum, centre, count);
        Scalar centred = whole("CAST({0} AS HUGEINT) - {1} * (CAST({2} AS HUGEINT) + {3})", squares, centre, sum, rest);
        String divisor = spread.name().endsWith("_pop") ? "{2}" : "{2} - 1";
        String variance = "(CAST({0} AS DOUBLE) - pow({1}, 2) / nullif({2}, 0)) / nullif(" + divisor + ", 0)";
        return new Scalar.Raw(
                spread.name().startsWith("stddev") ? "sqrt(" + variance + ")" : variance,
                List.of(centred, rest, count),
                spread.type());
    }

    private static Scalar whole(String template, Scalar... arguments) {
        return new Scalar.Raw(template, List.of(arguments), SqlType.numeric(SqlType.MAX_DIGITS, 0));
    }
}
