package io.minitable.estimate;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.statistics.Amounts;
import io.minitable.estimate.statistics.Bounds;
import io.minitable.estimate.statistics.Counts;
import io.minitable.estimate.statistics.Frequencies;
import io.minitable.estimate.statistics.GroupTail;
import io.minitable.estimate.statistics.Moments;
import io.minitable.estimate.statistics.Propagation;
import io.minitable.estimate.statistics.Quantiles;
import io.minitable.estimate.statistics.Spread;
import io.minitable.estimate.statistics.Subtotal;
import io.minitable.estimate.statistics.TableTail;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.types.SqlType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The estimators that the gateway's engine calls back for. Each takes the sampled fraction and then its inputs. */
@SuppressWarnings("ImmutableEnumChecker") // Its lambdas have no state.
public enum Formula {
    COUNT(inputs -> Counts.bounds(inputs[1], inputs[0])),
    SUM(inputs -> amounts(inputs).sumLow(), inputs -> amounts(inputs).sumHigh()),
    LIMITED_SUM(inputs -> amounts(inputs).sumLow(), inputs -> amounts(inputs).sumLimit()),
    AVERAGE(inputs -> amounts(inputs).averageLow(), inputs -> amounts(inputs).averageHigh()),
    /** A bound that lies at least so far from an estimate. */
    WIDENED(inputs -> Math.min(inputs[1], inputs[2] - inputs[3]), inputs -> Math.max(inputs[1], inputs[2] + inputs[3])),
    /** A bound that is moved outwards by so much, and never inwards. */
    EXTENDED(inputs -> inputs[1] - Math.max(0, inputs[2]), inputs -> inputs[1] + Math.max(0, inputs[2])),
    /** A bound that is open if the input after it is above zero. */
    OPENED(inputs -> inputs[2] > 0
            ? new Bounds(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY)
            : new Bounds(inputs[1], inputs[1])),
    /** Of a low bound, an estimate and a high bound: how far the longer side reaches. */
    MARGIN(inputs -> new Bounds(0, margin(inputs))),
    /** The same as a share of the estimate. */
    ERROR(inputs -> new Bounds(0, margin(inputs) == 0 ? 0 : margin(inputs) / Math.abs(inputs[2]))),
    HIDDEN(inputs -> new Bounds(
            0, TableTail.of(Arrays.copyOfRange(inputs, 2, inputs.length)).hiddenBeyond(inputs[1], inputs[0]))),
    SUBTOTAL(inputs -> new Subtotal(inputs[0], inputs[1], inputs[2], inputs[3], inputs[4]).bounds()),
    VARIANCE(
            inputs -> new Spread(moments(inputs), inputs[0], inputs[10], inputs[11], tail(inputs, 12), tail(inputs, 15))
                    .bounds()),
    EXPRESSION(inputs -> new Propagation(inputs).low(), inputs -> new Propagation(inputs).high()),
    DISTINCT(inputs -> frequencies(inputs).bounds(inputs[0])),
    QUANTILE_RANK(inputs -> Quantiles.ranks(inputs[1], inputs[2], inputs[0]));

    private static final String PREFIX = "minitable_";
    private static final Map<String, ToDoubleFunction<double[]>> BY_NAME = new TreeMap<>();
    private static final Map<String, Builtin> FUNCTIONS = new HashMap<>();

    static {
        for (Formula formula : values()) {
            BY_NAME.put(formula.nameOf(Side.LOW), formula.low);
            BY_NAME.put(formula.nameOf(Side.HIGH), formula.high);
        }
        BY_NAME.put(
                DISTINCT.nameOf(Side.ESTIMATE), inputs -> frequencies(inputs).estimate(inputs[0]));
        BY_NAME.forEach((name, formula) -> FUNCTIONS.put(name, functionOf(name, formula)));
    }

    private final ToDoubleFunction<double[]> low;
    private final ToDoubleFunction<double[]> high;

    Formula(Function<double[], Bounds> bounds) {
        this(
                inputs -> bounds.apply(inputs).low(),
                inputs -> bounds.apply(inputs).high());
    }

    Formula(ToDoubleFunction<double[]> low, ToDoubleFunction<double[]> high) {
        this.low = low;
        this.high = high;
    }

    /** Gives the name and the body of each function that a plan may call. */
    public static void forEachFunction(BiConsumer<String, ToDoubleFunction<double[]>> definer) {
        BY_NAME.forEach(definer);
    }

    /** Whether the expression is a call of a formula. */
    static boolean is(Scalar scalar) {
        return scalar instanceof Call call && FUNCTIONS.containsKey(call.name());
    }

    /** Whether the expression itself is one that only a gateway can compute: a formula, or a fact about the answer. */
    public static boolean needsGateway(Scalar scalar) {
        return scalar instanceof Call call && call.name().startsWith(PREFIX);
    }

    /** Whether it estimates a distinct count. Its arguments are the fraction and then the components of {@link Frequencies}. */
    public static boolean isDistinctEstimate(Scalar scalar) {
        return scalar instanceof Call call && call.name().equals(DISTINCT.nameOf(Side.ESTIMATE));
    }

    /** Whether it gives the width of an interval, which is meant to depend on the rate. */
    static boolean isWidth(Scalar scalar) {
        return Logic.isCall(scalar, MARGIN.nameOf(Side.HIGH)) || Logic.isCall(scalar, ERROR.nameOf(Side.HIGH));
    }

    /** A {@code double precision}, which is NULL for an open side. */
    Scalar call(Side side, Scalar fraction, List<Scalar> inputs) {
        List<Scalar> arguments =
                Stream.concat(Stream.of(fraction), inputs.stream()).toList();
        return new Call(requireNonNull(FUNCTIONS.get(nameOf(side))), arguments, SqlType.DOUBLE);
    }

    private static Builtin functionOf(String name, ToDoubleFunction<double[]> formula) {
        return Builtin.ofFinalStep(
                name, true, call -> name + "(CAST(" + call.join(" AS DOUBLE), CAST(") + " AS DOUBLE))", _ -> row -> {
                    double[] inputs = new double[row.count()];
                    Arrays.setAll(inputs, row::real);
                    double result = formula.applyAsDouble(inputs);
                    return Double.isFinite(result) ? result : null;
                });
    }

    private String nameOf(Side side) {
        return (PREFIX + name() + "_" + side).toLowerCase(Locale.ROOT);
    }

    private static double margin(double[] inputs) {
        return Math.max(inputs[2] - inputs[1], inputs[3] - inputs[2]);
    }

    private static Amounts amounts(double[] inputs) {
        return new Amounts(
                moments(inputs),
                inputs[0],
                TableTail.of(Arrays.copyOfRange(inputs, 13, inputs.length)),
                tail(inputs, 10));
    }

    private static Moments moments(double[] inputs) {
        return new Moments(
                inputs[1], inputs[2], inputs[3], inputs[4], inputs[5], inputs[6], inputs[7], inputs[8], inputs[9]);
    }

    private static GroupTail tail(double[] inputs, int from) {
        return new GroupTail(inputs[from], inputs[from + 1], inputs[from + 2]);
    }

    private static Frequencies frequencies(double[] inputs) {
        return new Frequencies(inputs[1], inputs[2], inputs[3], inputs[4]);
    }
}
