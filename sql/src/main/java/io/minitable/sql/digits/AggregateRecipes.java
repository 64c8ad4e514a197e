package io.minitable.sql.digits;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Finds the recipe of an aggregate from other aggregates of the same rows: of an average, a variance or a standard
 * deviation from exact counts and sums, and of a sum, a minimum or a maximum over mixed scales from those scales.
 *
 * @param beside computes another aggregate beside the original
 *
 */
record AggregateRecipes(Aggregate original, RecipeSource source, Function<Aggregate, Scalar> beside, Effort effort) {
    /** The squares of more digits could overflow as they are added up. */
    private static final int MAX_SQUARED_DIGITS = 14;

    private static final long BILLION = 1_000_000_000;

    /** The digits of an addend's fraction are summed in two runs of this length, which leaves room for 10¹² rows. */
    private static final int RUN_DIGITS = 26;

    Optional<Scalar> find() {
        if (original.type().isFixedNumeric()) {
            return overMixedScales();
        }
        return effort == Effort.AGGREGATES
                        && original.arguments().size() == 1
                        && value().type().isFloatingNumeric()
                ? ofQuotients()
                : quotient();
    }

    private Optional<Scalar> ofQuotients() {
        return switch (original.distinct() ? "" : original.name()) {
            case "sum" -> source.recipe(value()).map(this::exactSum);
            case "avg" ->
                source.recipe(value())
                        .map(recipe -> Recipe.sequence(exactSum(recipe), Recipe.of(count()), Recipe.word("/")));
            case "min", "max" -> source.recipe(value()).map(this::extreme);
            default -> Optional.empty();
        };
    }

    private Scalar exactSum(Scalar addend) {
        String fraction = "1;%;" + RUN_DIGITS;
        Scalar total = Recipe.sequence(
                sumOfDigits(addend, "0;trunc", 0),
                sumOfDigits(addend, fraction + ";trunc", RUN_DIGITS),
                sumOfDigits(addend, "1E" + RUN_DIGITS + ";*;" + fraction + ";within", RUN_DIGITS),
                Recipe.word("1E-" + RUN_DIGITS + ";*;+;+"));
        Scalar scale = like("max", PlanFunction.RECIPE_SCALE.call(SqlType.INTEGER, addend), SqlType.INTEGER);
        return Recipe.sequence(total, Recipe.of(scale), Recipe.word("round"));
    }

    private Scalar sumOfDigits(Scalar addend, String cut, int scale) {
        return sum(
                Recipe.valueOf(Recipe.sequence(addend, Recipe.word(cut)), SqlType.numeric(SqlType.MAX_DIGITS, scale)));
    }

    private Scalar extreme(Scalar recipe) {
        Scalar bar = Constant.text("|");
        Scalar keyThenRecipe = Scalars.call("||", Scalars.call("||", Recipe.keyOf(recipe), bar), recipe);
        return Scalars.call("split_part", like(original.name(), keyThenRecipe, SqlType.TEXT), bar, Scalars.integer(2));
    }

    /** A sum has the largest scale of its addends, and a minimum or a maximum has its own. */
    private Optional<Scalar> overMixedScales() {
        return switch (original.name()) {
            case "sum" ->
                source.mixedScale(value())
                        .map(scale -> Recipe.rounded(beside.apply(original), like("max", scale, scale.type())));
            case "min", "max" ->
                source.mixedScale(value()).flatMap(_ -> source.recipe(value())).map(this::extreme);
            default -> Optional.empty();
        };
    }

    private Optional<Scalar> quotient() {
        if (!original.type().isFloatingNumeric()
                || original.arguments().size() != 1
                || !Numbers.isExact(value().type())) {
            return Optional.empty();
        }
        if (original.name().equals("avg")) {
            return Optional.of(Recipe.sequence(sum(value()), Recipe.of(count()), Recipe.word("/")));
        }
        if (!Aggregates.SPREADS.contains(original.name())
                || original.distinct()
                || value().type().precision() > MAX_SQUARED_DIGITS) {
            return Optional.empty();
        }
        Scalar enough =
                original.name().endsWith("_pop") ? count() : Scalars.call("nullif", count(), Scalars.integer(1));
        return Optional.of(Recipe.sequence(Recipe.of(enough), sum(value()), squares(), Recipe.word(original.name())));
    }

    private Scalar value() {
        return original.arguments().getFirst();
    }

    private Scalar squares() {
        if (!value().type().is(PgType.INT8)) {
            return sum(Numbers.square(value()));
        }
        // (h × 10⁹ + l)² = (h² × 10⁹ + 2hl) × 10⁹ + l²
        Scalar high = Scalars.call("/", value(), new Constant(BILLION, SqlType.BIGINT));
        Scalar low = Scalars.call("%", value(), new Constant(BILLION, SqlType.BIGINT));
        Scalar shift = Recipe.sequence(Recipe.word(BILLION), Recipe.word("*"));
        Scalar plus = Recipe.word("+");
        return Recipe.sequence(
                sumOfProducts(high, high),
                shift,
                sumOfProducts(Scalars.call("+", high, high), low),
                plus,
                shift,
                sumOfProducts(low, low),
                plus);
    }

    private Scalar sumOfProducts(Scalar one, Scalar other) {
        return sum(PlanFunction.EXACT_PRODUCT.call(SqlType.numeric(SqlType.MAX_DIGITS, 0), one, other));
    }

    private Scalar sum(Scalar addend) {
        return Recipe.of(like(
                "sum", addend, SqlType.numeric(SqlType.MAX_DIGITS, addend.type().scale())));
    }

    private Scalar count() {
        return like("count", value(), SqlType.BIGINT);
    }

    private Scalar like(String name, Scalar argument, SqlType type) {
        return beside.apply(new Aggregate(
                name, List.of(argument), original.distinct(), original.filter(), List.of(), original.side(), type));
    }
}
