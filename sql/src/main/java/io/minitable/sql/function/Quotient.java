package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Arithmetic;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.function.Function;

/**
 * A division of two fixed numerics. Its own value is a double, but when it is rounded straight away, that is
 * done in whole numbers and so agrees with PostgreSQL in every digit.
 */
public record Quotient(Scalar dividend, Scalar divisor) {
    /** With more, the whole numbers would overflow for ordinary values. */
    private static final int MAX_SCALE = 12;

    private static final int BIGINT_DIGITS = 18;

    /** A quotient that could be cut to this scale in whole numbers is also approximated from them. */
    static final int APPROXIMATED_SCALE = 6;

    /** The scale at which a floating numeric is made fixed, for what only decimals do right. */
    public static final int SETTLED_SCALE = 15;

    /**
     * PostgreSQL first rounds a quotient to 16 digits or so. That moves it by less than one part in this many, and so cannot carry it across
     * a boundary while the dividend, counted in units of the last place, is smaller.
     */
    public static final long ONCE_ROUNDED = 10_000_000_000_000_000L;

    private static final int ONCE_ROUNDED_DIGITS = 16;

    static Optional<Quotient> of(Scalar value) {
        return value instanceof Scalar.Call call
                        && call.name().equals("/")
                        && call.arguments().stream()
                                .allMatch(operand -> operand.type().isFixedNumeric()
                                        && operand.type().scale() <= MAX_SCALE)
                ? Optional.of(new Quotient(
                        call.arguments().getFirst(), call.arguments().getLast()))
                : Optional.empty();
    }

    /** The quotient that a value is, if it can be cut to this scale in whole numbers. */
    static Optional<Quotient> of(Scalar value, int scale) {
        return of(value).filter(quotient -> scale >= 0 && quotient.scale() + scale <= MAX_SCALE);
    }

    public static boolean isCutExactly(Scalar value, int scale) {
        return of(value, scale).isPresent();
    }

    /** Whether the value is a quotient whose double is that of its two operands without their points. */
    public static boolean isOfWholeNumbers(Scalar value) {
        return isCutExactly(value, APPROXIMATED_SCALE);
    }

    /** The value of a quotient that is cut straight away. The operands have the scales of their types. */
    public static BigDecimal cut(BigDecimal dividend, BigDecimal divisor, int digits, RoundingMode mode) {
        int unitDigits = dividend.precision() + Math.max(0, divisor.scale() - dividend.scale()) + digits;
        return unitDigits <= ONCE_ROUNDED_DIGITS && divisor.signum() != 0
                ? dividend.divide(divisor, digits, mode)
                : Arithmetic.divide(dividend, divisor).setScale(digits, mode);
    }

    private int scale() {
        return Math.max(dividend.type().scale(), divisor.type().scale());
    }

    /** Doubles hold the whole numbers exactly, so {@code 0.3 / 0.1} is 3 and not just under it. */
    String approximate(Function<Scalar, String> printer) {
        return Template.fill(
                "\"/\"(CAST({0} AS DOUBLE), CAST({1} AS DOUBLE))",
                whole(dividend, scale(), printer), whole(divisor, scale(), printer));
    }

    /** {@code function} is one of floor, ceil, trunc and round. */
    String cut(String function, int digits, Function<Scalar, String> printer) {
        String remainder = "({0} % {1})";
        String direction = "sign" + remainder + " * sign({1})";
        String correction = switch (function) {
            case "floor" -> " - CAST(" + direction + " < 0 AS INTEGER)";
            case "ceil" -> " + CAST(" + direction + " > 0 AS INTEGER)";
            case "round" ->
                " + CAST(abs" + remainder + " >= abs({1}) - abs" + remainder + " AS INTEGER) * " + direction;
            default -> "";
        };
        String units = Template.fill(
                unlessRoundedTwice(function, digits, "({0} // {1}" + correction + ")"),
                whole(dividend, scale() + digits, printer),
                whole(divisor, scale(), printer));
        return digits == 0
                ? units
                : "CAST(" + units + " AS DECIMAL(38,0)) * "
                        + BigDecimal.ONE.movePointLeft(digits).toPlainString();
    }

    /** Where a huge dividend is next to a whole or a half unit, the quotient is worked out from a recipe. */
    private String unlessRoundedTwice(String function, int digits, String template) {
        int wholeDigits = dividend.type().wholeDigits() + scale() + digits;
        if (wholeDigits <= ONCE_ROUNDED_DIGITS) {
            return template;
        }
        String past = "(abs({0} % {1}) * 2 % abs({1}))";
        String recipe =
                "CAST({0} AS VARCHAR) || 'E-%d;%d;round;' || CAST({1} AS VARCHAR) || 'E-%d;%d;round;/;1E%d;*;%s'"
                        .formatted(
                                scale() + digits,
                                dividend.type().scale(),
                                scale(),
                                divisor.type().scale(),
                                digits,
                                function.matches("floor|ceil") ? function : "0;" + function);
        return "CASE WHEN abs({0}) < " + ONCE_ROUNDED + " THEN " + template + " WHEN least(" + past + ", abs({1}) - "
                + past
                + ") > abs({0}) // " + ONCE_ROUNDED + " THEN " + template + " ELSE CAST("
                + JavaFunction.NUMERIC.sql(recipe)
                + " AS " + (wholeDigits <= BIGINT_DIGITS ? "BIGINT" : "HUGEINT") + ") END";
    }

    /** The value with its point moved to the right. Dashboards bucket every row by its epoch, so that has a short way. */
    private static String whole(Scalar value, int shift, Function<Scalar, String> printer) {
        String type = value.type().wholeDigits() + shift <= BIGINT_DIGITS ? "BIGINT" : "HUGEINT";
        int scale = value.type().scale();
        String digits = switch (value) {
            case Scalar.Cast cast when cast.value().type().isInteger() && scale == 0 -> printer.apply(cast.value());
            case Scalar.Call call
            when TimeFields.isEpochOfTimestamp(call) ->
                "epoch_us(" + printer.apply(call.arguments().getLast()) + ")";
            case Scalar wide
            when scale > 0 && wide.type().precision() + scale >= SqlType.MAX_DIGITS ->
                "replace(CAST(" + printer.apply(wide) + " AS VARCHAR), '.', '')";
            default ->
                printer.apply(
                        scale == 0
                                ? value
                                : Scalars.call(
                                        "*",
                                        value,
                                        Scalars.constant(BigDecimal.TEN.pow(scale), SqlType.FLOATING_NUMERIC)));
        };
        return "(CAST(" + digits + " AS " + type + ")"
                + (shift == scale ? "" : " * " + BigInteger.TEN.pow(shift - scale)) + ")";
    }
}
