package io.minitable.sql.digits;

import static java.util.stream.Collectors.joining;

import io.minitable.engine.function.JavaFunction;
import io.minitable.engine.function.Recipes;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.Literals;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the expressions that make {@linkplain Recipes recipes}, and those that work them out. */
public final class Recipe {
    static final Scalar NULL = new Constant(null, SqlType.TEXT);

    private static final String OPERAND = "CAST({0} AS VARCHAR)";
    private static final String THEN = " || '" + Recipes.SEPARATOR + "' || ";
    private static final String DIGITS = JavaFunction.NUMERIC.sql("{0}");

    private Recipe() {}

    /** The recipe of a number that the engine has exactly. */
    static Scalar of(Scalar exact) {
        return new Scalar.Raw(OPERAND, List.of(exact), SqlType.TEXT);
    }

    /** The number, if the recipe was made {@link #of} one. */
    static Optional<Scalar> operandOf(Scalar recipe) {
        return recipe instanceof Scalar.Raw raw && raw.template().equals(OPERAND)
                ? Optional.of(raw.arguments().getFirst())
                : Optional.empty();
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

    /** An exact number with another scale than its type has. */
    static Scalar rounded(Scalar exact, Scalar scale) {
        return sequence(of(exact), of(scale), word("round"));
    }

    /** The parts of a {@link #sequence}, or none if the recipe is something else. */
    static List<Scalar> partsOf(Scalar recipe) {
        return recipe instanceof Scalar.Raw raw
                        && raw.template().equals(template(raw.arguments().size()))
                ? raw.arguments()
                : List.of();
    }

    private static String template(int parts) {
        return IntStream.range(0, parts).mapToObj(part -> "{" + part + "}").collect(joining(THEN));
    }

    /** Whether {@link #join} is this expression's twin. */
    public static boolean isMadeBy(Scalar.Raw raw) {
        return operandOf(raw).isPresent() || !partsOf(raw).isEmpty();
    }

    /** Makes a recipe without the engine. */
    public static @Nullable String join(List<@Nullable Object> parts) {
        return parts.contains(null)
                ? null
                : parts.stream().map(String::valueOf).collect(joining(String.valueOf(Recipes.SEPARATOR)));
    }

    /** The value, in the Java form of the result's type. */
    public static Object evaluate(String recipe, SqlType type) {
        BigDecimal value = Recipes.evaluate(recipe);
        return type.isInteger() ? Folding.number(value, type) : value;
    }

    /** The value, worked out inside the engine, as a number or as text. */
    static Scalar valueOf(Scalar recipe, SqlType type) {
        return new Scalar.Raw(Literals.cast(DIGITS, type), List.of(recipe), type);
    }

    /** The recipe that an expression is the {@link #valueOf}, if it is one. */
    static Optional<Scalar> behind(Scalar value) {
        return value instanceof Scalar.Raw raw && raw.template().equals(Literals.cast(DIGITS, raw.type()))
                ? Optional.of(raw.arguments().getFirst())
                : Optional.empty();
    }

    /** A text that is equal and sorts as the value does. */
    static Scalar keyOf(Scalar recipe) {
        return new Scalar.Raw(JavaFunction.NUMERIC_KEY.sql("{0}"), List.of(recipe), SqlType.TEXT);
    }
}
