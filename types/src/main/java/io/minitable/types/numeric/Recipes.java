package io.minitable.types.numeric;

import io.minitable.core.Numerics;
import io.minitable.core.SqlState;
import io.minitable.types.value.SortKeys;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.BinaryOperator;

/**
 * Works out a numeric by PostgreSQL's rules. A <em>recipe</em> is its exact operands and its operators in postfix order,
 * such as {@code 7;3;/}.
 */
public final class Recipes {
    public static final char SEPARATOR = ';';

    private static final int MAX_WORDS = 4_000;

    private final Deque<BigDecimal> stack = new ArrayDeque<>();

    /** Where each open list of operands starts on the stack. */
    private final Deque<Integer> lists = new ArrayDeque<>(0);

    private Recipes() {}

    /** A recipe that has been worked out, which Java passes on in place of a text. Its digits are a recipe too. */
    public record Worked(BigDecimal value) {
        @Override
        public String toString() {
            return value.toPlainString();
        }
    }

    /** The recipe is a text, or is {@link Worked}. */
    public static BigDecimal evaluate(Object recipe) {
        return recipe instanceof Worked(BigDecimal value) ? value : evaluateAll(recipe);
    }

    /**
     * The value of some recipes and words in a row.
     *
     * @throws NoSuchElementException if they are only a piece of a recipe, such as the {@code 7;+} that a sum has for each row
     */
    public static BigDecimal evaluateAll(Object... parts) {
        Recipes machine = new Recipes();
        for (Object part : parts) {
            if (part instanceof Worked(BigDecimal value)) {
                machine.stack.push(value);
            } else {
                machine.run((String) part);
            }
        }
        if (machine.stack.size() != 1 || !machine.lists.isEmpty()) {
            throw new NoSuchElementException("the recipe is not whole");
        }
        return machine.stack.pop();
    }

    private void run(String recipe) {
        for (int start = 0, words = 1; start <= recipe.length(); words++) {
            if (words > MAX_WORDS) {
                throw SqlState.LIMIT_EXCEEDED.error("a numeric is computed in more than " + MAX_WORDS + " steps");
            }
            int separator = recipe.indexOf(SEPARATOR, start);
            int end = separator < 0 ? recipe.length() : separator;
            String word = recipe.substring(start, end);
            if (word.equals("list")) {
                lists.push(stack.size());
            } else {
                stack.push(Numerics.bounded(apply(word)));
            }
            start = end + 1;
        }
    }

    /** A text that is equal and sorts as the value does. */
    public static String sortKey(Object recipe) {
        return SortKeys.of(evaluate(recipe));
    }

    /** The same, followed by a bar and the value's digits. */
    public static String ranked(Object recipe) {
        BigDecimal value = evaluate(recipe);
        return SortKeys.of(value) + '|' + value.toPlainString();
    }

    private BigDecimal apply(String word) {
        return switch (word) {
            case "negate" -> stack.pop().negate();
            case "abs" -> stack.pop().abs();
            case "sign" -> BigDecimal.valueOf(stack.pop().signum());
            case "sqrt" -> Arithmetic.root(stack.pop());
            case "ln" -> Logarithms.ln(stack.pop());
            case "exp" -> Logarithms.exp(stack.pop());
            case "floor" -> Arithmetic.cut(stack.pop(), 0, RoundingMode.FLOOR);
            case "ceil" -> Arithmetic.cut(stack.pop(), 0, RoundingMode.CEILING);
            case "trim_scale" -> stack.pop().stripTrailingZeros();
            case "+", "-", "*", "/", "%", "round", "trunc", "fit", "log", "power" -> {
                BigDecimal last = stack.pop();
                yield binary(word, stack.pop(), last);
            }
            case "square" -> stack.pop().pow(2);
            case "limbs" -> limbs();
            case "width_bucket" -> bucket();
            case "least" -> extreme(BigDecimal::min);
            case "greatest" -> extreme(BigDecimal::max);
            case "stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop" -> spread(word);
            default -> Numerics.parse(word);
        };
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
            case "log" -> Logarithms.log(first, last);
            case "power" -> Logarithms.power(first, last);
            default -> fitted(first, last.intValue());
        };
    }

    /** The operands are the sums of {@link Limbs}, a scale, and how many limbs there are before and after the point. */
    private BigDecimal limbs() {
        int fraction = stack.pop().intValue();
        var sums = new BigDecimal[stack.pop().intValue() + fraction];
        int scale = stack.pop().intValue();
        for (int limb = sums.length - 1; limb >= 0; limb--) {
            sums[limb] = stack.pop();
        }
        return Limbs.joined(List.of(sums), fraction, scale);
    }

    private static BigDecimal fitted(BigDecimal value, int wholeDigits) {
        if (value.signum() != 0 && value.precision() - value.scale() > wholeDigits) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error("numeric field overflow");
        }
        return value;
    }

    /** The operands follow the word {@code list}. Of equal ones the first is chosen. */
    private BigDecimal extreme(BinaryOperator<BigDecimal> choose) {
        int count = stack.size() - lists.pop();
        BigDecimal chosen = stack.pop();
        for (int taken = 1; taken < count; taken++) {
            chosen = choose.apply(stack.pop(), chosen);
        }
        return chosen;
    }

    /** The operands are a value, two bounds and a count. */
    private BigDecimal bucket() {
        BigDecimal count = stack.pop();
        BigDecimal last = stack.pop();
        BigDecimal first = stack.pop();
        Arithmetic.requireBuckets(count.signum() > 0, first.compareTo(last) != 0);
        BigDecimal passed =
                stack.pop().subtract(first).multiply(count).divide(last.subtract(first), 0, RoundingMode.FLOOR);
        return passed.min(count).add(BigDecimal.ONE).max(BigDecimal.ZERO);
    }

    /** The operands are a count, a sum and a sum of squares. */
    private BigDecimal spread(String name) {
        BigDecimal squares = stack.pop();
        BigDecimal sum = stack.pop();
        BigDecimal count = stack.pop();
        BigDecimal variance = Arithmetic.variance(
                count, sum, squares, name.endsWith("_pop") ? count : count.subtract(BigDecimal.ONE));
        return name.startsWith("stddev") ? Arithmetic.root(variance, variance.scale()) : variance;
    }
}
