package io.minitable.planner;

import io.minitable.sql.digits.Recipe;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An expression over a group, as far as its order goes: a positive factor times one merged aggregate, or times the quotient of two, and
 * then perhaps rounded.
 *
 * <pre>
 * round(100.0 × errors / nullif(n, 0), 1)  →  errors / n, with a factor of 100 and a slack of 0.1
 * </pre>
 *
 * @param slack the most by which rounding moves the value
 * @param filler a number with the sign of what a NULL has become, or NaN if it is still NULL
 */
record Trend(Variable total, @Nullable Variable divisor, double factor, double slack, double filler) {
    static Optional<Trend> of(Scalar value) {
        if (value instanceof Variable total) {
            return Optional.of(new Trend(total, null, 1, 0, Double.NaN));
        }
        Scalar unscaled = Numbers.unscaled(value);
        if (!unscaled.equals(value)) {
            double weight = Numbers.weightOf(value);
            return of(unscaled)
                    .map(trend -> trend.times(weight))
                    .map(trend -> weight % 1 == 0 && trend.divisor == null ? trend : trend.heldAs(value.type()));
        }
        List<Scalar> operands = value.children();
        return switch (value) {
            case Scalar.Cast cast
            when Numbers.isNumber(cast.type()) && Numbers.isNumber(cast.value().type()) ->
                of(cast.value())
                        .map(trend -> Numbers.isExact(cast.value().type())
                                        && cast.value().type().scale()
                                                <= cast.type().scale()
                                ? trend
                                : trend.heldAs(cast.type()));
            case Call call when FinalFunction.RATIO.is(call) -> quotient(operands.getFirst(), operands.getLast());
            case Call call when PlanFunction.RECIPE_KEY.is(call) -> ofRecipe(operands.getFirst());
            case Call call when Numbers.isNumber(call.type()) -> ofCall(call, operands);
            default -> Optional.empty();
        };
    }

    private static Optional<Trend> ofCall(Call call, List<Scalar> operands) {
        return switch (call.name()) {
            case "*" ->
                product(operands.getFirst(), operands.getLast())
                        .or(() -> product(operands.getLast(), operands.getFirst()));
            case "/" -> quotient(operands.getFirst(), operands.getLast()).map(trend -> trend.heldAs(call.type()));
            case "round", "trunc", "floor", "ceil" ->
                operands.size() == 1
                        ? of(operands.getFirst()).map(trend -> trend.roundedTo(0))
                        : number(operands.getLast())
                                .flatMap(digits -> of(operands.getFirst()).map(trend -> trend.roundedTo(digits)));
            case "coalesce" ->
                of(operands.getFirst())
                        .filter(_ -> operands.size() == 2
                                && number(operands.getLast()).isPresent())
                        .map(trend -> trend.fillsNulls()
                                ? trend
                                : new Trend(
                                        trend.total,
                                        trend.divisor,
                                        trend.factor,
                                        trend.slack,
                                        number(operands.getLast()).orElseThrow()));
            // The first branch is the second with all its digits.
            case "case" -> Recipe.isRounding(call) ? of(operands.getLast()) : Optional.empty();
            default -> Optional.empty();
        };
    }

    private static Optional<Trend> ofRecipe(Scalar recipe) {
        return Recipe.plainValue(recipe).flatMap(Trend::of);
    }

    private static Optional<Trend> product(Scalar value, Scalar constant) {
        return number(constant)
                .filter(factor -> factor > 0)
                .flatMap(factor -> of(value).map(trend -> trend.times(factor)));
    }

    private static Optional<Trend> quotient(Scalar dividend, Scalar divisor) {
        Optional<Double> constant = number(divisor);
        if (constant.isPresent()) {
            return product(dividend, Numbers.real(1 / constant.get()));
        }
        return of(dividend)
                .filter(Trend::isPlain)
                .flatMap(above -> of(Trees.replace(divisor, Trend::unguarded))
                        .filter(below -> below.isPlain() && !below.fillsNulls())
                        .map(below ->
                                new Trend(above.total, below.total, above.factor / below.factor, 0, above.filler)));
    }

    /** A divisor of zero leaves no quotient either way. */
    private static Scalar unguarded(Scalar divisor) {
        return divisor instanceof Call call
                        && call.name().equals("nullif")
                        && number(call.arguments().getLast()).equals(Optional.of(0.0))
                ? call.arguments().getFirst()
                : divisor;
    }

    private static Optional<Double> number(Scalar scalar) {
        return scalar instanceof Constant(Number value, var _)
                ? Optional.of(value.doubleValue()).filter(Double::isFinite)
                : Optional.empty();
    }

    boolean fillsNulls() {
        return !Double.isNaN(filler);
    }

    boolean isPlain() {
        return divisor == null && slack == 0;
    }

    private Trend times(double more) {
        return new Trend(total, divisor, factor * more, slack * more, filler);
    }

    private Trend heldAs(SqlType type) {
        return Numbers.isExact(type) ? roundedTo(type.isInteger() ? 0 : type.scale()) : this;
    }

    private Trend roundedTo(double digits) {
        return new Trend(total, divisor, factor, slack + Math.pow(10, -digits), filler);
    }
}
