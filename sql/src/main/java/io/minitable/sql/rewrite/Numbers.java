package io.minitable.sql.rewrite;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;

/** The arithmetic that merges and scales partial results. */
public final class Numbers {
    private static final String OVERFLOW = "value out of range: overflow";

    private Numbers() {}

    public static Scalar real(double value) {
        return new Constant(value, SqlType.DOUBLE);
    }

    public static boolean isNumber(SqlType type) {
        return isExact(type) || isDouble(type) || type.is(PgType.FLOAT4);
    }

    public static boolean isExact(SqlType type) {
        return type.isInteger() || type.isFixedNumeric();
    }

    private static boolean isDouble(SqlType type) {
        return type.is(PgType.FLOAT8) || type.isFloatingNumeric();
    }

    /** The value in the engine's form of the type, whatever form the engine has computed it in. */
    public static Scalar stored(Scalar value, SqlType type) {
        return FinalFunction.STORED.is(value) && value.type().equals(type)
                ? value
                : FinalFunction.STORED.call(type, value);
    }

    /** A formula that takes the place of an expression of this type. The calls around it were chosen for that type. */
    public static Scalar typedAs(Scalar formula, SqlType type) {
        return formula.type().equals(type) ? formula : stored(formula, type);
    }

    /** The total times a weight of at least 1: exactly if that is whole, and otherwise as a double. */
    public static Scalar scaled(Scalar total, BigDecimal weight) {
        return weight.scale() <= 0
                ? FinalFunction.SCALED.call(total.type(), total, new Constant(weight.longValueExact(), SqlType.BIGINT))
                : FinalFunction.SCALED.call(
                        isExact(total.type()) || total.type().is(PgType.FLOAT4) ? SqlType.DOUBLE : total.type(),
                        total,
                        real(weight.doubleValue()));
    }

    /** The first value where the condition is true, and elsewhere the second. */
    public static Scalar choice(Scalar condition, Scalar value, Scalar otherwise) {
        return FinalFunction.IF.call(value.type(), condition, value, otherwise);
    }

    /** The value where the condition is true, and elsewhere NULL. */
    public static Scalar onlyIf(Scalar condition, Scalar value) {
        return choice(condition, value, new Constant(null, value.type()));
    }

    /** 1 where the condition is true, and 0 where it is false. */
    public static Scalar indicator(Scalar condition) {
        return stored(condition, SqlType.INTEGER);
    }

    public static Scalar whole(long value) {
        return new Constant(value, SqlType.BIGINT);
    }

    public static Scalar orZero(Scalar count) {
        return FinalFunction.OR_ZERO.call(count.type(), count);
    }

    public static Scalar average(Scalar sum, Scalar count) {
        return Reals.over(sum, count);
    }

    /** The exact square of an integer of up to 32 bits, or of a fixed numeric. */
    public static Scalar square(Scalar value) {
        SqlType type = value.type();
        if (type.isInteger()) {
            Scalar wide = Scalars.cast(value, SqlType.BIGINT);
            return Scalars.call("*", wide, wide);
        }
        return PlanFunction.EXACT_PRODUCT.call(SqlType.numeric(SqlType.MAX_DIGITS, 2 * type.scale()), value, value);
    }

    /** Any number as a double, in a form that can run beside the rows. */
    public static Scalar asDouble(Scalar number) {
        return number.type().is(PgType.FLOAT8) ? number : new Scalar.Cast(number, SqlType.DOUBLE);
    }

    /** The total, which has overflowed if it is not finite. */
    static Scalar finite(Scalar total) {
        return FinalFunction.FINITE.call(total.type(), total);
    }

    /** Whether it may fail in a way that a more careful run mends. */
    static boolean isTestOfTotal(Scalar scalar) {
        return FinalFunction.FINITE.is(scalar);
    }

    /** As {@link #finite}, unless there are infinities among the values. */
    public static Scalar finiteUnless(Scalar total, Scalar infinities) {
        return choice(Reals.compare(infinities, ">", 0), total, finite(total));
    }

    /** The total without the wrappers above, none of which changes the order of two totals. */
    public static Scalar unscaled(Scalar total) {
        return isTestOfTotal(total)
                        || FinalFunction.STORED.is(total)
                        || FinalFunction.SCALED.is(total)
                        || FinalFunction.UNROUNDED.is(total)
                        || FinalFunction.OR_ZERO.is(total)
                ? unscaled(total.children().getFirst())
                : total;
    }

    /** What the total is times its {@link #unscaled} self. */
    public static double weightOf(Scalar total) {
        if (unscaled(total).equals(total)) {
            return 1;
        }
        double own =
                FinalFunction.SCALED.is(total) && total.children().getLast() instanceof Constant(Number weight, var _)
                        ? weight.doubleValue()
                        : 1;
        return own * weightOf(total.children().getFirst());
    }

    public static boolean isOverflow(MinitableException failure) {
        return failure.is(SqlState.NUMERIC_OUT_OF_RANGE) && failure.getMessage().equals(OVERFLOW);
    }
}
