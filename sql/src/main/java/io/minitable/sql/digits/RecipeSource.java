package io.minitable.sql.digits;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** The rows that an operator reads. They gain the columns that the recipes of its expressions need. */
final class RecipeSource {
    private final Supplier<RecipeSearch> searches;
    private final AtomicReference<Relation> rows;

    /** For the expressions of an operator, each of which gets a search of its own. */
    RecipeSource(Variables variables, Relation rows) {
        this(() -> new RecipeSearch(variables, Effort.PLAIN), rows);
    }

    /** For a step of a search. */
    RecipeSource(Supplier<RecipeSearch> searches, Relation rows) {
        this(searches, new AtomicReference<>(rows));
    }

    private RecipeSource(Supplier<RecipeSearch> searches, AtomicReference<Relation> rows) {
        this.searches = searches;
        this.rows = rows;
    }

    /** A source of the same rows, whose searches take more trouble. */
    RecipeSource with(Effort effort, Variables variables) {
        return new RecipeSource(() -> new RecipeSearch(variables, effort), rows);
    }

    Relation rows() {
        return requireNonNull(rows.get());
    }

    /** A source of other rows, whose searches take the same trouble. */
    RecipeSource of(Relation others) {
        return new RecipeSource(searches, others);
    }

    /** Takes the same rows with more columns. */
    void widen(Relation wider) {
        rows.set(wider);
    }

    /** There is none if the engine's value has the right digits already, or if it can only be a float. */
    Optional<Scalar> recipe(Scalar value) {
        return searches.get().of(rows(), value).map(found -> {
            rows.set(found.relation());
            return found.recipe();
        });
    }

    /** The recipe of any number that can be had exactly. */
    Optional<Scalar> operand(Scalar value) {
        return recipe(value).or(() -> ScalarRecipes.asOperand(value));
    }

    /** The recipes of all the values, if each has one. */
    Optional<List<Scalar>> operands(List<Scalar> values) {
        List<Scalar> recipes =
                values.stream().flatMap(value -> operand(value).stream()).toList();
        return recipes.size() == values.size() ? Optional.of(recipes) : Optional.empty();
    }

    /** An array with the recipes of an array's elements, if that is written out or cast from texts. */
    Optional<Scalar> elements(Scalar array) {
        return switch (array) {
            case Scalar.Cast(Scalar texts, var _) when texts.type().is(PgType.TEXT_ARRAY) -> Optional.of(texts);
            case Scalar.Call written
            when written.name().equals("array") ->
                operands(written.arguments()).map(recipes -> new Scalar.Call("array", recipes, SqlType.TEXT.array()));
            default -> Optional.empty();
        };
    }

    /** The scale of a fixed numeric in each row, if that is not simply its type's. */
    Optional<Scalar> mixedScale(Scalar value) {
        return searches.get()
                .of(rows(), value)
                .filter(_ -> value.type().isFixedNumeric())
                .flatMap(found -> Scales.ifMixed(value, found.recipe()).map(scale -> {
                    rows.set(found.relation());
                    return scale;
                }));
    }
}
