package io.minitable.sql.function;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/** Arithmetic on {@code numeric}: exact while the scale is fixed, and in doubles after a division or a root. */
final class NumericFunctions {
    /** A product with a larger scale would leave too few whole digits, so it is computed in doubles. */
    private static final int MAX_PRODUCT_SCALE = 22;

    private NumericFunctions() {}

    static void register(Registry registry) {
        registry.define(
                "+,-(numeric, numeric) numeric",
                NumericFunctions::sumType,
                call -> call.type().isFixedNumeric()
                        ? Registry.sameCall(call.as(call.type()))
                        : FloatArithmetic.sql(call.as(call.type())));
        // Doubles would leave a remainder of nearly the divisor where there is none.
        registry.define(
                "%(numeric, numeric) numeric",
                NumericFunctions::sumType,
                call -> Registry.sameCall(call.as(
                        call.type().isFixedNumeric()
                                ? call.type()
                                : SqlType.numeric(SqlType.MAX_DIGITS, Quotient.SETTLED_SCALE))));
        registry.define("*(numeric, numeric) numeric", NumericFunctions::productType, NumericFunctions::product);
        registry.define("/(numeric, numeric) numeric", NumericFunctions::quotient);

        registry.define("pg_size_pretty(T) text T=int8|numeric", NumericFunctions::prettySize);
        registry.same("-,abs(numeric) $0");
        registry.define("trim_scale(numeric) numeric", "{0}");
        registry.define("sign(numeric) numeric", _ -> SqlType.numeric(1, 0), Registry::sameCall);
        registry.define(
                "ceil,floor(numeric) numeric",
                arguments -> roundedType(arguments.getFirst(), 0),
                NumericFunctions::toWhole);
        registry.alias("round(numeric) numeric", "round", Scalars.integer(0));
        registry.alias("trunc(numeric) numeric", "trunc", Scalars.integer(0));
        registry.define("round,trunc(numeric, int4) numeric", NumericFunctions::roundedType, NumericFunctions::rounded);
        registry.expand("div(numeric, numeric) numeric", NumericFunctions::wholeQuotient);
        for (String signature :
                List.of("sqrt(numeric)", "ln(numeric)", "log(numeric)", "exp(numeric)", "power(numeric, numeric)")) {
            registry.define(signature + " numeric", call -> Builtins.sql(call.as(SqlType.DOUBLE)));
        }
        registry.define(
                "log(numeric, numeric) numeric", call -> call.as(SqlType.DOUBLE).fill("\"/\"(ln({1}), ln({0}))"));
    }

    /** A quotient is rounded, perhaps up to the next whole number, so the remainder is taken off first. */
    private static Scalar wholeQuotient(Typing typing, List<Scalar> arguments) {
        return Scalars.usingAll(arguments, once -> {
            Scalar multiple = typing.call("-", once.getFirst(), typing.call("%", once));
            return typing.call("trunc", typing.call("/", multiple, once.getLast()));
        });
    }

    private static SqlType sumType(List<Scalar> arguments) {
        SqlType widest = Coercions.widest(
                arguments.getFirst().type(), arguments.getLast().type());
        return widest.isFixedNumeric() ? SqlType.numeric(widest.wholeDigits() + 1, widest.scale()) : widest;
    }

    private static SqlType productType(List<Scalar> arguments) {
        SqlType left = arguments.getFirst().type();
        SqlType right = arguments.getLast().type();
        return left.isFixedNumeric() && right.isFixedNumeric() && left.scale() + right.scale() <= MAX_PRODUCT_SCALE
                ? SqlType.numeric(left.wholeDigits() + right.wholeDigits(), left.scale() + right.scale())
                : SqlType.FLOATING_NUMERIC;
    }

    /** DuckDB multiplies in the width of the operands, so one of them is first made as wide as the result. */
    private static String product(Invocation call) {
        if (call.type().isFloatingNumeric()) {
            return FloatArithmetic.sql(call.as(call.type()));
        }
        SqlType wide = new SqlType(
                PgType.NUMERIC, call.type().precision(), call.argument(0).type().scale());
        return call.fill("(" + Literals.cast("{0}", wide) + " * {1})");
    }

    private static String quotient(Invocation call) {
        return Quotient.of(new Scalar.Call("/", call.arguments(), call.type()), Quotient.APPROXIMATED_SCALE)
                .map(exact -> exact.approximate(call.printer()))
                .orElseGet(() -> FloatArithmetic.sql(call.as(SqlType.DOUBLE)));
    }

    private static String toWhole(Invocation call) {
        Scalar value = call.argument(0);
        return Quotient.of(value, 0)
                .map(exact -> exact.cut(call.name(), 0, call.printer()))
                .orElseGet(() -> {
                    String template = value.type().isFixedNumeric()
                            ? "{0}"
                            : "CASE WHEN abs({0}) < 1e9 AND (abs({0} - round({0})) > 1e-4 OR {0} = round({0})) THEN {0} ELSE "
                                    + Casts.settled("{0}") + " END";
                    return call.name() + "("
                            + Template.fill(template, call.printer().apply(unsettled(value))) + ")";
                });
    }

    private static SqlType roundedType(List<Scalar> arguments) {
        return arguments.getLast() instanceof Constant(Integer digits, var _) && digits <= SqlType.MAX_DIGITS
                ? roundedType(arguments.getFirst(), Math.max(digits, 0))
                : SqlType.FLOATING_NUMERIC;
    }

    private static SqlType roundedType(Scalar value, int scale) {
        return SqlType.numeric(
                value.type().isFixedNumeric() ? value.type().wholeDigits() + 1 : SqlType.MAX_DIGITS, scale);
    }

    private static String rounded(Invocation call) {
        int digits = (Integer) call.constant(1);
        Scalar value = call.argument(0);
        if (digits > SqlType.MAX_DIGITS) {
            throw Errors.unsupported("rounding to more than " + SqlType.MAX_DIGITS + " digits");
        }
        Optional<Quotient> exact = Quotient.of(value, digits);
        if (exact.isPresent()) {
            return exact.get().cut(call.name(), digits, call.printer());
        } else if (call.name().equals("round") && digits >= 0) {
            return call.printer().apply(new Scalar.Cast(unsettled(value), call.type()));
        } else if (digits == 0) {
            return toWhole(call);
        }
        int scale = value.type().isFixedNumeric() ? value.type().scale() : Math.max(digits, Quotient.SETTLED_SCALE);
        return call.name() + "("
                + call.printer().apply(new Scalar.Cast(value, SqlType.numeric(SqlType.MAX_DIGITS, scale))) + ", "
                + digits + ")";
    }

    /** Each unit is used up to 10,239 of it. */
    private static String prettySize(Invocation call) {
        StringBuilder sql = new StringBuilder("CASE WHEN abs({0}) < 10240 THEN {1} || ' bytes'");
        BigInteger halfUnit = BigInteger.valueOf(512);
        for (String unit : List.of("kB", "MB", "GB", "TB", "PB")) {
            String halves = "(CAST(trunc({0}) AS HUGEINT) // " + halfUnit + ")";
            sql.append(unit.equals("PB") ? " ELSE " : " WHEN abs" + halves + " < 20479 THEN ")
                    .append("((" + halves + " + sign({0})) // 2) || ' " + unit + "'");
            halfUnit = halfUnit.shiftLeft(10);
        }
        Scalar bytes = call.argument(0);
        String exact = bytes.type().isFloatingNumeric()
                ? Literals.cast(
                        Template.error("0A000", "pg_size_pretty of a small quotient is not supported: round it first"),
                        SqlType.TEXT)
                : call.printer().apply(new Scalar.Cast(bytes, SqlType.TEXT));
        return Template.fill(sql + " END", call.printer().apply(bytes), exact);
    }

    /** A double that became a numeric only to be rounded need not be cut to 15 digits twice. */
    private static Scalar unsettled(Scalar value) {
        return value instanceof Scalar.Cast cast
                        && cast.value().type().is(PgType.FLOAT8)
                        && cast.type().isFloatingNumeric()
                ? new Scalar.Raw(
                        "CASE WHEN abs({0}) < 1e14 THEN {0} ELSE " + Casts.sql("{0}", SqlType.DOUBLE, cast.type())
                                + " END",
                        List.of(cast.value()),
                        cast.type())
                : value;
    }
}
