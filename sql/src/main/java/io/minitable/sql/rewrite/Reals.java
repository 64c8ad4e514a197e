package io.minitable.sql.rewrite;

import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Builds the formulas of estimates and their checks. An operand may be any number or a truth, and is taken as a double. A result
 * that overflows is infinite, which opens a bound and fails no query.
 */
public final class Reals {
    public static final Scalar ZERO = Numbers.real(0);
    public static final Scalar ONE = Numbers.real(1);

    private Reals() {}

    public static Scalar of(Scalar number) {
        if (number instanceof Constant(Number value, var _)) {
            return Numbers.real(value.doubleValue());
        }
        return number instanceof Call && number.type().is(PgType.FLOAT8)
                ? number
                : Numbers.stored(number, SqlType.DOUBLE);
    }

    public static Scalar plus(Scalar one, Scalar other) {
        return PlanFunction.SUM.call(SqlType.DOUBLE, of(one), of(other));
    }

    public static Scalar minus(Scalar one, Scalar other) {
        return PlanFunction.DIFFERENCE.call(SqlType.DOUBLE, of(one), of(other));
    }

    public static Scalar times(Scalar one, Scalar other) {
        return PlanFunction.PRODUCT.call(SqlType.DOUBLE, of(one), of(other));
    }

    /** NULL if the divisor is zero. */
    public static Scalar over(Scalar dividend, Scalar divisor) {
        return FinalFunction.RATIO.call(SqlType.DOUBLE, dividend, divisor);
    }

    public static Scalar squared(Scalar number) {
        return PlanFunction.POWER.call(SqlType.DOUBLE, of(number), Numbers.real(2));
    }

    /** A built-in function of doubles, such as {@code sqrt}, {@code least} or {@code coalesce}. */
    public static Scalar call(String function, Scalar... operands) {
        return new Call(function, Stream.of(operands).map(Reals::of).toList(), SqlType.DOUBLE);
    }

    public static Scalar compare(Scalar one, String operator, Scalar other) {
        return new Call(operator, List.of(of(one), of(other)), SqlType.BOOLEAN);
    }

    public static Scalar compare(Scalar one, String operator, double other) {
        return compare(one, operator, Numbers.real(other));
    }
}
