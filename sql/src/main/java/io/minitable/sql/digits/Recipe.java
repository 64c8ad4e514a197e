package io.minitable.sql.digits;

import io.minitable.sql.function.Folding;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Recipes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the expressions that make {@linkplain Recipes recipes}, and those that work them out. */
public final class Recipe {
    static final Scalar NULL = new Constant(null, SqlType.TEXT);

    private static final int LONG_DIGITS = 18;
    private static final Set<String> COSTLY_WORDS = Set.of("sqrt", "ln", "log", "exp", "power");

    private Recipe() {}

    /** The recipe of a number that the engine has exactly. */
    static Scalar of(Scalar exact) {
        return PlanFunction.RECIPE_OF.call(typeFor(exact.type()), exact);
    }

    /** The type of the recipes, the digits and the keys of a number or of an array of them. */
    static SqlType typeFor(SqlType value) {
        return value.kind().isArray() ? SqlType.TEXT.array() : SqlType.TEXT;
    }

    /** Whether it is a number, or the quotient of two. */
    static boolean isOneStep(Scalar recipe) {
        List<Scalar> parts = partsOf(recipe);
        return operandOf(recipe).isPresent()
                || (parts.size() == 3
                        && parts.getLast().equals(word("/"))
                        && parts.subList(0, 2).stream()
                                .allMatch(part -> operandOf(part).isPresent()));
    }

    /** The dividend and the divisor of a recipe that only divides two exact numbers, and none for any other. */
    public static List<Scalar> quotientOf(Scalar recipe) {
        List<Scalar> parts = partsOf(recipe);
        List<Scalar> operands = parts.stream()
                .flatMap(part -> part instanceof Constant(String folded, var _)
                                && folded.matches("-?[0-9]{1,18}(\\.[0-9]{1,18})?")
                        ? Stream.of(Scalars.constant(new BigDecimal(folded), SqlType.FLOATING_NUMERIC))
                        : operandOf(part).stream())
                .filter(operand -> Numbers.isExact(operand.type()))
                .toList();
        return parts.size() == 3 && parts.getLast().equals(word("/")) && operands.size() == 2 ? operands : List.of();
    }

    /** Whether its last step is a root, a power or a logarithm. */
    public static boolean isCostly(Scalar recipe) {
        return !partsOf(recipe).isEmpty()
                && partsOf(recipe).getLast() instanceof Constant(String word, var _)
                && COSTLY_WORDS.contains(word);
    }

    /** The number, if the recipe was made {@link #of} one. */
    static Optional<Scalar> operandOf(Scalar recipe) {
        return PlanFunction.RECIPE_OF.is(recipe) ? Optional.of(recipe.children().getFirst()) : Optional.empty();
    }

    /** The recipe of a number, or the list of them for a list of numbers. */
    static @Nullable Object spelled(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case List<?> numbers -> numbers.stream().map(Recipe::spelled).toList();
            default -> value.toString();
        };
    }

    /** A literal number or an operator. */
    static Scalar word(Object word) {
        return Scalar.Constant.text(word.toString());
    }

    static Scalar sequence(List<Scalar> recipes) {
        return PlanFunction.RECIPE_SEQUENCE.call(SqlType.TEXT, recipes);
    }

    static Scalar sequence(Scalar... recipes) {
        return sequence(List.of(recipes));
    }

    /** Of {@code greatest} or {@code least}: a mark, the operands that are not NULL, and the operator. Each is computed once. */
    static Scalar extreme(String operator, List<Scalar> recipes) {
        List<Scalar> present = Stream.concat(Stream.of(word(Recipes.SEPARATOR)), recipes.stream())
                .toList();
        return sequence(
                word("list"),
                Scalars.call("nullif", new Call("concat_ws", present, SqlType.TEXT), Constant.text("")),
                word(operator));
    }

    /** The recipes among which an {@link #extreme} chooses, or none if the recipe is something else. */
    static List<Scalar> candidatesOf(Scalar recipe) {
        List<Scalar> parts = partsOf(recipe);
        return parts.size() == 3
                        && (parts.getLast().equals(word("least"))
                                || parts.getLast().equals(word("greatest")))
                        && parts.get(1) instanceof Call present
                        && present.name().equals("nullif")
                        && present.arguments().getFirst() instanceof Call joined
                        && joined.name().equals("concat_ws")
                ? joined.arguments().subList(1, joined.arguments().size())
                : List.of();
    }

    /** An exact number with another scale than its type has. */
    static Scalar rounded(Scalar exact, Scalar scale) {
        return sequence(of(exact), of(scale), word("round"));
    }

    /** The parts of a {@link #sequence}, or none if the recipe is something else. */
    static List<Scalar> partsOf(Scalar recipe) {
        return PlanFunction.RECIPE_SEQUENCE.is(recipe) ? recipe.children() : List.of();
    }

    /** The value, in the Java form of the result's type. */
    public static Object evaluate(String recipe, SqlType type) {
        BigDecimal value = Recipes.evaluate(recipe);
        return type.isInteger() ? Folding.number(value, type) : value;
    }

    /** The value, worked out inside the engine, as a number or as text. */
    static Scalar valueOf(Scalar recipe, SqlType type) {
        return PlanFunction.RECIPE_VALUE.call(type, recipe);
    }

    /** The recipe that an expression is the {@link #valueOf}, if it is one. */
    static Optional<Scalar> behind(Scalar value) {
        return PlanFunction.RECIPE_VALUE.is(value)
                ? Optional.of(value.children().getFirst())
                : Optional.empty();
    }

    /**
     * Where an exact number is compared with a recipe that has become a constant, compares it with the nearest number of
     * its own scale instead, which needs no recipe for each row.
     */
    public static Scalar simplified(Scalar scalar) {
        return simplified(scalar, _ -> false);
    }

    /** The same, and also for a recipe that many rows share. Its nearest number is an expression, which fails if it is out of range. */
    public static Scalar simplified(Scalar scalar, Predicate<Scalar> isShared) {
        if (!(scalar instanceof Call call)
                || !Set.of("<", "<=", ">", ">=").contains(call.name())
                || !call.arguments().stream().allMatch(PlanFunction.RECIPE_KEY::is)) {
            return scalar;
        }
        Scalar left = call.arguments().getFirst().children().getFirst();
        Scalar right = call.arguments().getLast().children().getFirst();
        return compared(left, call.name(), right, isShared)
                .or(() -> compared(right, Conditions.mirrored(call.name()).orElseThrow(), left, isShared))
                .orElse(scalar);
    }

    private static Optional<Scalar> compared(Scalar ofRow, String operator, Scalar bound, Predicate<Scalar> isShared) {
        Scalar exact = operandOf(ofRow).orElse(null);
        if (exact == null || !Numbers.isExact(exact.type())) {
            return Optional.empty();
        }
        boolean isDown = operator.equals(">") || operator.equals("<=");
        int scale = exact.type().isInteger() ? 0 : exact.type().scale();
        SqlType type = exact.type().isInteger() ? SqlType.BIGINT : SqlType.numeric(SqlType.MAX_DIGITS, scale);
        if (!(bound instanceof Scalar.Constant(String recipe, var _))) {
            BigDecimal unit = BigDecimal.ONE.movePointLeft(scale);
            Scalar nearest = sequence(
                    bound,
                    word(BigInteger.TEN.pow(scale)),
                    word("*"),
                    word(isDown ? "floor" : "ceil"),
                    word(unit.toPlainString()),
                    word("*"));
            return isShared.test(bound)
                    ? Optional.of(Scalars.call(operator, exact, valueOf(nearest, type)))
                    : Optional.empty();
        }
        BigDecimal nearest =
                Recipes.evaluate(recipe).setScale(scale, isDown ? RoundingMode.FLOOR : RoundingMode.CEILING);
        if (nearest.precision() > LONG_DIGITS) {
            return Optional.empty();
        }
        Scalar constant = exact.type().isInteger()
                ? new Constant(nearest.longValueExact(), type)
                : Scalars.constant(nearest, type);
        return Optional.of(Scalars.call(operator, exact, constant));
    }

    /** The expression that a recipe of products and quotients stands for, with floating numerics in place of their digits. */
    public static Optional<Scalar> plainValue(Scalar recipe) {
        List<Scalar> parts = partsOf(recipe);
        if (parts.size() == 3
                && parts.getLast() instanceof Constant(String word, var _)
                && (word.equals("*") || word.equals("/"))) {
            return plainValue(parts.getFirst())
                    .flatMap(first -> plainValue(parts.get(1))
                            .map(last -> new Call(word, List.of(first, last), SqlType.FLOATING_NUMERIC)));
        }
        return operandOf(recipe);
    }

    /** Whether the choice is one that {@link Decisions} made for a rounding, whose last branch is the rounding as it was written. */
    public static boolean isRounding(Call choice) {
        Scalar test = choice.arguments().getFirst();
        return choice.arguments().size() == 3
                && !test.children().isEmpty()
                && PlanFunction.ROUNDING_GAP.is(test.children().getFirst());
    }

    /** A text that is equal and sorts as the value does. */
    static Scalar keyOf(Scalar recipe) {
        return PlanFunction.RECIPE_KEY.call(typeFor(recipe.type()), recipe);
    }
}
