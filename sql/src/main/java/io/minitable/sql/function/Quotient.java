package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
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
                "({0} // {1}" + correction + ")",
                whole(dividend, scale() + digits, printer),
                whole(divisor, scale(), printer));
        return digits == 0
                ? units
                : "CAST(" + units + " AS DECIMAL(38,0)) * "
                        + BigDecimal.ONE.movePointLeft(digits).toPlainString();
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
