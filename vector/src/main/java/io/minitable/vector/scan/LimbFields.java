package io.minitable.vector.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.minitable.sql.digits.Recipe;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Arithmetic;
import io.minitable.types.numeric.Limbs;
import io.minitable.types.numeric.Recipes;
import io.minitable.vector.heap.Heap;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Limbs limbs} and the scale of each addend of an exact sum. Each is an aggregate's argument, and a batch is worked out
 * once for them all. A quotient of two ordinary numbers is worked out in {@code long}s, and any other recipe in decimals.
 * A logarithm or the like takes microseconds a row, so its digits are derived, and are then kept for other queries.
 */
final class LimbFields {
    private static final long[] TENS =
            LongStream.iterate(1, power -> 10 * power).limit(Limbs.DIGITS + 1).toArray();
    private static final long LIMB = TENS[Limbs.DIGITS];

    /** Under this divisor, the remainder of a quotient that was guessed in doubles still fits a {@code long}. */
    private static final long MAX_DIVISOR = 1L << 52;

    private final int whole;
    private final int fraction;
    private final Expression first;

    /** If there is one, {@link #first} is the dividend, and otherwise the recipe. */
    private final @Nullable Expression divisor;

    private final int dividendScale;
    private final int divisorScale;

    /** The scale and then the limbs, for each row of {@link #known}. */
    private final Vector[] fields;

    private final long[] row;
    private final Selection known = new Selection();

    LimbFields(Scalar limbs, Compiler compiler) {
        Scalar recipe = limbs.children().getFirst();
        List<Scalar> operands = Recipe.quotientOf(recipe);
        this.whole =
                Integer.parseInt(String.valueOf(((Constant) limbs.children().get(1)).value()));
        this.fraction =
                Integer.parseInt(String.valueOf(((Constant) limbs.children().get(2)).value()));
        this.first = operands.isEmpty() && Scalars.contains(recipe, Recipe::isCostly)
                ? new Strings(PlanFunction.RECIPE_VALUE.call(SqlType.TEXT, recipe))
                : compiler.value(operands.isEmpty() ? recipe : operands.getFirst());
        this.divisor = operands.isEmpty() ? null : compiler.value(operands.getLast());
        this.dividendScale = operands.isEmpty() ? 0 : operands.getFirst().type().scale();
        this.divisorScale = operands.isEmpty() ? 0 : operands.getLast().type().scale();
        this.fields = Stream.generate(Vector::new).limit(1L + whole + fraction).toArray(Vector[]::new);
        this.row = Heap.longs(fields.length);
    }

    /** The field that would start at this position of the limbs' text. */
    Expression at(int position) {
        Vector field = fields[position / Limbs.FIELD_LENGTH];
        var out = new Vector();
        return batch -> {
            if (!known.isSameAs(batch)) {
                known.clear();
                workOut(batch);
                known.copy(batch);
            }
            out.copy(field, field.nulls, field.count).addNulls(fields[0]);
            return out;
        };
    }

    private void workOut(Selection batch) {
        batch.frame().checkpoint();
        Vector values = first.evaluate(batch);
        Vector divisors = divisor == null ? values : divisor.evaluate(batch);
        for (Vector field : fields) {
            field.reset(batch.count()).fill(0).unbounded();
        }
        fields[0].addNulls(values);
        fields[0].addNulls(divisors);
        for (int i = 0; i < values.count; i++) {
            if (fields[0].isNull(i)
                    || (divisor != null
                            && values.high(i) == 0
                            && divisors.high(i) == 0
                            && divide(values.values[i], divisors.values[i], i))) {
                continue;
            }
            Limbs.cut(
                    divisor == null
                            ? Recipes.evaluate(recipeAt(values, i))
                            : Arithmetic.divide(values.decimal(i, dividendScale), divisors.decimal(i, divisorScale)),
                    fraction,
                    row);
            for (int field = 0; field < row.length; field++) {
                fields[field].values[i] = row[field];
            }
        }
    }

    private Object recipeAt(Vector recipes, int position) {
        return first instanceof Strings digits
                ? new String(Strings.copy(digits.at(recipes.values[position])), UTF_8)
                : requireNonNull(recipes.objects[position]);
    }

    /** Long division, a limb at a time. It is false, and does nothing, if the numbers are too large for that. */
    private boolean divide(long dividend, long by, int position) {
        int shift = divisorScale - dividendScale;
        if (Math.abs(shift) > Limbs.DIGITS) {
            return false;
        }
        long above = LongMath.saturatedMultiply(Math.abs(dividend), TENS[Math.max(shift, 0)]);
        long below = LongMath.saturatedMultiply(Math.abs(by), TENS[Math.max(-shift, 0)]);
        if (above < 0 || above >= LIMB || below <= 0 || below >= MAX_DIVISOR) {
            return false;
        }
        int scale = Arithmetic.scaleOfQuotient(Math.abs(dividend), dividendScale, Math.abs(by), divisorScale);
        if (scale > Limbs.DIGITS * fraction) {
            return false;
        }
        long sign = ((dividend ^ by) >> 63) | 1;
        int field = whole;
        long unit = 1;
        long rest = above % below;
        fields[0].values[position] = scale;
        fields[field].values[position] = sign * (above / below);
        for (int left = scale; left > 0 && rest != 0; left -= Limbs.DIGITS) {
            long places = TENS[Math.min(left, Limbs.DIGITS)];
            long guess = (long) ((double) rest / (double) below * (double) places);
            long error = rest * places - guess * below;
            long correction = Math.floorDiv(error, below);
            rest = error - correction * below;
            unit = TENS[Math.max(Limbs.DIGITS - left, 0)];
            fields[++field].values[position] = sign * (guess + correction) * unit;
        }
        // A limb that this fills is not carried, since only the limbs' sums matter.
        fields[field].values[position] += 2 * rest >= below ? sign * unit : 0;
        return true;
    }
}
