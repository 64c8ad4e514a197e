package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Limbs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Sums values that only recipes have exactly. Each is worked out once and cut into {@link Limbs}, which are whole numbers that the
 * engine can add up and merge.
 *
 * @param cut the limbs of each row's value, as one text
 * @param whole how many limbs come before the point
 * @param fraction how many come after it
 */
record ExactSums(Scalar cut, int whole, int fraction) {
    /** Enough for a quotient of any two stored numbers of ordinary size. */
    private static final int FEW_LIMBS = 3;

    /** A product has the digits of all its factors. */
    private static final int LIMBS_OF_PRODUCTS = 7;

    /** A power up to this is like a product. */
    private static final int LOW_POWER = 3;

    /** More than the range of a double. */
    private static final int LIMBS_OF_POWERS = 19;

    /** Each limb costs a little in every row, so the room is guessed from the recipe. An addend that does not fit is refused. */
    static ExactSums of(Scalar addend) {
        if (has(addend, "exp") || Scalars.contains(addend, ExactSums::isHighPower)) {
            return of(addend, LIMBS_OF_POWERS, LIMBS_OF_POWERS);
        }
        return of(
                addend,
                FEW_LIMBS,
                has(addend, "*") || has(addend, "power") || isHidden(addend) ? LIMBS_OF_PRODUCTS : FEW_LIMBS);
    }

    private static ExactSums of(Scalar addend, int whole, int fraction) {
        return new ExactSums(
                PlanFunction.RECIPE_LIMBS.call(SqlType.TEXT, addend, Recipe.word(whole), Recipe.word(fraction)),
                whole,
                fraction);
    }

    /** Of the squares of the same values. */
    ExactSums squared() {
        return of(Recipe.sequence(cut.children().getFirst(), Recipe.word("square")), 2 * whole, 2 * fraction);
    }

    private static boolean isHighPower(Scalar recipe) {
        List<Scalar> parts = Recipe.partsOf(recipe);
        return parts.contains(Recipe.word("power"))
                && !(Recipe.operandOf(parts.get(1)).orElse(null) instanceof Constant(Number exponent, var _)
                        && Math.abs(exponent.doubleValue()) <= LOW_POWER);
    }

    private static boolean has(Scalar recipe, String word) {
        return Scalars.contains(recipe, Recipe.word(word)::equals);
    }

    /** Whether part of the recipe is put together elsewhere, as below a join. */
    private static boolean isHidden(Scalar recipe) {
        return recipe instanceof Scalar.Variable
                || recipe instanceof Scalar.Subquery
                || recipe.children().stream().anyMatch(part -> part.type().equals(SqlType.TEXT) && isHidden(part));
    }

    /** The recipe of the sum, given a way to compute a {@code sum} or a {@code max} over the rows. */
    Scalar total(BiFunction<String, Scalar, Scalar> fold) {
        List<Scalar> words = new ArrayList<>();
        for (int limb = 0; limb < whole + fraction; limb++) {
            words.add(Recipe.of(fold.apply("sum", field(limb + 1))));
        }
        words.add(Recipe.of(fold.apply("max", scale())));
        words.add(Recipe.word(whole + ";" + fraction + ";limbs"));
        return Recipe.sequence(words);
    }

    /** It is NULL where the value is. */
    Scalar scale() {
        return field(0);
    }

    private Scalar field(int index) {
        return PlanFunction.LIMB_FIELD.call(
                SqlType.numeric(Limbs.DIGITS + 1, 0),
                cut,
                new Constant(index * Limbs.FIELD_LENGTH + 1, SqlType.INTEGER));
    }

    /** The query, with the limbs that several sums take in a column of their own. */
    static Relation cutOnce(Relation query, Variables variables) {
        if (!Trees.containsScalar(query, PlanFunction.RECIPE_LIMBS::is)) {
            return query;
        }
        return Trees.rewrite(query, operator -> {
            Map<Scalar, Binding> cuts = new LinkedHashMap<>();
            Relation ofColumns = operator.map(input -> input, scalar -> hoisted(scalar, cuts, variables));
            if (cuts.isEmpty()) {
                return operator;
            }
            Relation rows = operator.inputs().getFirst();
            List<Binding> columns = new ArrayList<>(Binding.passThrough(rows.columns()));
            columns.addAll(cuts.values());
            return CompareExactly.withColumnsOf(
                    operator, ofColumns.map(_ -> new Relation.Project(rows, columns), scalar -> scalar));
        });
    }

    private static Scalar hoisted(Scalar scalar, Map<Scalar, Binding> cuts, Variables variables) {
        return PlanFunction.RECIPE_LIMBS.is(scalar)
                ? cuts.computeIfAbsent(scalar, _ -> variables.bind("limbs", scalar))
                        .variable()
                : scalar.map(part -> hoisted(part, cuts, variables));
    }
}
