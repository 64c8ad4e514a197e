package io.minitable.planner;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.types.SqlType;

/** Computes a count, a sum or an extreme of rows that are all equal, from one of them and their number. */
final class EqualRows {
    private EqualRows() {}

    static Scalar aggregate(Aggregate partial, Scalar rowCount) {
        Scalar value = rowCount;
        for (Scalar argument : partial.arguments()) {
            value = switch (partial.name()) {
                case "count" -> Numbers.choice(Scalars.call("is null", argument), Numbers.whole(0), rowCount);
                case "sum" -> Numbers.stored(times(argument, rowCount), partial.type());
                default -> Numbers.stored(argument, partial.type());
            };
        }
        return partial.filter() == null ? value : Numbers.onlyIf(partial.filter(), value);
    }

    private static Scalar times(Scalar number, Scalar count) {
        if (count.equals(Numbers.whole(1))) {
            return number;
        } else if (!Numbers.isExact(number.type())) {
            return Reals.times(number, count);
        }
        SqlType wide = SqlType.numeric(
                SqlType.MAX_DIGITS,
                number.type().isInteger() ? 0 : number.type().scale());
        return PlanFunction.EXACT_PRODUCT.call(
                wide, Numbers.stored(number, wide), Numbers.stored(count, SqlType.numeric(18, 0)));
    }
}
