package io.minitable.sql.function;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import io.minitable.sql.compute.PlanBodies;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Limbs;
import io.minitable.types.numeric.Recipes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
    /** A double to a constant power. Like the next five, it overflows to infinity without an error. */
    POWER("pow({0}, {1})"),
    /** The size of a double to a constant power, which may be 0; and 0 for 0. */
    SIZE_POWER("CASE WHEN {0} = 0 THEN 0 ELSE pow(abs({0}), {1}) END"),
    DISTANCE("abs({0} - {1})"),
    SUM("({0} + {1})"),
    DIFFERENCE("({0} - {1})"),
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
    /** Fails, with a text that starts with its SQLSTATE. A bare error would be taken for a NULL, and folded away. */
    FAILURE(call -> call.fill(Literals.cast("error({0})", call.type()))),
    /** How far a double lies from the nearest edge of the buckets between two bounds. It is infinite if there are none. */
    BUCKET_GAP("CASE WHEN {3} > 0 AND {1} <> {2} THEN abs({0} - {1} - \"/\"({2} - {1}, {3})"
            + " * least(greatest(round(\"/\"(({0} - {1}) * {3}, {2} - {1})), 0), {3})) ELSE CAST('inf' AS DOUBLE) END"),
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
    /** A value's {@linkplain HashBuckets bucket}. */
    HASH_BUCKET(HashBuckets::sql),
    /** The first argument, a volatile call. The second is its number in the statement, so that no two calls are equal. */
    DRAW(Template.DRAW + ", number: drawn, {0}, {1})"),
    /** Of a fixed numeric without its point: what is left by a divisor, given as text, and then by a modulus. */
    LIMB("CAST(replace(CAST({0} AS VARCHAR), '.', '') AS HUGEINT) // CAST({1} AS HUGEINT) % {2}"),
    /** True. It marks a use of a common table. */
    COMMON_USE("true"),
    /** Of a call that returns a set, and itself one: whether each element is the first of those that equal it. */
    FIRST_OF_EQUALS(
            "list_transform([{0}], lambda whole: list_transform(whole, lambda element, place: list_position(whole, element) = place))[1]"),
    /** The array in a stored cell, which servers hold as text. */
    ARRAY_OF_CELL(ArrayFunctions::ofCell),
    /** A text that is equal and sorts as a {@code jsonb} does. */
    JSONB_KEY(JavaFunction.JSONB_KEY.sql("{0}")),
    /** The {@linkplain CompareKeys keys} of an array's elements. */
    ELEMENT_KEYS(call -> CompareKeys.fill(call, "key({0})")),
    /** The {@linkplain Recipes recipe} of an exact number. */
    RECIPE_OF(call -> each(call, "CAST(# AS VARCHAR)")),
    /** The recipes of an array of numerics that were floats, and so have no trailing zeros. */
    RECIPES_OF_FLOATS(call -> each(call, "CAST(# AS VARCHAR) || ';trim_scale'")),
    RECIPE_SEQUENCE(call -> "(" + call.join(" || '" + Recipes.SEPARATOR + "' || ") + ")"),
    RECIPE_VALUE(call -> Literals.cast(each(call, JavaFunction.NUMERIC.sql("#")), call.type())),
    RECIPE_SCALE(JavaFunction.NUMERIC_SCALE.sql("{0}")),
    RECIPE_KEY(call -> each(call, JavaFunction.NUMERIC_KEY.sql("#"))),
    /** The first of two recipes, unless their values are equal. */
    RECIPE_NULLIF("CASE WHEN " + JavaFunction.NUMERIC_KEY.sql("{0}") + " = " + JavaFunction.NUMERIC_KEY.sql("{1}")
            + " THEN NULL ELSE {0} END"),
    /** A recipe's key, a bar and its digits, which the next function takes out again. */
    RECIPE_RANKED(JavaFunction.NUMERIC_RANKED.sql("{0}")),
    RECIPE_UNRANKED(call -> each(call, "substr(#, strpos(#, '|') + 1)")),
    /** The {@link Limbs} of a recipe, given how many there are before and after the point, as texts. */
    RECIPE_LIMBS(JavaFunction.NUMERIC_LIMBS.sql("{0}", "{1}", "{2}")),
    /** The field of such a text that starts at a position. */
    LIMB_FIELD("CAST(CAST(substr({0}, {1}, " + Limbs.FIELD_LENGTH + ") AS BIGINT) AS DECIMAL(19,0))");

    /** A template for the bigint that is equal and sorts as a double does. */
    public static final String DOUBLE_CODE = "CASE WHEN isnan({0}) THEN 9221120237041090560 WHEN {0} < 0"
            + " THEN -1 - CAST(CAST(-{0} AS BIT) AS BIGINT) ELSE CAST(CAST(abs({0}) AS BIT) AS BIGINT) END";

    private static final Map<String, PlanFunction> BY_CALL_NAME =
            Maps.uniqueIndex(List.of(values()), function -> function.callName);

    private final String callName = "plan " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
    private final Function<Invocation, String> sql;

    PlanFunction(String template) {
        this(call -> call.fill(template));
    }

    PlanFunction(Function<Invocation, String> sql) {
        this.sql = sql;
    }

    /** Fills a template in which # is the one argument, or each of its elements if it is an array. */
    private static String each(Invocation call, String template) {
        return call.fill(
                call.argument(0).type().kind().isArray()
                        ? "list_transform({0}, lambda recipe: " + template.replace("#", "recipe") + ")"
                        : template.replace("#", "{0}"));
    }

    private static String comparison(String operator) {
        Preconditions.checkArgument(Comparisons.isComparison(operator), operator);
        return operator;
    }

    static void register(Registry registry) {
        for (PlanFunction function : values()) {
            registry.define(function.callName + "(any...) $0", function.sql);
            registry.specialize(function.callName + "(any...)", call -> PlanBodies.of(function, call));
        }
    }

    public Call call(SqlType type, Scalar... arguments) {
        return call(type, List.of(arguments));
    }

    public Call call(SqlType type, List<Scalar> arguments) {
        return new Call(callName, arguments, type);
    }

    /** The function that the expression calls, if it is one of these. */
    public static @Nullable PlanFunction calledBy(Scalar scalar) {
        return scalar instanceof Call call ? BY_CALL_NAME.get(call.name()) : null;
    }

    /** Whether the expression is a call of this function. */
    public boolean is(Scalar scalar) {
        return scalar instanceof Call call && call.name().equals(callName);
    }
}
