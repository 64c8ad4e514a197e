package io.minitable.query.evaluate;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.minitable.engine.function.Recipes;
import io.minitable.sql.digits.Recipe;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.value.ValueOrder;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.Supplier;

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
        return Recipe.plainValue(recipe).map(scalars::compile).map(approximate -> {
            Computation text = scalars.compile(recipe);
            return row -> approximate.valueIn(row) instanceof Number number
                    ? new NearlyKnown(
                            number.doubleValue(), () -> Recipes.evaluate((String) requireNonNull(text.valueIn(row))))
                    : null;
        });
    }

    int compareTo(NearlyKnown other) {
        return Math.abs(value - other.value) >= CLOSE * Math.abs(value)
                ? ValueOrder.compare(value, other.value)
                : exact.get().compareTo(other.exact.get());
    }
}
