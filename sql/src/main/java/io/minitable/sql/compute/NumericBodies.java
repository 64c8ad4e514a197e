package io.minitable.sql.compute;

import static java.util.Objects.requireNonNull;

import com.google.common.math.DoubleMath;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.Quotient;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Arithmetic;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;

/** Arithmetic on numerics: exact for fixed ones, and in doubles for floating ones. */
public final class NumericBodies {
    /** From here on, a floating numeric is taken to have more than 15 digits. */
    private static final double MOST_SETTLED = 1e14;

    /** Below so many units, a double that is {@link #CLEAR} of a boundary is on the same side as its first 15 digits. */
    private static final double FEW_UNITS = 1e9;

    private static final double CLEAR = 1e-4;

    private NumericBodies() {}

    static void register(JavaBody.Registrar registrar) {
        registrar.specialize("+(numeric, numeric)", call -> operator(call, BigDecimal::add));
        registrar.specialize("-(numeric, numeric)", call -> operator(call, BigDecimal::subtract));
        registrar.specialize("*(numeric, numeric)", call -> operator(call, BigDecimal::multiply));
        registrar.specialize("/(numeric, numeric)", NumericBodies::quotient);
        registrar.specialize(
                "%(numeric, numeric)",
                call -> call.type().isFixedNumeric() ? operator(call, Arithmetic::remainder) : null);
        registrar.specialize(
                "-(numeric)",
                call -> call.type().isFixedNumeric() ? row -> row.decimal(0).negate() : row -> -row.real(0));
        registrar.specialize(
                "abs(numeric)",
                call -> call.type().isFixedNumeric() ? row -> row.decimal(0).abs() : row -> Math.abs(row.real(0)));
        registrar.implement("sign(numeric)", row -> (long) Math.signum(row.real(0)));
        registrar.implement("trim_scale(numeric)", row -> row.real(0));
        registrar.specialize("ceil,floor(numeric)", call -> cut(call, 0));
        registrar.specialize(
                "round,trunc(numeric, int4)",
                call -> call.type().isFixedNumeric()
                                && call.arguments().getLast() instanceof Constant(Integer digits, var _)
                        ? cut(call, digits)
                        : null);
        registrar.specialize(
                "pg_size_pretty(T) T=int8|numeric",
                call -> call.arguments().getFirst().type().isFloatingNumeric()
                        ? null
                        : row -> prettySize(row.decimal(0)));
    }

    private static JavaBody operator(Call call, BinaryOperator<BigDecimal> exact) {
        return call.type().isFixedNumeric()
                ? row -> exact.apply(row.decimal(0), row.decimal(1))
                : FloatBodies.operator(call);
    }

    private static JavaBody quotient(Call call) {
        if (!Quotient.isOfWholeNumbers(call)) {
            return FloatBodies.operator(call);
        }
        int scale = Math.max(
                call.arguments().getFirst().type().scale(),
                call.arguments().getLast().type().scale());
        return row -> FloatBodies.divide(
                row.decimal(0).movePointRight(scale).doubleValue(),
                row.decimal(1).movePointRight(scale).doubleValue());
    }

    /** How a function cuts a numeric, or null if it is none of the four that do. */
    public static @Nullable RoundingMode roundingOf(String function) {
        return switch (function) {
            case "floor" -> RoundingMode.FLOOR;
            case "ceil" -> RoundingMode.CEILING;
            case "trunc" -> RoundingMode.DOWN;
            case "round" -> RoundingMode.HALF_UP;
            default -> null;
        };
    }

    private static JavaBody cut(Call call, int digits) {
        Scalar value = call.arguments().getFirst();
        RoundingMode mode = requireNonNull(roundingOf(call.name()));
        if (Quotient.isCutExactly(value, digits)) {
            return new JavaBody.Over(
                    value.children(), row -> Quotient.cut(row.decimal(0), row.decimal(1), digits, mode));
        } else if (value.type().isFixedNumeric()) {
            return row -> Arithmetic.cut(row.decimal(0), digits, mode);
        } else if (digits < 0 || (digits > 0 && mode == RoundingMode.DOWN)) {
            int scale = Math.max(digits, Quotient.SETTLED_SCALE);
            return row -> Arithmetic.cut(settled(row.real(0)).setScale(scale, RoundingMode.HALF_UP), digits, mode);
        }
        // A double that became a numeric only to be cut seldom needs its digits.
        return value instanceof Cast(Scalar real, var _) && real.type().is(PgType.FLOAT8)
                ? new JavaBody.Over(List.of(real), cutDouble(digits, mode, NumericBodies::digitsOf))
                : cutDouble(digits, mode, NumericBodies::settled);
    }

    /** Cuts the decimal digits that a double stands for, which are slow to find and needed only next to a boundary. */
    static JavaBody cutDouble(int digits, RoundingMode mode, DoubleFunction<BigDecimal> decimal) {
        double unit = Math.pow(10, digits);
        double boundary = mode == RoundingMode.HALF_UP ? 0.5 : 0;
        return row -> {
            double units = row.real(0) * unit;
            return Math.abs(units) < FEW_UNITS && Math.abs(Math.abs(units - Math.rint(units)) - boundary) > CLEAR
                    ? BigDecimal.valueOf(DoubleMath.roundToLong(units, mode), digits)
                    : decimal.apply(row.real(0)).setScale(digits, mode);
        };
    }

    /** The numeric that a cast makes of a double. */
    static BigDecimal digitsOf(double real) {
        return (BigDecimal) Folding.number(real, SqlType.FLOATING_NUMERIC);
    }

    /** The decimal digits that a floating numeric stands for, so that {@code 29 / 100.0 * 100} is 29. */
    static BigDecimal settled(double numeric) {
        JavaBody.Declined.unless(Double.isFinite(numeric));
        return Math.abs(numeric) < MOST_SETTLED ? digitsOf(numeric) : BigDecimal.valueOf(numeric);
    }

    /** Each unit is used up to 10,239 of it. */
    private static String prettySize(BigDecimal bytes) {
        if (bytes.abs().compareTo(BigDecimal.valueOf(10_240)) < 0) {
            return bytes.toPlainString() + " bytes";
        }
        BigInteger halves = bytes.toBigInteger().abs().shiftRight(9);
        int unit = 0;
        for (; unit < 4 && halves.compareTo(BigInteger.valueOf(20_479)) >= 0; unit++) {
            halves = halves.shiftRight(10);
        }
        return (bytes.signum() < 0 ? "-" : "") + halves.add(BigInteger.ONE).shiftRight(1) + " " + "kMGTP".charAt(unit)
                + "B";
    }
}
