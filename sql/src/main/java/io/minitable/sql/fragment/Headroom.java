package io.minitable.sql.fragment;

import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Proves that a move of a shape's parameters makes no row overflow. A refresh computes only the crossing rows again, so it
 * would not notice that {@code :epoch - born} has outgrown {@code integer} in one of the others. The proof is interval
 * arithmetic from the bounds of the columns, so it may fail although no row does.
 */
public final class Headroom {
    private final Function<Variable, Bounds> columns;

    /** The least and greatest finite value that an expression may have, in the units of {@link Affine}. */
    public record Bounds(double low, double high) {
        public static final Bounds UNKNOWN = new Bounds(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

        public Bounds with(Bounds other) {
            return new Bounds(Math.min(low, other.low), Math.max(high, other.high));
        }

        private static Bounds upTo(double magnitude) {
            return new Bounds(-magnitude, magnitude);
        }

        private Bounds plus(Bounds other) {
            return new Bounds(low + other.low, high + other.high);
        }

        private Bounds times(double factor) {
            return factor < 0 ? new Bounds(high * factor, low * factor) : new Bounds(low * factor, high * factor);
        }

        /** An end that is NaN is unknown, and gives way too. */
        private Bounds within(Bounds limits) {
            return new Bounds(low >= limits.low ? low : limits.low, high <= limits.high ? high : limits.high);
        }

        private boolean holds(Bounds other) {
            return low <= other.low && other.high <= high;
        }
    }

    public Headroom(Function<Variable, Bounds> columns) {
        this.columns = columns;
    }

    /** Whether every value that shifts, between two shapes of one form, surely stays within its type. */
    public boolean allows(Shape from, Shape to) {
        return allows(from.fragment().scalars(), to.fragment().scalars());
    }

    private boolean allows(List<Scalar> from, List<Scalar> to) {
        return IntStream.range(0, from.size()).allMatch(i -> allows(from.get(i), to.get(i)));
    }

    /** Only sums, multiples and casts can overflow by a shift. Any other function changes just in crossing rows. */
    private boolean allows(Scalar from, Scalar to) {
        if (from.equals(to)) {
            return true;
        }
        return allows(from.children(), to.children())
                && (Affine.weights(to).isEmpty() || fits(to) || new ScalarDrift().staysPut(from, to));
    }

    /** The margin covers the rounding of the bounds, which are doubles. */
    private boolean fits(Scalar value) {
        Bounds limits = limits(value.type());
        return limits.times(limits.high == Double.MAX_VALUE ? 1 : 1 - 1e-12).holds(unchecked(value));
    }

    private Bounds of(Scalar value) {
        return unchecked(value).within(limits(value.type()));
    }

    /** The bounds of an expression before its result is held to its type. */
    private Bounds unchecked(Scalar value) {
        List<Scalar> operands = value.children();
        List<BigDecimal> weights = Affine.weights(value);
        if (!weights.isEmpty()) {
            return IntStream.range(0, weights.size())
                    .filter(i -> weights.get(i).signum() != 0)
                    .mapToObj(i -> of(operands.get(i)).times(weights.get(i).doubleValue()))
                    .reduce(Bounds.upTo(0), Bounds::plus);
        }
        return switch (value) {
            case Variable column -> columns.apply(column);
            case Constant constant
            when constant.value() == null || Affine.valueOf(constant) != null -> {
                double number = Objects.requireNonNullElse(Affine.valueOf(constant), BigDecimal.ZERO)
                        .doubleValue();
                yield new Bounds(number, number);
            }
            case Cast cast when Numbers.isNumber(cast.value().type()) -> rounded(of(cast.value()));
            case Call call -> ofCall(call.name(), operands);
            default -> Bounds.UNKNOWN;
        };
    }

    private Bounds ofCall(String name, List<Scalar> operands) {
        return switch (name) {
            case "coalesce", "least", "greatest", "nullif" -> anyOf(operands.stream());
            case "case" ->
                anyOf(IntStream.range(0, operands.size())
                        .filter(i -> i % 2 == 1 || i == operands.size() - 1)
                        .mapToObj(operands::get));
            case "abs" -> {
                Bounds signed = of(operands.getFirst());
                yield signed.with(signed.times(-1));
            }
            case "floor", "ceil", "trunc", "round" ->
                operands.size() == 1 ? rounded(of(operands.getFirst())) : Bounds.UNKNOWN;
            case "/" -> {
                BigDecimal divisor = Affine.valueOf(operands.getLast());
                yield divisor == null
                        ? Bounds.UNKNOWN
                        : rounded(of(operands.getFirst()).times(1 / divisor.doubleValue()));
            }
            default -> Bounds.UNKNOWN;
        };
    }

    private Bounds anyOf(Stream<Scalar> alternatives) {
        return alternatives.map(this::of).reduce(Bounds::with).orElseThrow();
    }

    private static Bounds rounded(Bounds bounds) {
        return bounds.plus(Bounds.upTo(1));
    }

    private static Bounds limits(SqlType type) {
        return switch (type.kind()) {
            case INT2 -> new Bounds(Short.MIN_VALUE, Short.MAX_VALUE);
            case INT4 -> new Bounds(Integer.MIN_VALUE, Integer.MAX_VALUE);
            case INT8, INTERVAL -> Bounds.upTo(0x1p63);
            // Both start in 4714 BC.
            case DATE -> new Bounds(-2_440_588, Integer.MAX_VALUE - 1);
            case TIMESTAMP, TIMESTAMPTZ -> new Bounds(-2_440_588 * 86_400e6, 0x1p63);
            default ->
                Bounds.upTo(
                        type.isFixedNumeric()
                                ? Math.pow(10, type.wholeDigits()) - Math.pow(10, -type.scale())
                                : Double.MAX_VALUE);
        };
    }
}
