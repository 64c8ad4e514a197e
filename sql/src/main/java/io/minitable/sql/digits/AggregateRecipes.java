package io.minitable.sql.digits;

import com.google.common.math.LongMath;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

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

    /** Three of these hold any numeric, and their products leave room for 10¹² rows. */
    private static final int LIMB_DIGITS = 13;

    private static final long BILLION = 1_000_000_000;

    /** The digits of an addend's fraction are summed in two runs of this length, which leaves room for 10¹² rows. */
    private static final int RUN_DIGITS = 26;

    private static final String WHOLE_PART = "0;trunc;" + SqlType.MAX_DIGITS + ";fit";

    Optional<Scalar> find() {
        if (original.type().isFixedNumeric()) {
            return overMixedScales();
        } else if (original.name().equals("percentile_disc")) {
            return effort == Effort.EVERYWHERE && original.type().isFloatingNumeric() ? percentile() : Optional.empty();
        }
        return effort.coversAggregates()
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
            case String name
            when Aggregates.SPREADS.contains(name) ->
                source.recipe(value())
                        .map(recipe ->
                                spread(exactSum(recipe), wideSum(Recipe.sequence(recipe, recipe, Recipe.word("*")))));
            default -> Optional.empty();
        };
    }

    private Scalar exactSum(Scalar addend) {
        String fraction = "1;%;" + RUN_DIGITS;
        Scalar total = Recipe.sequence(
                sumOfDigits(addend, WHOLE_PART, 0),
                sumOfDigits(addend, fraction + ";trunc", RUN_DIGITS),
                sumOfDigits(addend, "1E" + RUN_DIGITS + ";*;" + fraction + ";within", RUN_DIGITS),
                Recipe.word("1E-" + RUN_DIGITS + ";*;+;+"));
        Scalar scale = like("max", PlanFunction.RECIPE_SCALE.call(SqlType.INTEGER, addend), SqlType.INTEGER);
        return Recipe.sequence(total, Recipe.of(scale), Recipe.word("round"));
    }

    /** For addends that may have more whole digits than the engine's sums hold. */
    private Scalar wideSum(Scalar addend) {
        String unit = "1E" + RUN_DIGITS;
        return Recipe.sequence(
                sumOfDigits(addend, "1E-" + RUN_DIGITS + ";*;" + WHOLE_PART, 0),
                Recipe.word(unit + ";*"),
                exactSum(Recipe.sequence(addend, Recipe.word(unit + ";%"))),
                Recipe.word("+"));
    }

    private Scalar sumOfDigits(Scalar addend, String cut, int scale) {
        return sum(
                Recipe.valueOf(Recipe.sequence(addend, Recipe.word(cut)), SqlType.numeric(SqlType.MAX_DIGITS, scale)));
    }

    private Scalar extreme(Scalar recipe) {
        return picked(recipe, keyed -> like(original.name(), keyed, SqlType.TEXT));
    }

    private Optional<Scalar> percentile() {
        return source.recipe(original.order().getFirst().value())
                .map(recipe -> picked(
                        recipe,
                        keyed -> beside.apply(new Aggregate(
                                original.name(),
                                original.arguments(),
                                false,
                                original.filter(),
                                SortKey.mapAll(original.order(), _ -> keyed),
                                original.side(),
                                SqlType.TEXT))));
    }

    /** The recipe that an aggregate picks from texts which sort as the values do. */
    private static Scalar picked(Scalar recipe, UnaryOperator<Scalar> picker) {
        Scalar bar = Constant.text("|");
        Scalar keyThenRecipe = Scalars.call("||", Scalars.call("||", Recipe.keyOf(recipe), bar), recipe);
        return Scalars.call("split_part", picker.apply(keyThenRecipe), bar, Scalars.integer(2));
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
        if (!Aggregates.SPREADS.contains(original.name())) {
            return Optional.empty();
        }
        if (!original.distinct()) {
            return Optional.of(spread(sum(value()), squares()));
        }
        return effort == Effort.PLAIN || 2 * value().type().scale() > SqlType.MAX_DIGITS
                ? Optional.empty()
                : Optional.of(spread(
                        sum(value()), Recipe.sequence(distinctSquares("<"), distinctSquares(">"), Recipe.word("+"))));
    }

    private Scalar spread(Scalar sum, Scalar squares) {
        Scalar enough =
                original.name().endsWith("_pop") ? count() : Scalars.call("nullif", count(), Scalars.integer(1));
        return Recipe.sequence(Recipe.of(enough), sum, squares, Recipe.word(original.name()));
    }

    /** Of the values on one side of zero, whose squares differ just where they do. */
    private Scalar distinctSquares(String side) {
        SqlType type = SqlType.numeric(SqlType.MAX_DIGITS, 2 * value().type().scale());
        return sum(Scalars.call(
                "case",
                Scalars.call(side, value(), Scalars.cast(Scalars.integer(0), value().type())),
                PlanFunction.EXACT_PRODUCT.call(type, value(), value()),
                Scalars.cast(Scalars.integer(0), type)));
    }

    private Scalar value() {
        return original.arguments().getFirst();
    }

    private Scalar squares() {
        if (value().type().precision() > MAX_SQUARED_DIGITS) {
            return wideSquares();
        } else if (!value().type().is(PgType.INT8)) {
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

    /** Cuts the digits into limbs, and adds up the products of each pair of limbs apart. */
    private Scalar wideSquares() {
        List<Scalar> limbs = new ArrayList<>();
        for (int digits = 0; digits < value().type().precision(); digits += LIMB_DIGITS) {
            limbs.add(PlanFunction.LIMB.call(
                    SqlType.BIGINT,
                    value(),
                    Constant.text(BigInteger.TEN.pow(digits).toString()),
                    new Constant(LongMath.pow(10, LIMB_DIGITS), SqlType.BIGINT)));
        }
        List<Scalar> words = new ArrayList<>(List.of(Recipe.word(0)));
        for (int i = 0; i < limbs.size(); i++) {
            for (int j = i; j < limbs.size(); j++) {
                BigInteger weight = BigInteger.TEN.pow((i + j) * LIMB_DIGITS).shiftLeft(i == j ? 0 : 1);
                words.addAll(List.of(sumOfProducts(limbs.get(i), limbs.get(j)), Recipe.word(weight + ";*;+")));
            }
        }
        words.add(Recipe.word("1E-" + 2 * value().type().scale() + ";*"));
        return Recipe.sequence(words);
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
