package io.minitable.estimate.statistics;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of arithmetic on estimates, from the estimates' own.
 *
 * <p>Each estimate's reach has a normal part, and a surplus for skewness and outliers. Surpluses never cancel, so all are
 * applied in full. The normal parts do, as those of a ratio's two sums: the estimates then move together, by their
 * correlations, in the direction that moves the result most. The result is computed at that point, not linearized.
 */
public final class Propagation {
    /** Two estimates that agree in every sampled row may differ in others, so their correlation loses this share of a row. */
    private static final double DOUBT = 0.25;

    private static final double STEP = 1e-3;

    private static final int STRETCHES = 32;
    private static final double ROUNDING = 1e-12;
    private static final List<Operator> OPERATORS = List.of(Operator.values());

    private final List<Term> terms = new ArrayList<>();
    private final int[] program;

    /** Where that starts in the whole expression's program, and the parts of the whole by where they end, so that each is bounded once. */
    private final int offset;

    private final Map<Integer, Propagation> parts;
    private @Nullable Bounds range;
    private @Nullable Boolean turns;

    /** NaN where it is unknown. */
    private final double[][] correlations;

    /** The signs that divisors and the like have at the estimates. Where one changes, the result has a pole or a turn. */
    private final List<Double> signs = new ArrayList<>();

    /** What a program can do with the last two values. */
    public enum Operator {
        PLUS((left, right) -> left + right),
        MINUS((left, right) -> left - right),
        TIMES((left, right) -> left * right),
        OVER((left, right) -> left / right),
        POWER(Math::pow),
        /** Of the right, to the base of the left. */
        LOGARITHM((left, right) -> Math.log(right) / Math.log(left));

        @SuppressWarnings("ImmutableEnumChecker") // It has no state.
        private final DoubleBinaryOperator function;

        Operator(DoubleBinaryOperator function) {
            this.function = function;
        }

        /** A program's other codes are the positions of terms. */
        public int code() {
            return -1 - OPERATORS.indexOf(this);
        }
    }

    /** With a variance of zero, all its reach is surplus. Totals of positive values are never correlated negatively. */
    private record Term(double value, double low, double high, double variance, boolean isPositiveTotal) {}

    /**
     * Reads, in this order: the sampled fraction; the number of terms, and for each its value, bounds, sum of squares and
     * whether it is a total of positive values; the length of a postfix program, and its codes; and then, for each pair
     * of terms that has one, their positions and sum of products. Sums are scaled to the source.
     */
    public Propagation(double[] inputs) {
        offset = 0;
        parts = new HashMap<>();
        PrimitiveIterator.OfDouble next = DoubleStream.of(inputs).iterator();
        double unseenPerRow = 1 / next.nextDouble() - 1;
        int count = (int) next.nextDouble();
        correlations = new double[count][];
        for (int i = 0; i < count; i++) {
            terms.add(new Term(
                    next.nextDouble(),
                    next.nextDouble(),
                    next.nextDouble(),
                    Math.max(0, next.nextDouble() * unseenPerRow),
                    next.nextDouble() == 1));
            correlations[i] =
                    DoubleStream.generate(() -> Double.NaN).limit(count).toArray();
            correlations[i][i] = 1;
        }
        program = new int[(int) next.nextDouble()];
        for (int i = 0; i < program.length; i++) {
            program[i] = (int) next.nextDouble();
        }
        while (next.hasNext()) {
            int i = (int) next.nextDouble();
            int j = (int) next.nextDouble();
            correlations[i][j] = correlation(terms.get(i), terms.get(j), next.nextDouble() * unseenPerRow);
            correlations[j][i] = correlations[i][j];
        }
    }

    /** For the part of a program that ends before this position and makes one value. */
    private Propagation(Propagation whole, int end) {
        int start = end;
        for (int lacking = 1; lacking > 0; lacking += whole.program[start] >= 0 ? -1 : 1) {
            start--;
        }
        terms.addAll(whole.terms);
        offset = whole.offset + start;
        parts = whole.parts;
        correlations = whole.correlations;
        program = Arrays.copyOfRange(whole.program, start, end);
    }

    private static double correlation(Term one, Term other, double covariance) {
        if (one.variance == 0 || other.variance == 0) {
            return 0;
        }
        double rows = Math.max(one.value * one.value / one.variance, other.value * other.value / other.variance);
        return Math.clamp(covariance / Math.sqrt(one.variance * other.variance), -1, 1)
                * (1 - DOUBT / Math.max(1, rows));
    }

    public double low() {
        return hasPole() ? Double.NEGATIVE_INFINITY : range().low();
    }

    public double high() {
        return hasPole() ? Double.POSITIVE_INFINITY : range().high();
    }

    /** A divisor that may have either sign lets the result have any size and sign. */
    private boolean hasPole() {
        for (int i = 0; i < program.length; i++) {
            if (program[i] == Operator.OVER.code() && partBefore(i).spansZero()) {
                return true;
            } else if (program[i] == Operator.POWER.code()) {
                Propagation exponent = partBefore(i);
                if (exponent.range().low() < 0
                        && partBefore(i - exponent.program.length).spansZero()) {
                    return true;
                }
            }
        }
        return false;
    }

    private Propagation partBefore(int end) {
        return parts.computeIfAbsent(offset + end, _ -> new Propagation(this, end));
    }

    private boolean spansZero() {
        return range().low() < 0 && range().high() > 0;
    }

    /** Slopes say nothing where the result turns, as a square does at zero. It is then bounded over its operands' whole intervals. */
    private Bounds range() {
        if (range == null) {
            range = turns() ? overOperands() : new Bounds(bound(-1), bound(1));
        }
        return range;
    }

    private Propagation right() {
        return partBefore(program.length - 1);
    }

    private Propagation left() {
        return partBefore(program.length - 1 - right().program.length);
    }

    private Operator lastOperator() {
        return OPERATORS.get(-1 - program[program.length - 1]);
    }

    private boolean turns() {
        if (turns == null) {
            turns = program.length > 1 && (left().turns() || right().turns() || turnsAtZero() || turnsWithOneTerm());
        }
        return turns;
    }

    private boolean turnsAtZero() {
        return switch (lastOperator()) {
            case TIMES ->
                left().range().width() > 0
                        && right().range().width() > 0
                        && (left().spansZero() || right().spansZero());
            case POWER -> left().spansZero();
            default -> false;
        };
    }

    /** Whether the result both rises and falls as a term that both operands have goes through its interval. */
    private boolean turnsWithOneTerm() {
        double[] point = terms.stream().mapToDouble(Term::value).toArray();
        double noise = ROUNDING * Math.abs(evaluate(point));
        return IntStream.of(left().program)
                .filter(code -> code >= 0 && IntStream.of(right().program).anyMatch(other -> other == code))
                .anyMatch(i -> {
                    Term term = terms.get(i);
                    double[] results = IntStream.rangeClosed(0, STRETCHES)
                            .mapToDouble(step ->
                                    evaluate(with(point, i, term.low + (term.high - term.low) * step / STRETCHES)))
                            .toArray();
                    return IntStream.range(0, STRETCHES).anyMatch(step -> results[step + 1] > results[step] + noise)
                            && IntStream.range(0, STRETCHES)
                                    .anyMatch(step -> results[step + 1] < results[step] - noise);
                });
    }

    private Bounds overOperands() {
        Bounds left = left().range();
        Bounds right = right().range();
        DoubleSummaryStatistics results = DoubleStream.of(left.low(), left.high(), left.holds(0) ? 0 : left.low())
                .flatMap(one -> DoubleStream.of(right.low(), right.high())
                        .map(other -> lastOperator().function.applyAsDouble(one, other)))
                .summaryStatistics();
        return Double.isNaN(results.getMin())
                ? new Bounds(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY)
                : new Bounds(results.getMin(), results.getMax());
    }

    private double bound(int side) {
        double[] point = terms.stream().mapToDouble(Term::value).toArray();
        double estimate = evaluate(point);
        double[] spreads = new double[point.length];
        double[] shifted = point.clone();
        double farthest = side * estimate;
        for (int i = 0; i < point.length; i++) {
            Term term = terms.get(i);
            if (term.low == term.high) {
                continue;
            }
            double slope = side * slope(point, i, scaleOf(term));
            // A term can have no effect until another has moved, as a divisor while the dividend is zero.
            boolean rises = slope == 0 ? side * slope(atEnds(side, estimate, point), i, scaleOf(term)) > 0 : slope > 0;
            double end = rises ? term.high : term.low;
            spreads[i] = Math.min(Math.abs(end - term.value), Bounds.Z * Math.sqrt(term.variance));
            shifted[i] = rises ? end - spreads[i] : end + spreads[i];
            if (term.low < 0 && term.high > 0 && Double.isFinite(evaluate(with(point, i, 0)))) {
                farthest = Math.max(farthest, side * evaluate(with(point, i, 0)));
            }
        }
        double bound = side * Math.max(farthest, side * evaluate(movedTogether(shifted, spreads, side)));
        return Double.isNaN(bound) ? side * Double.POSITIVE_INFINITY : bound;
    }

    /** Each term at the end that takes the result to this side by itself, if one does. */
    private double[] atEnds(int side, double estimate, double[] point) {
        double[] ends = point.clone();
        for (int i = 0; i < point.length; i++) {
            for (double end : new double[] {terms.get(i).low, terms.get(i).high}) {
                if (side * (evaluate(with(point, i, end)) - estimate) > 0) {
                    ends[i] = end;
                }
            }
        }
        return ends;
    }

    private static double scaleOf(Term term) {
        double width = Math.min(term.high - term.value, term.value - term.low);
        return width > 0 && Double.isFinite(width) ? width : Math.max(Math.abs(term.value), 1);
    }

    private double[] movedTogether(double[] point, double[] spreads, int side) {
        double[] effects = new double[point.length];
        for (int i = 0; i < point.length; i++) {
            effects[i] = spreads[i] == 0 ? 0 : side * slope(point, i, spreads[i]);
        }
        double[] pulls = new double[point.length];
        double squares = 0;
        for (int i = 0; i < point.length; i++) {
            for (int j = 0; j < point.length; j++) {
                pulls[i] += worstCorrelation(i, j, effects[i] * effects[j] > 0) * effects[j];
            }
            squares += pulls[i] * effects[i];
        }
        double[] moved = point.clone();
        for (int i = 0; i < point.length && squares > 0; i++) {
            moved[i] += spreads[i] * Math.clamp(pulls[i] / Math.sqrt(squares), -1, 1);
        }
        return moved;
    }

    private double worstCorrelation(int i, int j, boolean pullAlike) {
        if (!Double.isNaN(correlations[i][j])) {
            return correlations[i][j];
        }
        if (pullAlike) {
            return 1;
        }
        return terms.get(i).isPositiveTotal && terms.get(j).isPositiveTotal ? 0 : -1;
    }

    /** The change of the result for a step of this size in one term. */
    private double slope(double[] point, int term, double size) {
        return (evaluate(with(point, term, point[term] + STEP * size)) - evaluate(point)) / STEP;
    }

    private static double[] with(double[] point, int term, double value) {
        double[] changed = point.clone();
        changed[term] = value;
        return changed;
    }

    /** The first call notes the signs, and a later one is NaN if it finds others. */
    private double evaluate(double[] point) {
        Deque<Double> stack = new ArrayDeque<>();
        int checked = 0;
        for (int code : program) {
            if (code >= 0) {
                stack.push(point[code]);
                continue;
            }
            Operator operator = OPERATORS.get(-1 - code);
            double right = stack.pop();
            double left = stack.pop();
            if (operator == Operator.OVER || operator == Operator.POWER) {
                double sign = Math.signum(operator == Operator.OVER ? right : left);
                if (checked == signs.size()) {
                    signs.add(sign);
                }
                if (sign * signs.get(checked++) < 0) {
                    return Double.NaN;
                }
            }
            stack.push(operator.function.applyAsDouble(left, right));
        }
        return stack.pop();
    }
}
