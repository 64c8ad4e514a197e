package io.minitable.estimate.statistics;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Stats;
import io.minitable.estimate.statistics.Measurement.Trial;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.BinomialDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds each kind of interval to the target, but for the {@link KnownMisses}, and prints the rows of the tables in
 * docs/internals/intervals.md: the median error, the coverage, and the share of open intervals.
 */
class IntervalCoverageTest {
    private static final List<Integer> SAMPLED_ROWS = List.of(10, 100, 300, 1_000, 10_000);
    private static final List<Integer> SAMPLED_LABELS = List.of(100, 1_000, 10_000, 100_000);

    /** Measures one row of a table, and returns the misses that are not known, and the known ones that are gone. */
    private static List<String> unknownMisses(
            String row, List<Integer> sizes, double truth, Function<Sample, Trial> estimator) {
        List<Measurement> cells = sizes.stream()
                .map(rows -> Measurement.of((double) rows / Population.ROWS, truth, estimator))
                .toList();
        System.out.println(cells.stream().map(Measurement::toString).collect(joining(" | ", "| " + row + " | ", " |")));
        List<String> unknown = new ArrayList<>();
        for (int i = 0; i < sizes.size(); i++) {
            Measurement cell = cells.get(i);
            KnownMisses.surprises(row, sizes.get(i), cell.misses())
                    .forEach(surprise -> unknown.add(surprise + ": " + cell));
        }
        return unknown;
    }

    @Test
    void countsMeetTheTargetFromAFewRowsToHalfTheTable() {
        Population population = Distribution.UNIFORM.population();
        assertThat(unknownMisses("count", SAMPLED_ROWS, Population.ROWS, sample -> {
                    int rows = sample.valuesOf(population).length;
                    return new Trial(
                            rows / sample.fraction,
                            Counts.bounds(rows, sample.fraction),
                            Math.sqrt(rows) / sample.fraction);
                }))
                .isEmpty();
        for (double fraction : new double[] {0.03, 0.1, 0.5, 0.9}) {
            var sampled = new BinomialDistribution(200, fraction);
            double coverage = IntStream.rangeClosed(0, 200)
                    .filter(rows -> Counts.bounds(rows, fraction).holds(200))
                    .mapToDouble(sampled::probability)
                    .sum();
            assertThat(coverage).as("200 rows at %s", fraction).isBetween(0.93, 0.99);
        }
    }

    @ParameterizedTest
    @FieldSource("io.minitable.estimate.statistics.Distribution#SEEN")
    @FieldSource("io.minitable.estimate.statistics.Distribution#HELD_OUT")
    @FieldSource("io.minitable.estimate.statistics.Distribution#FRESH")
    void sumsAndAveragesMeetTheTarget(Distribution distribution) {
        Population population = distribution.population();
        var source = new Source(population, List.of());
        assertThat(List.of(
                        unknownMisses("sum, " + distribution, SAMPLED_ROWS, population.sum(), source::sum),
                        unknownMisses(
                                "avg, " + distribution,
                                SAMPLED_ROWS,
                                population.sum() / Population.ROWS,
                                source::average),
                        unknownMisses(
                                "sum with no larger sample, " + distribution,
                                SAMPLED_ROWS,
                                population.sum(),
                                source::sumOfLargestSample)))
                .allMatch(List::isEmpty);

        double variance = Stats.of(population.values()).populationVariance();
        for (double rows : List.of(100, 1_000, 10_000)) {
            Measurement cell = Measurement.of(rows / Population.ROWS, variance, source::variance);
            System.out.printf("| variance, %s, %.0f rows | %s |%n", distribution, rows, cell);
            assertThat(cell.misses())
                    .as("a variance of %s rows: %s", rows, cell)
                    .doesNotContain(Measurement.Miss.FALSE);
        }
    }

    /** The group has a fifth of the table's rows. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
        lognormal σ=2;                        uniform
        Pareto α=1.3;                         exponential
        1 row in 500 is 100 times larger;     exponential
        1 row in 5,000 is 2,000 times larger; exponential
        1 row in 400 is a large refund;       lognormal σ=1
        two giants in the million;            lognormal σ=1
        exponential;                          1 row in 500 is 100 times larger
        exponential;                          1 row in 5,000 is 2,000 times larger
        exponential;                          lognormal σ=2
        """)
    void sumsOfAGroupUnlikeTheRestOfItsTable(String groupName, String restName) {
        Population group = Distribution.named(groupName).population();
        var source = new Source(group, Distribution.named(restName).otherPopulations(4));
        String row = groupName + ", among " + restName;
        assertThat(List.of(
                        unknownMisses("sum, " + row, SAMPLED_ROWS, group.sum(), source::sum),
                        unknownMisses(
                                "sum with no larger sample, " + row,
                                SAMPLED_ROWS,
                                group.sum(),
                                source::sumOfLargestSample)))
                .allMatch(List::isEmpty);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.9, 0.99})
    void quantilesMeetTheTarget(double quantile) {
        Population population = Distribution.LOGNORMAL.population();
        String row = "quantile " + quantile + ", lognormal σ=2";
        assertThat(unknownMisses(row, SAMPLED_ROWS, population.quantile(quantile), sample -> {
                    double[] values = sample.valuesOf(population);
                    Bounds ranks = Quantiles.ranks(values.length, quantile, sample.fraction);
                    DoubleUnaryOperator value =
                            rank -> Double.isInfinite(rank) || values.length == 0 ? rank : values[(int) rank - 1];
                    return new Trial(
                            value.applyAsDouble(Math.ceil(quantile * values.length)),
                            new Bounds(value.applyAsDouble(ranks.low()), value.applyAsDouble(ranks.high())),
                            Double.NaN);
                }))
                .isEmpty();
    }

    @ParameterizedTest
    @FieldSource("io.minitable.estimate.statistics.Distribution#LABELS")
    void distinctCountsMeetTheTarget(Distribution distribution) {
        Population population = distribution.population();
        double truth = population.frequencies().distinct();
        Function<Sample, Trial> estimator = sample -> {
            Frequencies frequencies = Population.frequencies(sample.valuesOf(population));
            return new Trial(frequencies.estimate(sample.fraction), frequencies.bounds(sample.fraction), Double.NaN);
        };
        assertThat(unknownMisses("distinct, " + distribution, SAMPLED_LABELS, truth, estimator))
                .isEmpty();
        assertThat(Measurement.of(0.1, truth, estimator).error()).isLessThan(0.2);
    }

    @Test
    void anAverageOfValuesFarFromZeroKeepsASaneInterval() {
        var population = new Population(1, random -> random.nextDouble(1.8e15, 1.8e15 + 1e6));
        Sample sample = Sample.many(1e-3).getFirst();
        Trial trial = new Source(population, List.of()).average(sample);
        assertThat(trial.bounds().width()).isBetween(1e3, 1e5);
    }
}
