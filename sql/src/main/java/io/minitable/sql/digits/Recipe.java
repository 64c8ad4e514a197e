package io.minitable.sql.digits;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.function.Folding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import io.minitable.sql.value.TextValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the expressions that make recipes, and works out the recipes that they have made. */
public final class Recipe {
    private static final String SEPARATOR = ";";
    private static final String OPERAND = "CAST({0} AS VARCHAR)";
    private static final String THEN = " || '" + SEPARATOR + "' || ";

    private Recipe() {}

    /** The recipe of a number that the engine has exactly. */
    static Scalar of(Scalar exact) {
        return new Scalar.Raw(OPERAND, List.of(exact), SqlType.TEXT);
    }

    /** A literal number or an operator. */
    static Scalar word(Object word) {
        return Scalar.Constant.text(word.toString());
    }

    static Scalar sequence(List<Scalar> recipes) {
        return new Scalar.Raw(template(recipes.size()), recipes, SqlType.TEXT);
    }

    static Scalar sequence(Scalar... recipes) {
        return sequence(List.of(recipes));
    }

    private static String template(int parts) {
        return IntStream.range(0, parts).mapToObj(part -> "{" + part + "}").collect(joining(THEN));
    }

    /** Whether {@link #join} is this expression's twin. */
    public static boolean isMadeBy(Scalar.Raw raw) {
        return raw.template().equals(OPERAND)
                || raw.template().equals(template(raw.arguments().size()));
    }

    /** Makes a recipe without the engine. */
    public static @Nullable String join(List<@Nullable Object> parts) {
        return parts.contains(null) ? null : parts.stream().map(String::valueOf).collect(joining(SEPARATOR));
    }

    /** The value, in the Java form of the result's type. */
    public static Object evaluate(String recipe, SqlType type) {
        Deque<BigDecimal> stack = new ArrayDeque<>();
        for (String word : recipe.split(SEPARATOR, -1)) {
            stack.push(operator(word, stack)
                    .orElseGet(() -> (BigDecimal) TextValues.parse(PgType.NUMERIC, word, ZoneOffset.UTC)));
        }
        return type.isInteger() ? Folding.number(stack.pop(), type) : stack.pop();
    }

    private static Optional<BigDecimal> operator(String word, Deque<BigDecimal> stack) {
        return Optional.ofNullable(
                switch (word) {
                    case "negate" -> stack.pop().negate();
                    case "abs" -> stack.pop().abs();
                    case "sqrt" -> Arithmetic.root(stack.pop());
                    case "floor" -> Arithmetic.cut(stack.pop(), 0, RoundingMode.FLOOR);
                    case "ceil" -> Arithmetic.cut(stack.pop(), 0, RoundingMode.CEILING);
                    case "trim_scale" -> trimmed(stack.pop());
                    case "+", "-", "*", "/", "%", "round", "trunc", "fit" -> {
                        BigDecimal last = stack.pop();
                        yield binary(word, stack.pop(), last);
                    }
                    case "stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop" ->
                        spread(word, stack);
                    default -> null;
                });
    }

    private static BigDecimal binary(String operator, BigDecimal first, BigDecimal last) {
        return switch (operator) {
            case "+" -> first.add(last);
            case "-" -> first.subtract(last);
            case "*" -> first.multiply(last);
            case "/" -> Arithmetic.divide(first, last);
            case "%" -> Arithmetic.remainder(first, last);
            case "round" -> Arithmetic.cut(first, last.intValue(), RoundingMode.HALF_UP);
            case "trunc" -> Arithmetic.cut(first, last.intValue(), RoundingMode.DOWN);
            default -> (BigDecimal) Folding.number(first, SqlType.numeric(last.intValue(), first.scale()));
        };
    }

    private static BigDecimal trimmed(BigDecimal value) {
        return Arithmetic.cut(value, value.stripTrailingZeros().scale(), RoundingMode.DOWN);
    }

    private static BigDecimal spread(String name, Deque<BigDecimal> stack) {
        BigDecimal squares = stack.pop();
        BigDecimal sum = stack.pop();
        BigDecimal count = stack.pop();
        BigDecimal variance = Arithmetic.variance(
                count, sum, squares, name.endsWith("_pop") ? count : count.subtract(BigDecimal.ONE));
        return name.startsWith("stddev") ? Arithmetic.root(variance, variance.scale()) : variance;
    }
}
