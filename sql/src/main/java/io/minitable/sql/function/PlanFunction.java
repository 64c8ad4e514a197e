package io.minitable.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.function.JavaFunction;
import io.minitable.engine.function.Recipes;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The functions that rewrites put into expressions which may run beside the rows. Users cannot call them. Each is NULL
 * if an argument is, and its {@code Call} has the constant's name, in lower case, with spaces and after "plan ".
 */
@SuppressWarnings("ImmutableEnumChecker") // Its lambdas have no state.
public enum PlanFunction {
    /** Of a double. */
    IS_FINITE("isfinite({0})"),
    /** A double to a constant power. Like the next four, it overflows to infinity without an error. */
    POWER("pow({0}, {1})"),
    /** The size of a double to a constant power, which may be 0; and 0 for 0. */
    SIZE_POWER("CASE WHEN {0} = 0 THEN 0 ELSE pow(abs({0}), {1}) END"),
    DISTANCE("abs({0} - {1})"),
    SUM("({0} + {1})"),
    PRODUCT("({0} * {1})"),
    QUOTIENT("\"/\"({0}, {1})"),
    /** The product of two exact numbers, in up to 38 digits. */
    EXACT_PRODUCT(call -> call.fill(Literals.cast(
                    "{0}",
                    SqlType.numeric(SqlType.MAX_DIGITS, call.argument(0).type().scale()))
            + " * {1}")),
    /** How far a double lies from the nearest whole or half unit of a constant decimal place. */
    ROUNDING_GAP(call -> {
        int digits = (Integer) call.constant(1);
        String halves = "({0} * 2e" + digits + ")";
        return call.fill("(abs(" + halves + " - round(" + halves + ")) * 5e" + (-digits - 1) + ")");
    }),
    /** A comparison of two floating numerics as plain doubles. Its operator is the third argument. */
    COMPARE_DOUBLES(call -> call.fill("({0} " + comparison(call.text(2)) + " {1})")),
    /** The first argument, or an error if its size is not below the second. */
    CERTAIN_BELOW("CASE WHEN abs({0}) >= {1} THEN "
            + Template.error(
                    "22003", PlanFunction.FLOATING + " has only 15 digits: round it to fewer, or cast it to float8")
            + " ELSE {0} END"),
    /** Fails, with a text that starts with its SQLSTATE. A bare error would be taken for a NULL, and folded away. */
    FAILURE(call -> call.fill(Literals.cast("error({0})", call.type()))),
    /** Fails in the rows that reach it. Its argument only keeps it from being computed ahead, as a constant would be. */
    TOO_CLOSE("CASE WHEN {0} >= 0 THEN " + tooClose() + " ELSE false END"),
    /** The first argument, or an error if, times the second and plus the third, it is nearly whole. The fourth adds to its error. */
    OFF_BOUNDARY("CASE WHEN abs({0} * {1} + {2} - round({0} * {1} + {2})) < (1e-13 * abs({0}) + {3}) * {1} THEN "
            + tooClose() + " ELSE {0} END"),
    /**
     * Whether a double is too far below the size of its terms. From the size that is the third argument on, that is the fourth
     * times below. Under it, it is the fifth times, unless the double is zero but for its error.
     */
    HAS_CANCELLED(
            "CASE WHEN {1} >= {2} THEN {1} / {3} > abs({0}) ELSE {1} / {4} > abs({0}) AND abs({0}) > {1} * 4e-16 END"),
    /** Fails in the rows that reach it, as {@link #TOO_CLOSE} does. */
    CANCELLED("CASE WHEN {0} >= 0 THEN "
            + Template.error(
                    "22003",
                    PlanFunction.FLOATING + " has lost its digits, since large terms cancel: round the terms first")
            + " ELSE {0} END"),
    /** A double, without the digits that lie past the 15th of the size of its terms. */
    RIGHT_DIGITS("CASE WHEN {1} > 10 * abs({0}) THEN round({0}, CAST(15 - ceil(log10(least({1}, 1e300))) AS INTEGER))"
            + " ELSE {0} END"),
    /** What stands for the size of its terms afterwards, since cutting adds to the error. */
    SIZE_ONCE_CUT("CASE WHEN {1} > 10 * abs({0}) THEN {1} * 10 ELSE {1} END"),
    /** The size of a number's terms. It is the number's own, unless a rewrite finds that they are larger. */
    TERMS_SIZE("abs(CAST({0} AS DOUBLE))"),
    /** How far a double lies from the nearest element of an array. */
    GAP_TO_ELEMENTS("list_min(list_transform({1}, lambda element: abs(element - {0})))"),
    /** How far a double lies from the nearest edge of the buckets between two bounds. It is infinite if there are none. */
    BUCKET_GAP("CASE WHEN {3} > 0 AND {1} <> {2} THEN abs({0} - {1} - \"/\"({2} - {1}, {3})"
            + " * least(greatest(round(\"/\"(({0} - {1}) * {3}, {2} - {1})), 0), {3})) ELSE CAST('inf' AS DOUBLE) END"),
    /** The size of a variance's terms, from the variance and the largest size of its values. */
    VARIANCE_SIZE("{1} * (sqrt({0}) + {1} * 1e-15)"),
    /** The size of a power's terms, from its own size, those of its base and the base's terms, and those of its exponent and its terms. */
    SIZE_OF_POWER("({0} * CASE WHEN {1} > 0 THEN greatest(1, {3} * \"/\"({2}, {1}), {4} * abs(ln({1}))) ELSE 1 END)"),
    /** A whole number that doubles share if they agree in about six digits, or to about 10⁻⁶. It grows with them. */
    NEIGHBOURHOOD("floor(asinh({0}) * 1e6)"),
    /** The power of two to a multiple of one part in the second argument that lies just beyond a double. */
    OUTER_EDGE("CASE WHEN {0} = 0 THEN 0 ELSE sign({0}) * pow(2, ceil({1} * log2(abs({0}))) / {1}) END"),
    /** A bigint that stands for the arguments' texts: half of their MD5. The engine's own hash has regular collisions. */
    FINGERPRINT(call -> {
        List<String> texts =
                call.sql().stream().map(sql -> Literals.cast(sql, SqlType.TEXT)).toList();
        String text = texts.size() == 1 ? texts.getFirst() : Literals.cast(texts.toString(), SqlType.TEXT);
        return "CAST(md5_number(" + text + ") >> 64 AS HUGEINT) - 9223372036854775808";
    }),
    /** For a number and a constant: {@code ValueCounts.code((double) number) >> constant}. */
    VALUE_BUCKET(call -> "(" + Template.fill(PlanFunction.DOUBLE_CODE, call.fill("CAST({0} AS DOUBLE)")) + " >> "
            + call.sql().getLast() + ")"),
    /** The first argument, a volatile call. The second is its number in the statement, so that no two calls are equal. */
    DRAW(Template.DRAW + ", number: drawn, {0}, {1})"),
    /** Of a fixed numeric without its point: what is left by a divisor, given as text, and then by a modulus. */
    LIMB("CAST(replace(CAST({0} AS VARCHAR), '.', '') AS HUGEINT) // CAST({1} AS HUGEINT) % {2}"),
    /** True. It marks a use of a common table. */
    COMMON_USE("true"),
    /** The array in a stored cell, which servers hold as text. */
    ARRAY_OF_CELL(ArrayFunctions::ofCell),
    /** A text that is equal and sorts as a {@code jsonb} does. */
    JSONB_KEY(JavaFunction.JSONB_KEY.sql("{0}")),
    /** The {@linkplain CompareKeys keys} of an array's elements. */
    ELEMENT_KEYS(call -> CompareKeys.fill(call, "key({0})")),
    /** The {@linkplain Recipes recipe} of an exact number. */
    RECIPE_OF("CAST({0} AS VARCHAR)"),
    RECIPE_SEQUENCE(call -> "(" + call.join(" || '" + Recipes.SEPARATOR + "' || ") + ")"),
    RECIPE_VALUE(call -> call.fill(Literals.cast(JavaFunction.NUMERIC.sql("{0}"), call.type()))),
    RECIPE_SCALE(JavaFunction.NUMERIC_SCALE.sql("{0}")),
    RECIPE_KEYS("list_transform({0}, lambda recipe: " + JavaFunction.NUMERIC_KEY.sql("recipe") + ")"),
    RECIPE_KEY(JavaFunction.NUMERIC_KEY.sql("{0}"));

    /** A template for the bigint that is equal and sorts as a double does. */
    public static final String DOUBLE_CODE = "CASE WHEN isnan({0}) THEN 9221120237041090560 WHEN {0} < 0"
            + " THEN -1 - CAST(CAST(-{0} AS BIT) AS BIGINT) ELSE CAST(CAST(abs({0}) AS BIT) AS BIGINT) END";

    private static final String FLOATING = "a numeric that is computed in floating point";
    private static final String NEAR_BOUNDARY =
            FLOATING + " is too near a boundary to be rounded or compared: cast it to float8";

    private final String callName = "plan " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
    private final Function<Invocation, String> sql;
    private final @Nullable String template;

    PlanFunction(String template) {
        this.sql = call -> call.fill(template);
        this.template = template;
    }

    PlanFunction(Function<Invocation, String> sql) {
        this.sql = sql;
        this.template = null;
    }

    private static String tooClose() {
        return Template.error("22003", PlanFunction.NEAR_BOUNDARY);
    }

    /** Whether a query failed because a double could not stand for its numeric. */
    public static boolean isTooClose(MinitableException failure) {
        return failure.is(SqlState.NUMERIC_OUT_OF_RANGE) && failure.getMessage().startsWith(FLOATING);
    }

    private static String comparison(String operator) {
        Preconditions.checkArgument(Comparisons.isComparison(operator), operator);
        return operator;
    }

    static void register(Registry registry) {
        for (PlanFunction function : values()) {
            registry.define(function.callName + "(any...) $0", function.sql);
        }
    }

    /** For a function that is a plain template. */
    String sql(String... arguments) {
        return Template.fill(requireNonNull(template), arguments);
    }

    public Call call(SqlType type, Scalar... arguments) {
        return call(type, List.of(arguments));
    }

    public Call call(SqlType type, List<Scalar> arguments) {
        return new Call(callName, arguments, type);
    }

    /** The call as its template, if it is of a function here. */
    public static Optional<Scalar.Raw> asTemplate(Call call) {
        for (PlanFunction function : values()) {
            if (function.is(call)) {
                return Optional.of(new Scalar.Raw(function.templateOf(call), call.arguments(), call.type()));
            }
        }
        return Optional.empty();
    }

    private String templateOf(Call call) {
        List<Scalar> arguments = call.arguments();
        return template != null
                ? template
                : sql.apply(new Invocation(
                        callName, arguments, call.type(), argument -> "{" + arguments.indexOf(argument) + "}"));
    }

    /** Whether the expression is a call of this function. */
    public boolean is(Scalar scalar) {
        return scalar instanceof Call call && call.name().equals(callName);
    }
}
