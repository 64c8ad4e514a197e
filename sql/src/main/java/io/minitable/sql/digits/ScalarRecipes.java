package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.VariantMarkers;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the recipe of an expression. There is none if the engine's value has the right digits already, or if some part
 * can only be computed in floating point.
 *
 * @param elsewhere finds the recipes of variables and subqueries
 */
record ScalarRecipes(Function<Scalar, Optional<Scalar>> elsewhere) {
    /** These only move numerics and arrays about, and compare none. Their other operands are positions. */
    private static final Set<String> MOVING =
            Set.of("array", "array_append", "array_prepend", "array_cat", "||", "array_reverse", "[]", "[:]", "unnest");

    Optional<Scalar> of(Scalar value) {
        if (!value.type().is(PgType.NUMERIC)
                && !value.type().isInteger()
                && !value.type().isFloating()) {
            return Optional.empty();
        }
        return switch (value) {
            case Constant(BigDecimal number, SqlType type)
            when type.isFloatingNumeric() || Math.max(number.scale(), 0) != type.scale() ->
                Optional.of(Recipe.word(number));
            case Constant absent when absent.value() == null && absent.type().isFloating() -> asOperand(absent);
            case Constant(List<?> numbers, var _) ->
                Optional.of(new Constant(Recipe.spelled(numbers), SqlType.TEXT.array()));
            case Cast cast -> cast.type().kind().isArray() ? arrayCast(cast) : cast(cast);
            case Call outer when OuterDigits.recipeOf(outer).isPresent() -> OuterDigits.recipeOf(outer);
            case Call call
            when VariantMarkers.isMarker(call) -> of(call.arguments().getFirst());
            case Call call when call.type().isNumeric() && Recipe.behind(call).isEmpty() -> call(call);
            case Scalar.Variable _, Scalar.Subquery _ -> elsewhere.apply(value);
            default -> Recipe.behind(value).filter(_ -> value.type().isFloating());
        };
    }

    Optional<Scalar> operand(Scalar value) {
        return of(value).or(() -> asOperand(value));
    }

    /** What stands for a value that has no recipe of its own inside another's, if it is exact. */
    static Optional<Scalar> asOperand(Scalar value) {
        if (Scalars.isNull(value)) {
            return Optional.of(new Constant(null, Recipe.typeFor(value.type())));
        }
        SqlType number = value.type().kind().isArray() ? value.type().element() : value.type();
        return Numbers.isExact(number) ? Optional.of(Recipe.of(value)) : Optional.empty();
    }

    private Optional<Scalar> arrayCast(Cast cast) {
        Scalar given = cast.value();
        SqlType recipes = SqlType.TEXT.array();
        if (!given.type().kind().isArray() || !Numbers.isNumber(given.type().element())) {
            // The cast checks that the texts are numbers.
            return Optional.of(Scalars.unlessNull(cast, Scalars.cast(given, recipes)));
        }
        return given.type().isNumeric() || given.type().element().isInteger()
                ? operand(given)
                : Optional.of(PlanFunction.RECIPES_OF_FLOATS.call(recipes, cast));
    }

    private Optional<Scalar> cast(Cast cast) {
        SqlType from = cast.value().type();
        SqlType to = cast.type();
        if (Numbers.isExact(from) && (to.isFloatingNumeric() || to.scale() > from.scale())) {
            // The binder made this cast. One that a user writes has rounded to its scale already.
            return operand(cast.value());
        }
        if (from.isFixedNumeric()
                && to.isFixedNumeric()
                && to.scale() == from.scale()
                && to.precision() >= from.precision()) {
            // Room for more whole digits changes none.
            return of(cast.value());
        }
        if (from.isFloatingNumeric() && to.isFloatingNumeric()) {
            return of(cast.value());
        } else if (to.isFloatingNumeric()) {
            return Optional.of(
                    Numbers.isNumber(from)
                            ? Recipe.sequence(Recipe.of(cast), Recipe.word("trim_scale"))
                            : choice("case", List.of(Scalars.call("is null", cast), Recipe.NULL, cast.value())));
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
            case "+", "-", "*", "/", "%", "abs", "sign", "sqrt", "trim_scale" ->
                operator(call, call.name().equals("-") && arguments.size() == 1 ? "negate" : call.name());
            case "round", "trunc", "floor", "ceil" ->
                Decisions.isCutByEngine(call, arguments.getFirst()) ? Optional.empty() : operator(call, call.name());
            case "ln", "log", "exp", "power" -> operator(withBase(call), call.name());
            case "minitable_low", "minitable_high" -> of(arguments.getFirst());
            case "coalesce" -> operands(call, arguments).map(recipes -> choice("coalesce", recipes));
            case "case" -> branches(call, arguments);
            case "nullif" ->
                branches(
                        call,
                        List.of(
                                new Call("=", arguments, SqlType.BOOLEAN),
                                new Constant(null, call.type()),
                                arguments.getFirst()));
            case "greatest", "least" ->
                operands(call, arguments)
                        .filter(_ -> !call.type().kind().isArray())
                        .map(recipes -> Recipe.extreme(call.name(), recipes));
            case String name when MOVING.contains(name) && call.type().isFloating() -> moved(call);
            default -> Optional.empty();
        };
    }

    /** The same call, of recipes. */
    private Optional<Scalar> moved(Call call) {
        int values = call.name().startsWith("[") ? 1 : call.arguments().size();
        return operands(call, call.arguments().subList(0, values))
                .map(recipes -> new Call(
                        call.name(),
                        Stream.concat(
                                        recipes.stream(),
                                        call.arguments().stream().skip(values))
                                .toList(),
                        Recipe.typeFor(call.type())));
    }

    private static Call withBase(Call call) {
        return call.name().equals("log") && call.arguments().size() == 1
                ? new Call("log", List.of(Scalars.integer(10), call.arguments().getFirst()), call.type())
                : call;
    }

    private Optional<Scalar> operator(Call call, String word) {
        return operands(call, call.arguments())
                .map(recipes -> Recipe.sequence(Trees.append(recipes, Recipe.word(word))));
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
        return new Call(construct, parts, parts.getLast().type());
    }

    private Optional<List<Scalar>> operands(Call call, List<Scalar> operands) {
        List<Scalar> recipes = new ArrayList<>();
        boolean isNeeded = call.type().isFloating();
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
