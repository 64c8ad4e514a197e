package io.minitable.sql.digits;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.numeric.Arithmetic;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Aggregates a change of unit, such as {@code seconds / 3600.0}, in the engine's integers, and works out no row's quotient.
 *
 * <p>PostgreSQL rounds a quotient to a scale that depends only on the dividend's <em>band</em> of sizes. Rounding to {@code s} places drops
 * {@code e × 10⁻ˢ / divisor}, where {@code e} is a remainder of whole numbers. So the sum of the quotients is the sum of the dividends,
 * less each band's sum of {@code e × 10⁻ˢ}, over the divisor.
 *
 * @param units the dividend without its point, as a {@code bigint}
 * @param bands from the smallest dividends to the largest
 */
record UnitQuotients(Scalar dividend, Scalar units, BigDecimal divisor, List<Band> bands) {
    private static final int LONG_DIGITS = 18;

    private static final int MAX_PARTS = 12;

    /** The product of two remainders must fit a {@code bigint}. */
    private static final BigInteger MAX_DIVISOR = BigInteger.valueOf(3_000_000_000L);

    /** Below this, neighbouring dividends differ by more than any rounding of their quotients. */
    private static final long ORDERED_UNITS = 1_000_000_000_000_000L;

    /** The dividends from so many units on, up to the next band, whose quotients have this scale. */
    record Band(long least, int scale) {}

    /** Computes an aggregate of the original's rows that meet a condition. */
    interface Folds {
        Scalar of(String name, Scalar argument, Scalar condition);
    }

    /** For the recipe of an integer or a narrow numeric over a positive constant. */
    static Optional<UnitQuotients> of(Scalar recipe, Relation rows) {
        List<Scalar> parts = Recipe.partsOf(recipe);
        if (!Recipe.isOneStep(recipe)
                || parts.isEmpty()
                || !(Recipe.operandOf(parts.get(1)).orElseThrow() instanceof Constant(BigDecimal divisor, var _))
                || divisor.signum() <= 0
                || divisor.scale() < 0
                || plain(divisor).unscaledValue().compareTo(MAX_DIVISOR) > 0) {
            return Optional.empty();
        }
        Scalar written = Recipe.operandOf(parts.getFirst()).orElseThrow();
        Scalar dividend = written instanceof Scalar.Cast(Scalar whole, SqlType type)
                        && whole.type().isInteger()
                        && type.equals(Coercions.target(whole.type(), PgType.NUMERIC))
                ? whole
                : written;
        SqlType type = dividend.type();
        boolean isNarrow = type.isInteger() || (type.isFixedNumeric() && type.precision() <= LONG_DIGITS);
        if (!isNarrow || !isCheap(dividend, rows)) {
            return Optional.empty();
        }
        Scalar shifted = type.scale() == 0
                ? dividend
                : Scalars.call(
                        "*", dividend, Scalars.constant(BigDecimal.TEN.pow(type.scale()), SqlType.FLOATING_NUMERIC));
        return Optional.of(
                new UnitQuotients(dividend, Scalars.cast(shifted, SqlType.BIGINT), divisor, bands(type, divisor)));
    }

    /** Whether it is a little arithmetic on columns, once the projections below are written out. The aggregates repeat it dozens of times. */
    private static boolean isCheap(Scalar dividend, Relation rows) {
        Map<Variable, Scalar> definitions = new HashMap<>();
        for (Relation operator : Trees.operators(rows)) {
            if (operator instanceof Relation.Project project) {
                project.bindings().stream()
                        .filter(each -> !each.value().equals(each.variable()))
                        .forEach(each -> definitions.put(each.variable(), each.value()));
            }
        }
        Deque<Scalar> parts = new ArrayDeque<>(List.of(dividend));
        for (int seen = 0; seen < MAX_PARTS && !parts.isEmpty(); seen++) {
            Scalar part = parts.pop();
            boolean isPlain = switch (part) {
                case Variable _, Constant _ -> true;
                case Scalar.Cast cast -> Numbers.isExact(cast.value().type());
                case Scalar.Call call -> call.name().matches("[-+*=<>]+|abs|coalesce|case|is null");
                default -> false;
            };
            if (!isPlain) {
                return false;
            }
            parts.addAll(
                    part instanceof Variable column && definitions.containsKey(column)
                            ? List.of(definitions.get(column))
                            : part.children());
        }
        return parts.isEmpty();
    }

    /** Without trailing zeros after the point. */
    private static BigDecimal plain(BigDecimal number) {
        return number.setScale(Math.max(number.stripTrailingZeros().scale(), 0));
    }

    /** The scale never rises with the dividend, so each band's start is found by bisection. */
    private static List<Band> bands(SqlType type, BigDecimal divisor) {
        long largest = switch (type.kind()) {
            case INT2, INT4 -> 1L << Integer.SIZE;
            case INT8 -> Long.MAX_VALUE;
            default -> BigInteger.TEN.pow(type.precision()).longValueExact();
        };
        List<Band> bands = new ArrayList<>(List.of(new Band(1, scaleOf(1, type, divisor))));
        while (bands.getLast().scale > scaleOf(largest, type, divisor)) {
            long inside = bands.getLast().least;
            long beyond = largest;
            while (beyond - inside > 1) {
                long middle = inside + (beyond - inside) / 2;
                if (scaleOf(middle, type, divisor) == bands.getLast().scale) {
                    inside = middle;
                } else {
                    beyond = middle;
                }
            }
            bands.add(new Band(beyond, scaleOf(beyond, type, divisor)));
        }
        return bands;
    }

    private static int scaleOf(long units, SqlType type, BigDecimal divisor) {
        return Arithmetic.scaleOfQuotient(BigDecimal.valueOf(units, type.scale()), divisor);
    }

    /** The recipe of the sum. */
    Scalar sum(Folds folds) {
        BigDecimal unit = plain(divisor);
        List<Scalar> words = new ArrayList<>(List.of(Recipe.of(folds.of("sum", dividend, Constant.TRUE))));
        for (int i = 0; i < bands.size(); i++) {
            int places = bands.get(i).scale + unit.scale();
            BigInteger factor = BigInteger.TEN.modPow(
                    BigInteger.valueOf(places - dividend.type().scale()), unit.unscaledValue());
            if (factor.signum() != 0) {
                Scalar dropped =
                        dropped(factor.longValueExact(), unit.unscaledValue().longValueExact());
                words.add(Scalars.call("coalesce", Recipe.of(folds.of("sum", dropped, isIn(i))), Recipe.word(0)));
                words.add(Recipe.word("1E-" + places + ";*;-"));
            }
        }
        // With this scale, the division is exact.
        words.add(Recipe.word("0E-" + bands.getFirst().scale + ";+;" + divisor.toPlainString() + ";/"));
        words.add(Recipe.of(folds.of("max", scale(), Scalars.call("not", Scalars.call("is null", dividend)))));
        return Recipe.sequence(Recipe.sequence(words), Recipe.word("round"));
    }

    /** The remainder of {@code units × factor} that is nearest to zero. Halves round away from zero. */
    private Scalar dropped(long factor, long modulus) {
        Scalar half =
                Scalars.call("case", Scalars.call("<", units, number(0)), number(-(modulus / 2)), number(modulus / 2));
        Scalar product = Scalars.call("*", Scalars.call("%", units, number(modulus)), number(factor));
        return Scalars.call("-", Scalars.call("%", Scalars.call("+", product, half), number(modulus)), half);
    }

    private Scalar isIn(int band) {
        Scalar reaches = Scalars.call("not", isBelow(bands.get(band).least));
        return band + 1 == bands.size() ? reaches : Scalars.and(List.of(isBelow(bands.get(band + 1).least), reaches));
    }

    /** The least {@code bigint} has no absolute value. */
    private Scalar isBelow(long size) {
        return Scalars.and(List.of(Scalars.call("<", units, number(size)), Scalars.call(">", units, number(-size))));
    }

    private Scalar scale() {
        List<Scalar> branches =
                new ArrayList<>(List.of(isBelow(1), Scalars.integer(scaleOf(0, dividend.type(), divisor))));
        for (int i = 1; i < bands.size(); i++) {
            branches.addAll(List.of(isBelow(bands.get(i).least), Scalars.integer(bands.get(i - 1).scale)));
        }
        branches.add(Scalars.integer(bands.getLast().scale));
        return new Scalar.Call("case", branches, SqlType.INTEGER);
    }

    /**
     * The recipe of the {@code min} or the {@code max}. Quotients have their dividends' order within a band. Where two bands of huge ones
     * meet they may not, so the best dividend short of each such edge is a candidate too.
     */
    Scalar extreme(String name, Folds folds) {
        boolean isMax = name.equals("max");
        List<Scalar> conditions = new ArrayList<>(List.of(Constant.TRUE));
        for (Band band : bands) {
            if (band.least >= ORDERED_UNITS) {
                conditions.add(Scalars.call(isMax ? "<" : ">=", units, number(band.least)));
                conditions.add(Scalars.call(isMax ? "<=" : ">", units, number(-band.least)));
            }
        }
        return Recipe.extreme(
                isMax ? "greatest" : "least",
                conditions.stream()
                        .map(condition -> Recipe.sequence(
                                Recipe.of(folds.of(name, dividend, condition)), Recipe.word(divisor), Recipe.word("/")))
                        .toList());
    }

    private static Scalar number(long value) {
        return new Constant(value, SqlType.BIGINT);
    }
}
