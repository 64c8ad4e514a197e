package io.minitable.planner;

import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;

/** Values as whole numbers in the same order, which shards can count: a price in cents, or the time between two others in microseconds. */
final class WholeUnits {
    private static final Scalar DAY = Numbers.whole(Interval.DAY_MICROS);

    private WholeUnits() {}

    /** Other intervals cannot be made again from their length: a month is as long as 30 days. */
    static boolean canCount(Scalar value) {
        if (value.type().isFixedNumeric()) {
            return ValueCounts.hasCodes(value.type());
        }
        return value instanceof Call call
                && call.name().equals("-")
                && call.arguments().stream()
                        .allMatch(time ->
                                time.type().is(PgType.TIMESTAMP) || time.type().is(PgType.TIMESTAMPTZ));
    }

    static Scalar of(Scalar value) {
        if (value.type().is(PgType.INTERVAL)) {
            return Scalars.call(
                    "+", Scalars.call("*", Scalars.call("days part", value), DAY), Scalars.call("micros part", value));
        }
        int scale = value.type().scale();
        return new Scalar.Cast(times(value, BigDecimal.TEN.pow(scale), scale), SqlType.BIGINT);
    }

    static Scalar valueOf(Scalar units, SqlType type) {
        if (type.is(PgType.INTERVAL)) {
            return Scalars.call(
                    "interval of", Numbers.whole(0), Scalars.call("/", units, DAY), Scalars.call("%", units, DAY));
        }
        return times(
                new Scalar.Cast(units, SqlType.numeric(type.precision(), 0)),
                BigDecimal.valueOf(1, type.scale()),
                type.scale());
    }

    private static Scalar times(Scalar number, BigDecimal factor, int scale) {
        var constant =
                new Constant(factor, SqlType.numeric(Math.max(factor.precision(), factor.scale()), factor.scale()));
        return PlanFunction.EXACT_PRODUCT.call(SqlType.numeric(SqlType.MAX_DIGITS, scale), number, constant);
    }
}
