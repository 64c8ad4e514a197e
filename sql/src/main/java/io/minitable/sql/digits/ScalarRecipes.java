package io.minitable.sql.digits;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Finds the recipe of an expression. There is none if the engine's value has the right digits already, or if some part
 * can only be computed in floating point.
 *
 * @param elsewhere finds the recipes of variables and subqueries
 */
record ScalarRecipes(Function<Scalar, Optional<Scalar>> elsewhere) {
    private static final Scalar NULL = new Constant(null, SqlType.TEXT);

    Optional<Scalar> of(Scalar value) {
        if (!value.type().is(PgType.NUMERIC) && !value.type().isInteger()) {
            return Optional.empty();
        }
        return switch (value) {
            case Constant(BigDecimal number, SqlType type)
            when type.isFloatingNumeric() || Math.max(number.scale(), 0) != type.scale() ->
                Optional.of(Recipe.word(number));
            case Cast cast -> cast(cast);
            case Call call when call.type().is(PgType.NUMERIC) -> call(call);
            case Scalar.Variable _, Scalar.Subquery _ -> elsewhere.apply(value);
            default -> Optional.empty();
        };
    }

    /** What stands for a value that has no recipe of its own inside another's, if it is exact. */
    static Optional<Scalar> asOperand(Scalar value) {
        if (Scalars.isNull(value)) {
            return Optional.of(NULL);
        }
        return Numbers.isExact(value.type()) ? Optional.of(Recipe.of(value)) : Optional.empty();
    }

    private Optional<Scalar> cast(Cast cast) {
        SqlType from = cast.value().type();
        SqlType to = cast.type();
        if (Numbers.isExact(from) && (to.isFloatingNumeric() || to.scale() > from.scale())) {
            // The binder made this cast. One that a user writes has rounded to its scale already.
            return of(cast.value()).or(() -> asOperand(cast.value()));
        }
        if (to.isFloatingNumeric()) {
            return Optional.of(
                    Numbers.isNumber(from)
                            ? Recipe.sequence(Recipe.of(cast), Recipe.word("trim_scale"))
                            : choice("case", List.of(Scalars.call("is null", cast), NULL, cast.value())));
        }
        return of(cast.value()).map(recipe -> {
            Scalar rounded = Recipe.sequence(recipe, Recipe.word(to.scale()), Recipe.word("round"));
            return to.isInteger()
                    ? rounded
                    : Recipe.sequence(rounded, Recipe.word(to.wholeDigits()), Recipe.word("fit"));
        });
    }

    private Optional<Scalar> call(Call call) {
        List<Scalar> arguments = call.arguments();
        return switch (call.name()) {
            case "+", "-", "*", "/", "%", "abs", "sqrt", "trim_scale" ->
                operator(call, call.name().equals("-") && arguments.size() == 1 ? "negate" : call.name());
            // The engine rounds a float's 15 digits exactly, and sooner than it prints them.
            case "round", "trunc", "floor", "ceil" ->
                arguments.getFirst() instanceof Cast cast && cast.value().type().is(PgType.FLOAT8)
                        ? Optional.empty()
                        : operator(call, call.name());
            case "coalesce" -> operands(call, arguments).map(recipes -> choice("coalesce", recipes));
            case "case" -> branches(call, arguments);
            case "nullif" ->
                branches(
                        call,
                        List.of(
                                new Call("=", arguments, SqlType.BOOLEAN),
                                new Constant(null, call.type()),
                                arguments.getFirst()));
            case "greatest", "least" -> branches(call, whicheverEquals(call));
            default -> Optional.empty();
        };
    }

    private Optional<Scalar> operator(Call call, String word) {
        return operands(call, call.arguments())
                .map(recipes -> Recipe.sequence(Trees.append(recipes, Recipe.word(word))));
    }

    private static List<Scalar> whicheverEquals(Call call) {
        List<Scalar> parts = new ArrayList<>();
        for (Scalar argument : call.arguments()) {
            parts.add(new Call("=", List.of(call, argument), SqlType.BOOLEAN));
            parts.add(argument);
        }
        return Trees.append(parts, new Constant(null, call.type()));
    }

    /** The parts are those of a {@code CASE}. */
    private Optional<Scalar> branches(Call call, List<Scalar> parts) {
        List<Scalar> results =
                parts.stream().filter(part -> !part.type().is(PgType.BOOL)).toList();
        return operands(call, results)
                .map(List::iterator)
                .map(recipes -> choice(
                        "case",
                        parts.stream()
                                .map(part -> part.type().is(PgType.BOOL) ? part : recipes.next())
                                .toList()));
    }

    private static Scalar choice(String construct, List<Scalar> parts) {
        return new Call(construct, parts, SqlType.TEXT);
    }

    private Optional<List<Scalar>> operands(Call call, List<Scalar> operands) {
        List<Scalar> recipes = new ArrayList<>();
        boolean isNeeded = call.type().isFloatingNumeric();
        for (Scalar operand : operands) {
            Optional<Scalar> own = of(operand);
            Optional<Scalar> recipe = own.or(() -> asOperand(operand));
            if (recipe.isEmpty()) {
                return Optional.empty();
            }
            recipes.add(recipe.get());
            isNeeded |= own.isPresent();
        }
        return isNeeded ? Optional.of(recipes) : Optional.empty();
    }
}
