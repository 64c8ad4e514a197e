package io.minitable.sql.function;

import static io.minitable.sql.function.FloatArithmetic.OVERFLOW;
import static io.minitable.sql.function.FloatArithmetic.UNDERFLOW;

import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigInteger;
import java.util.List;

/** Arithmetic on integers and floats. */
final class MathFunctions {
    private static final String INTEGERS = " T=int2|int4|int8";
    private static final String FLOATS = " T=float4|float8";

    private static final String RADIANS_PER_DEGREE = "1.7453292519943295e-2";

    private MathFunctions() {}

    static void register(Registry registry) {
        integers(registry);
        floats(registry);
        registry.expand("+(T) T T=int2|int4|int8|numeric|float4|float8", (_, arguments) -> arguments.getFirst());
        // Over samples these are rewritten. Anywhere else, a value is its own bound.
        registry.defineLenient("minitable_low,minitable_high(any) $0", call -> call.fill("{0}"));
        registry.alias("@(T) T T=int2|int4|int8|numeric|float4|float8", "abs");
        registry.alias("mod(T, T) T T=int2|int4|int8|numeric", "%");
        registry.alias("^,pow(T, T) T T=float8|numeric", "power");
        registry.alias("ceiling(T) T T=float8|numeric", "ceil");
        registry.alias("log10(T) T T=float8|numeric", "log");
        registry.alias("|/(float8) float8", "sqrt");
        registry.alias("||/(float8) float8", "cbrt");
        registry.define(
                "width_bucket(T, T, T, int4) int4 T=float8|numeric",
                call -> Template.fill(
                        "CASE WHEN {3} <= 0 THEN " + Template.error("2201G", "count must be greater than zero")
                                + " WHEN {1} = {2} THEN "
                                + Template.error("2201G", "lower bound cannot equal upper bound")
                                + " WHEN {0} + {1} + {2} + {3} IS NOT NULL THEN least(greatest(floor("
                                + (call.argument(0).type().is(PgType.NUMERIC)
                                        ? Casts.settled("\"/\"({3} * ({0} - {1}), {2} - {1})")
                                        : "{3} * \"/\"({0} - {1}, {2} - {1})")
                                + ") + 1, 0), {3} + 1) END",
                        call.as(SqlType.DOUBLE).sql()));
    }

    /** A query replaces both as it is planned. Anywhere else, as in a column's default, all is exact. */
    static void registerPrecision(Registry registry) {
        registry.define("minitable_error(float8) float8", "CASE WHEN {0} IS NOT NULL THEN CAST(0 AS DOUBLE) END");
        registry.define("minitable_rate() float8", "CAST(1 AS DOUBLE)");
    }

    private static void integers(Registry registry) {
        registry.same("+,-,*,&,|(T, T) T" + INTEGERS, "-,~,abs(T) T" + INTEGERS, "gcd,lcm(T, T) T T=int4|int8");
        registry.define("/(T, T) T" + INTEGERS, "({0} // {1})");
        registry.define("%(T, T) T" + INTEGERS, MathFunctions::remainder);
        registry.define("#(T, T) T" + INTEGERS, "xor({0}, {1})");
        registry.define("<<,>>(T, int4) T" + INTEGERS, MathFunctions::shift);
    }

    private static void floats(Registry registry) {
        for (String operands : List.of("(T, T) T" + FLOATS, "(float4, float8) float8", "(float8, float4) float8")) {
            registry.define("+,-,*,/" + operands, FloatArithmetic::sql);
        }
        registry.same(
                "-,abs(T) T" + FLOATS,
                "pi,random() float8",
                "atan2(float8, float8) float8",
                "ceil,floor,trunc,sqrt,cbrt,ln,sin,cos,tan,cot,asin,acos,atan,sinh,cosh,tanh,asinh(float8) float8");
        registry.define("degrees(float8) float8", FloatArithmetic.checked("\"/\"({0}, " + RADIANS_PER_DEGREE + ")"));
        registry.define("radians(float8) float8", FloatArithmetic.checked("({0} * " + RADIANS_PER_DEGREE + ")"));
        registry.define("round(float8) float8", "round_even({0}, 0)");
        registry.define("sign(float8) float8", "CAST(sign({0}) AS DOUBLE)");
        registry.define("log(float8) float8", "log10({0})");
        registry.define(
                "exp(float8) float8",
                "CASE WHEN isfinite({0}) AND {0} > 709.782712893384 THEN " + OVERFLOW
                        + " WHEN isfinite({0}) AND {0} < -745.1332191019411 THEN " + UNDERFLOW + " ELSE exp({0}) END");
        registry.define(
                "power(float8, float8) float8",
                "CASE WHEN {0} < 0 AND {1} <> floor({1}) THEN "
                        + Template.error(
                                "2201F", "a negative number raised to a non-integer power yields a complex result")
                        + " WHEN isinf(pow({0}, {1})) AND isfinite({0} + {1}) THEN " + OVERFLOW
                        + " WHEN pow({0}, {1}) = 0 AND {0} <> 0 AND isfinite({0} + {1}) THEN " + UNDERFLOW
                        + " ELSE pow({0}, {1}) END");
    }

    /** DuckDB fails on the least integer modulo -1. */
    private static String remainder(Invocation call) {
        return call.fill(
                call.argument(1) instanceof Constant(Number divisor, var _) && divisor.longValue() != -1
                        ? "({0} % {1})"
                        : "({0} % CASE WHEN {1} = -1 THEN -{1} ELSE {1} END)");
    }

    /** Bits that are shifted out are lost, where DuckDB would fail. */
    private static String shift(Invocation call) {
        int bits = call.type().kind().lengthBytes() * Byte.SIZE;
        String count = "({1} & " + (Math.max(bits, Integer.SIZE) - 1) + ")";
        BigInteger half = BigInteger.TWO.pow(bits - 1);
        return call.fill(
                call.name().equals(">>")
                        ? "({0} >> " + count + ")"
                        : "((({0} * (CAST(1 AS HUGEINT) << " + count + ") + " + half + ") & "
                                + BigInteger.TWO.pow(bits).subtract(BigInteger.ONE) + ") - " + half + ")");
    }
}
