package io.minitable.planner;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.Set;

/**
 * Variances and standard deviations from a count, a sum and a sum of squares. The formula takes the difference of two
 * nearly equal numbers, so it is only for integers of up to 32 bits, whose squares add up exactly.
 */
final class Spreads {

    private static final SqlType WHOLE = SqlType.numeric(SqlType.MAX_DIGITS, 0);

    private Spreads() {}

    static boolean isMergeable(Aggregate aggregate) {
        return Aggregates.SPREADS.contains(aggregate.name())
                && !aggregate.distinct()
                && Set.of(PgType.INT2, PgType.INT4)
                        .contains(aggregate.arguments().getFirst().type().kind());
    }

    /** The squares are first taken about the integer nearest the mean, exactly, which leaves little to cancel. */
    static Scalar of(Aggregate spread, Scalar count, Scalar sum, Scalar squares) {
        Scalar centre = Numbers.stored(Numbers.average(sum, count), WHOLE);
        Scalar total = Numbers.stored(sum, WHOLE);
        Scalar rest = Scalars.call("-", total, Scalars.call("*", centre, count));
        Scalar centred = Scalars.call("-", squares, Scalars.call("*", centre, Scalars.call("+", total, rest)));
        Scalar variance = Reals.over(
                Reals.minus(centred, Reals.over(Reals.squared(rest), count)),
                spread.name().endsWith("_pop") ? count : Reals.minus(count, Reals.ONE));
        return Numbers.stored(
                spread.name().startsWith("stddev") ? Reals.call("sqrt", variance) : variance, spread.type());
    }
}
