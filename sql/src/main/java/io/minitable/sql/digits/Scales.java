package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Recipes;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads off a recipe how many digits follow the point, which costs far less than working it out. */
final class Scales {
    private Scales() {}

    /** The scale, unless it is the same in every row. It is NULL exactly when the value is. */
    static Optional<Scalar> ifMixed(Scalar value, Scalar recipe) {
        Scalar scale = of(recipe);
        return scale.equals(Scalars.integer(value.type().scale()))
                ? Optional.empty()
                : Optional.of(Scalars.unlessNull(value, scale));
    }

    /** It means nothing where the recipe is NULL. */
    static Scalar of(Scalar recipe) {
        Optional<Scalar> operand = Recipe.operandOf(recipe).filter(value -> Numbers.isExact(value.type()));
        if (operand.isPresent()) {
            return Scalars.integer(operand.get().type().scale());
        }
        return switch (recipe) {
            case Constant(String number, var _) ->
                Scalars.integer(Recipes.evaluate(number).scale());
            case Call choice when choice.name().equals("case") -> ofBranches(choice.arguments());
            case Call choice when choice.name().equals("coalesce") -> ofBranches(asBranches(choice.arguments()));
            default ->
                ofOperation(Recipe.partsOf(recipe))
                        .orElseGet(() -> PlanFunction.RECIPE_SCALE.call(SqlType.INTEGER, recipe));
        };
    }

    private static List<Scalar> asBranches(List<Scalar> alternatives) {
        List<Scalar> parts = new ArrayList<>();
        for (Scalar recipe : alternatives) {
            parts.add(Scalars.call(
                    "not", Scalars.call("is null", Recipe.operandOf(recipe).orElse(recipe))));
            parts.add(recipe);
        }
        return Trees.append(parts, Recipe.NULL);
    }

    private static Scalar ofBranches(List<Scalar> parts) {
        List<Scalar> scaled = parts.stream()
                .map(part -> part.type().is(PgType.BOOL)
                        ? part
                        : Scalars.isNull(part) ? new Constant(null, SqlType.INTEGER) : of(part))
                .toList();
        List<Scalar> scales = scaled.stream()
                .filter(part -> part.type().isInteger() && !Scalars.isNull(part))
                .distinct()
                .toList();
        return scales.size() == 1 ? scales.getFirst() : new Call("case", scaled, SqlType.INTEGER);
    }

    private static Optional<Scalar> ofOperation(List<Scalar> parts) {
        if (parts.isEmpty() || !(parts.getLast() instanceof Constant(String operator, var _))) {
            return Optional.empty();
        }
        return switch (operator) {
            case "negate", "abs", "fit" -> Optional.of(of(parts.getFirst()));
            case "floor", "ceil", "sign" -> Optional.of(Scalars.integer(0));
            case "*" -> Optional.of(Scalars.call("+", of(parts.getFirst()), of(parts.get(1))));
            case "+", "-", "%" -> Optional.of(larger(of(parts.getFirst()), of(parts.get(1))));
            case "round", "trunc" -> digits(parts.get(1)).map(digits -> larger(digits, Scalars.integer(0)));
            default -> Optional.empty();
        };
    }

    private static Optional<Scalar> digits(Scalar recipe) {
        return recipe instanceof Constant(String digits, var _)
                ? Optional.of(Scalars.integer(Integer.parseInt(digits)))
                : Recipe.operandOf(recipe);
    }

    private static Scalar larger(Scalar one, Scalar other) {
        return one instanceof Constant(Integer first, var _) && other instanceof Constant(Integer second, var _)
                ? Scalars.integer(Math.max(first, second))
                : Scalars.call("greatest", one, other);
    }
}
