package io.minitable.sql.evaluate;
import java.math.BigDecimal;
import java.util.function.BinaryOperator;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.function.BinaryOperator;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.List;
import java.util.Optional;
import io.minitable.sql.function.PlanFunction;
import io.minitable.engine.function.Recipes;
import io.minitable.sql.tree.Scalar;
import java.util.function.Supplier;
import com.google.common.base.Suppliers;
import io.minitable.sql.value.ValueOrder;
import static java.util.Objects.requireNonNull;

/** A numeric to sort by. Its double orders it, and its recipe is worked out only beside one that is nearly equal. */
final class NearlyKnown {
    private static final double CLOSE = 1e-12;

    private final double value;
    private final Supplier<BigDecimal> exact;

    private NearlyKnown(double value, Supplier<BigDecimal> exact) {
        this.value = value;
        this.exact = Suppliers.memoize(exact::get);
    }

    /** Compiles a recipe of products and quotients, which lose no more than the last bits of a double. */
    static Optional<Computation> compile(Scalar recipe, ScalarCompiler scalars) {
        return approximation(recipe, scalars).map(approximate -> {
            Computation text = scalars.compile(recipe);
            return row -> approximate.valueIn(row) instanceof Number number
                    ? new NearlyKnown(number.doubleValue(), () -> Recipes.evaluate((String) requireNonNull(text.valueIn(row))))
                    : null;
        });
    }

    private static Optional<Computation> approximation(Scalar recipe, ScalarCompiler scalars) {
        List<Scalar> parts = recipe.children();
        if (PlanFunction.RECIPE_OF.is(recipe)) {
            return Optional.of(scalars.compile(parts.getFirst()));
        }
if (!PlanFunction.RECIPE_SEQUENCE.is(recipe) || parts.size() != 3 || !(parts.getLast() instanceof Constant(String word, var _))
                || !(word.equals("*") || word.equals("/"))) {
            return Optional.empty();
        }
        BinaryOperator<Object> operator = word.equals("*") ? Arithmetic::multiply : Arithmetic::divide;
        return approximation(parts.getFirst(), scalars).flatMap(first -> approximation(parts.get(1), scalars).map(last -> row ->
                first.valueIn(row) instanceof Number one && last.valueIn(row) instanceof Number other
                        ? operator.apply(one.doubleValue(), other.doubleValue())
                        : null));
    }

    int compareTo(NearlyKnown other) {
        return Math.abs(value - other.value) >= CLOSE * Math.abs(value)
                ? ValueOrder.compare(value, other.value)
                : exact.get().compareTo(other.exact.get());
    }
}
