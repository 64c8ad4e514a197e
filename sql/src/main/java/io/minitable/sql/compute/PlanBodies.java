package io.minitable.sql.compute;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Limbs;
import io.minitable.types.numeric.Recipes;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The bodies of the {@link PlanFunction}s. Java works a recipe out where it is put together, and so never writes or reads its text. */
public final class PlanBodies {
    private PlanBodies() {}

    public static @Nullable JavaBody of(PlanFunction function, Call call) {
        if (call.arguments().getFirst().type().kind().isArray()) {
            return null;
        }
        return switch (function) {
            case IS_FINITE -> row -> Double.isFinite(row.real(0));
            case POWER, SIZE_POWER, DISTANCE, SUM, DIFFERENCE, PRODUCT, QUOTIENT, ROUNDING_GAP -> {
                DoubleBinaryOperator operator = requireNonNull(ofDoubles(function));
                yield row -> operator.applyAsDouble(row.real(0), row.real(1));
            }
            case EXACT_PRODUCT -> row -> row.decimal(0).multiply(row.decimal(1));

            case FAILURE ->
                row -> {
                    throw new SqlState(row.text(0).substring(0, 5))
                            .error(row.text(0).substring(7));
                };
            case BUCKET_GAP -> PlanBodies::bucketGap;
            case OUTER_EDGE -> PlanBodies::outerEdge;
            case FINGERPRINT -> fingerprint(call.arguments());
            case VALUE_BUCKET -> row -> ValueCounts.code(row.real(0)) >> row.whole(1);
            case LIMB ->
                row -> new BigDecimal(row.decimal(0)
                        .unscaledValue()
                        .divide(new BigInteger(row.text(1)))
                        .remainder(row.decimal(2).toBigInteger()));
            case COMMON_USE -> _ -> true;
            case RECIPE_OF -> ofNumber(call.arguments().getFirst().type());
            case RECIPE_SEQUENCE -> PlanBodies::sequence;
            case RECIPE_VALUE ->
                Numbers.isNumber(call.type())
                        ? row -> Folding.number(recipe(row, 0), call.type())
                        : call.type().is(PgType.TEXT) || call.type().is(PgType.VARCHAR)
                                ? row -> new Recipes.Worked(recipe(row, 0))
                                : null;
            case RECIPE_SCALE -> row -> recipe(row, 0).scale();
            case RECIPE_KEY -> row -> Recipes.sortKey(row.value(0));
            case RECIPE_RANKED -> row -> Recipes.ranked(row.value(0));
            case RECIPE_UNRANKED -> row -> row.text(0).substring(row.text(0).indexOf('|') + 1);
            case RECIPE_LIMBS ->
                row -> Limbs.cut(recipe(row, 0), Integer.parseInt(row.text(1)), Integer.parseInt(row.text(2)));
            case LIMB_FIELD ->
                row -> {
                    int start = (int) row.whole(1) - 1;
                    return Long.parseLong(row.text(0), start, start + Limbs.FIELD_LENGTH, 10);
                };
            default -> null;
        };
    }

    /** The function, if it is one of two doubles. */
    public static @Nullable DoubleBinaryOperator ofDoubles(@Nullable PlanFunction function) {
        return switch (function) {
            case POWER -> PlanBodies::power;
            case SIZE_POWER -> (x, y) -> x == 0 ? 0 : power(Math.abs(x), y);
            case DISTANCE -> (x, y) -> Math.abs(x - y);
            case SUM -> Double::sum;
            case DIFFERENCE -> (x, y) -> x - y;
            case PRODUCT -> (x, y) -> x * y;
            case QUOTIENT -> FloatBodies::divide;
            case ROUNDING_GAP -> PlanBodies::roundingGap;
            case null, default -> null;
        };
    }

    /** Every sampled row of a bound takes the powers that have a short way here. */
    private static double power(double base, double exponent) {
        return exponent == 1
                ? base
                : exponent == 2
                        ? base * base
                        : exponent == 3
                                ? base * base * base
                                : exponent == 0 ? 1 : exponent == 0.5 ? Math.sqrt(base) : Math.pow(base, exponent);
    }

    private static double roundingGap(double value, double digits) {
        double halvesInOne = 2 * Math.pow(10, digits);
        double halves = value * halvesInOne;
        return Math.abs(halves - Math.rint(halves)) / halvesInOne;
    }

    private static double bucketGap(Arguments row) {
        double past = row.real(0) - row.real(1);
        double span = row.real(2) - row.real(1);
        double count = row.real(3);
        return count > 0 && span != 0
                ? Math.abs(past - span / count * Math.clamp(Math.rint(past * count / span), 0, count))
                : Double.POSITIVE_INFINITY;
    }

    /** The exponent is taken out first, so that a power of two is its own edge. */
    private static double outerEdge(Arguments row) {
        double size = Math.abs(row.real(0));
        int exponent = Math.getExponent(size);
        double octaves = exponent + Math.log(Math.scalb(size, -exponent)) / Math.log(2);
        return size == 0 ? 0 : Math.signum(row.real(0)) * Math.pow(2, Math.ceil(row.real(1) * octaves) / row.real(1));
    }

    /** Only for a key whose text is plainly the same in DuckDB. */
    private static @Nullable JavaBody fingerprint(List<Scalar> key) {
        return key.size() == 1 && key.getFirst().type().isInteger()
                ? row -> lastHalfOfMd5(row.text(0)) ^ Long.MIN_VALUE
                : null;
    }

    /** DuckDB's {@code md5_number_lower}. */
    public static long lastHalfOfMd5(String text) {
        return ByteBuffer.wrap(TextBodies.md5(text.getBytes(UTF_8)).asBytes())
                .order(ByteOrder.LITTLE_ENDIAN)
                .getLong(Long.BYTES);
    }

    private static @Nullable JavaBody ofNumber(SqlType type) {
        if (Numbers.isExact(type)) {
            return row -> new Recipes.Worked(row.decimal(0));
        }
        return type.isFloatingNumeric() ? row -> Double.toString(row.real(0)) : null;
    }

    private static BigDecimal recipe(Arguments row, int index) {
        return Recipes.evaluate(row.value(index));
    }

    /** A recipe that fails stays a text, so that it fails only if its value is wanted. So does a piece of one. */
    private static Object sequence(Arguments row) {
        Object[] parts = new Object[row.count()];
        Arrays.setAll(parts, row::value);
        try {
            return new Recipes.Worked(Recipes.evaluateAll(parts));
        } catch (MinitableException | NoSuchElementException failure) {
            return Joiner.on(Recipes.SEPARATOR).join(parts);
        }
    }
}
