package io.minitable.estimate.statistics;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;

/**
 * The upper end of a column over its whole table, from which a group learns what its own few rows lack.
 *
 * <p>It is a short list of numbers, so that it can be passed to a function in SQL: how many values were surveyed, a
 * ceiling for them, the size from which a {@link GroupTail} has every value, and the means of the largest one, the next one, the next two, the next four and so on.
 */
public final class TableTail {
    static final TableTail UNKNOWN =
            new TableTail(new double[] {0, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY});

    private static final int FIRST_MEAN = 3;

    /** A group that lacks more expected values than this is taken to differ from the table, and borrows nothing. */
    private static final double MOST_EXPECTED = 10;

    /** Values are left out if the group has so few of them in the source that a 95% interval need not reach them. */
    private static final double FEWEST_IN_SOURCE = 0.04;

    /** A group's own tail speaks for itself from the value on of which it should have so many. */
    private static final double SEEN_IN_TAIL = 5;

    /** A survey knows a ceiling better than the group does only if it has this many times the values. */
    private static final double MUCH_LARGER = 10;

    /** What is left of rounding when a bin's values all equal the group's largest. */
    private static final double ROUNDING = 1e-9;

    private final double[] numbers;

    /** Takes back what {@link #numbers} gave, or none for a column that was not surveyed. */
    public static TableTail of(double[] numbers) {
        return numbers.length == 0 ? UNKNOWN : new TableTail(numbers);
    }

    static TableTail of(double values, double ceiling, double certainFrom, DoubleUnaryOperator sumOfLargest) {
        DoubleStream.Builder numbers =
                DoubleStream.builder().add(values).add(ceiling).add(certainFrom);
        for (double from = 0; from < values; from = endOfRanks(from, values)) {
            double to = endOfRanks(from, values);
            numbers.add((sumOfLargest.applyAsDouble(to) - sumOfLargest.applyAsDouble(from)) / (to - from));
        }
        return new TableTail(numbers.build().toArray());
    }

    private TableTail(double[] numbers) {
        this.numbers = numbers;
    }

    public DoubleStream numbers() {
        return Arrays.stream(numbers);
    }

    /** What no value exceeds, for a group with so many sampled values. It is infinite unless the column clearly ends. */
    double ceiling(double count) {
        return values() >= MUCH_LARGER * count ? numbers[1] : Double.POSITIVE_INFINITY;
    }

    /** What a group lacks whose sampled values all lie at or below the edge, if it may be like the table, but for what its own tail would show. */
    Excess beyond(double edge, double count, double fraction) {
        double share = count / values();
        double total = 0;
        double squares = 0;
        double from = 0;
        double seen = 0;
        for (int i = FIRST_MEAN; i < numbers.length && numbers[i] > edge + ROUNDING * Math.abs(edge); i++) {
            double to = endOfRanks(from, values());
            if (to * share > MOST_EXPECTED) {
                return Excess.NONE;
            }
            double expected = Math.max(0, to * share - Math.max(from * share, FEWEST_IN_SOURCE * fraction));
            double chance = Math.pow(Math.min(1, Math.abs(numbers[i]) / certainFrom()), 2);
            seen += expected / fraction * chance;
            if (chance < 1 && seen < SEEN_IN_TAIL) {
                double excess = numbers[i] - edge;
                total += expected * excess;
                squares += expected * excess * excess;
            }
            from = to;
        }
        // Chance decides how many such values the group has in the source, and how many the survey found.
        return total == 0 ? Excess.NONE : new Excess(total, squares * (fraction + share));
    }

    /**
     * The most by which a sample's worth of a group may exceed the edge, in values that neither the sample nor the group's own tail shows. It is
     * large where other groups' values fill the tail. Those of middling size hide best, as the tail draws by the square of size.
     */
    public double hiddenBeyond(double edge, double fraction) {
        if (numbers.length == FIRST_MEAN || Double.isInfinite(certainFrom())) {
            return 0;
        }
        // The sample and the tail are equally likely to have a value of this size.
        double even = certainFrom() * Math.sqrt(fraction);
        double value = Math.min(numbers[FIRST_MEAN], edge + Math.hypot(edge, even));
        return value <= Math.max(0, edge)
                ? 0
                : Amounts.LACKING * (1 - fraction) * (value - edge) / (1 + (1 - fraction) * Math.pow(value / even, 2));
    }

    /** A group has no value above this but those that its own tail shows. */
    double certainFrom() {
        return numbers[2];
    }

    private double values() {
        return numbers[0];
    }

    private static double endOfRanks(double from, double values) {
        return Math.min(values, Math.max(1, 2 * from));
    }
}
