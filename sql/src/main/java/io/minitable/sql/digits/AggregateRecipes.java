package io.minitable.sql.digits;

import com.google.common.math.LongMath;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.FunctionKind;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Finds the recipe of an aggregate from other aggregates of the same rows: of an average, a variance or a standard
 * deviation from exact counts and sums, of one that picks or collects values from their recipes, and of a sum over mixed scales from those scales.
 *
 * @param beside computes another aggregate beside the original
 * @param isSampled whether it is an estimate, which is not worth working out a recipe in every row
 */
record AggregateRecipes(
        Aggregate original, RecipeSource source, Function<Aggregate, Scalar> beside, BooleanSupplier isSampled) {
    /** The squares of more digits could overflow as they are added up. */
    private static final int MAX_SQUARED_DIGITS = 14;

    /** Three of these hold any numeric, and their products leave room for 10¹² rows. */
    private static final int LIMB_DIGITS = 13;

    private static final long BILLION = 1_000_000_000;

    Optional<Scalar> find() {
        if (original.type().isFixedNumeric()) {
            return overMixedScales();
        } else if (!original.type().isFloating()) {
            return Optional.empty();
        } else if (!value().type().isFloating()) {
            return quotient();
        }
        return isSampled.getAsBoolean()
                        || (original.distinct() && !original.name().matches("min|max"))
                ? Optional.empty()
                : source.operand(value())
                        .flatMap(recipe -> UnitQuotients.of(recipe, source.rows())
                                .flatMap(this::ofUnits)
                                .or(() -> ofRecipes(recipe)));
    }

    private Optional<Scalar> ofUnits(UnitQuotients quotients) {
        return Optional.ofNullable(
                switch (original.name()) {
                    case "sum" -> quotients.sum(this::ofSomeRows);
                    case "avg" ->
                        Recipe.sequence(
                                quotients.sum(this::ofSomeRows),
                                Recipe.of(ofSomeRows("count", quotients.dividend(), Constant.TRUE)),
                                Recipe.word("/"));
                    case "min", "max" -> quotients.extreme(original.name(), this::ofSomeRows);
                    default -> null;
                });
    }

    /** The original's filter comes first, since it may keep the condition from failing. */
    private Scalar ofSomeRows(String name, Scalar argument, Scalar condition) {
        Scalar given = original.filter();
        Scalar filter = given == null
                ? condition
                : condition.equals(Constant.TRUE)
                        ? given
                        : Scalars.call("case", given, condition, new Constant(false, SqlType.BOOLEAN));
        return beside.apply(Aggregates.call(
                name,
                filter.equals(Constant.TRUE) ? null : filter,
                Scalars.aggregate(name, argument).type(),
                argument));
    }

    private Optional<Scalar> ofRecipes(Scalar recipe) {
        return switch (original.name()) {
            case "sum" -> Optional.of(addends(recipe).total(this::ofAllRows));
            case "avg" -> {
                ExactSums addends = addends(recipe);
                yield Optional.of(Recipe.sequence(
                        addends.total(this::ofAllRows),
                        Recipe.of(ofAllRows("count", addends.scale())),
                        Recipe.word("/")));
            }
            case String name
            when Aggregates.SPREADS.contains(name) -> {
                ExactSums addends = addends(recipe);
                yield Optional.of(spread(
                        ofAllRows("count", addends.scale()),
                        addends.total(this::ofAllRows),
                        addends.squared().total(this::ofAllRows)));
            }
            // The equal values of a mode have one spelling: see ExposeNumerics.
            case "min", "max", "any_value", "percentile_disc", "mode" -> Optional.of(picked(recipe));
            case "array_agg" -> Optional.of(over(Recipe.valueOf(recipe, recipe.type())));
            default -> Optional.empty();
        };
    }

    /** The filter goes into the recipe, so that the limbs of all rows can be computed ahead. */
    private ExactSums addends(Scalar recipe) {
        Scalar filter = original.filter();
        return ExactSums.of(filter == null ? recipe : Scalars.call("case", filter, recipe, Recipe.NULL));
    }

    private Scalar ofAllRows(String name, Scalar argument) {
        return beside.apply(Scalars.aggregate(name, argument).withSide(original.side()));
    }

    /** The digits that the aggregate picks from texts which sort as the values do. */
    private Scalar picked(Scalar recipe) {
        return PlanFunction.RECIPE_UNRANKED.call(
                Recipe.typeFor(original.type()), over(PlanFunction.RECIPE_RANKED.call(SqlType.TEXT, recipe)));
    }

    /** The same aggregate, of texts. */
    private Scalar over(Scalar texts) {
        return beside.apply(new Aggregate(
                original.name(),
                isOrderedSet() ? original.arguments() : List.of(texts),
                false,
                original.filter(),
                isOrderedSet() ? SortKey.mapAll(original.order(), _ -> texts) : original.order(),
                original.side(),
                Recipe.typeFor(original.type())));
    }

    private boolean isOrderedSet() {
        return Builtins.kindOf(original.name()).equals(Optional.of(FunctionKind.ORDERED_SET));
    }

    /** A sum has the largest scale of its addends, and a minimum or a maximum has its own. */
    private Optional<Scalar> overMixedScales() {
        return switch (original.name()) {
            case "sum" ->
                source.mixedScale(value())
                        .map(scale -> Recipe.rounded(beside.apply(original), like("max", scale, scale.type())));
            case "min", "max" ->
                source.mixedScale(value()).flatMap(_ -> source.recipe(value())).map(this::picked);
            default -> Optional.empty();
        };
    }

    private Optional<Scalar> quotient() {
        if (!Numbers.isExact(value().type())) {
            return Optional.empty();
        }
        if (original.name().equals("avg")) {
            return Optional.of(Recipe.sequence(sum(value()), Recipe.of(count()), Recipe.word("/")));
        }
        if (!Aggregates.SPREADS.contains(original.name())) {
            return Optional.empty();
        }
        if (!original.distinct()) {
            return Optional.of(spread(count(), sum(value()), squares()));
        }
        return isSampled.getAsBoolean() || 2 * value().type().scale() > SqlType.MAX_DIGITS
                ? Optional.empty()
                : Optional.of(spread(
                        count(),
                        sum(value()),
                        Recipe.sequence(distinctSquares("<"), distinctSquares(">"), Recipe.word("+"))));
    }

    private Scalar spread(Scalar count, Scalar sum, Scalar squares) {
        Scalar enough = original.name().endsWith("_pop") ? count : Scalars.call("nullif", count, Scalars.integer(1));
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
        return isOrderedSet()
                ? original.order().getFirst().value()
                : original.arguments().getFirst();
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
