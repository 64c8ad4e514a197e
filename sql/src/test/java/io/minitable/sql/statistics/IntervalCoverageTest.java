package io.minitable.sql.statistics;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Prints the rows of the table in docs/accuracy.md: the median error, the coverage, and the share of open intervals. */
class IntervalCoverageTest {
    private static final double[] FRACTIONS = {1e-5, 1e-4, 1e-3, 1e-2};

    private static List<Measurement> measure(
            String row,
            Population population,
            double truth,
            double[] fractions,
            BiFunction<double[], Double, Measurement.Trial> estimator) {
        List<Measurement> cells = Arrays.stream(fractions)
                .mapToObj(fraction ->
                        Measurement.of(population, fraction, truth, sample -> estimator.apply(sample, fraction)))
                .toList();
        System.out.println(cells.stream().map(Measurement::toString).collect(joining(" | ", "| " + row + " | ", " |")));
        return cells;
    }

    /** An open side holds every value, so the upper limit is for intervals that are mostly closed. */
    private static void assertMeetsTarget(Measurement cell) {
        assertThat(cell.coverage()).as("coverage of %s", cell).isGreaterThanOrEqualTo(0.93);
        if (cell.open() < 0.5) {
            assertThat(cell.coverage()).as("coverage of %s", cell).isLessThanOrEqualTo(0.99);
        }
        if (cell.normalCoverage() >= 0.93) {
            assertThat(cell.width()).as("width of %s", cell).isLessThanOrEqualTo(2);
        }
    }

    @Test
    void countsMeetTheTargetFromAFewRowsToHalfTheTable() {
        measure(
                        "count",
                        Distribution.UNIFORM.population(),
                        Population.ROWS,
                        FRACTIONS,
                        (sample, fraction) -> new Measurement.Trial(
                                sample.length / fraction,
                                Counts.bounds(sample.length, fraction),
                                Math.sqrt(sample.length) / fraction))
                .forEach(IntervalCoverageTest::assertMeetsTarget);
        for (double fraction : new double[] {0.03, 0.1, 0.5, 0.9}) {
            var sampled = new org.apache.commons.math3.distribution.BinomialDistribution(200, fraction);
            double coverage = IntStream.rangeClosed(0, 200)
                    .filter(rows -> Counts.bounds(rows, fraction).holds(200))
                    .mapToDouble(sampled::probability)
                    .sum();
            assertThat(coverage).as("200 rows at %s", fraction).isBetween(0.93, 0.99);
        }
    }

    static Stream<Distribution> amounts() {
        return Stream.concat(Distribution.FITTED.stream(), Distribution.FRESH.stream());
    }

    @ParameterizedTest
    @MethodSource("amounts")
    void sumsAndAveragesHoldTheTruthAndAreNotMuchWiderThanTheyNeedBe(Distribution distribution) {
        for (List<Measurement> cells : sumsAndAverages(distribution.name(), distribution.population())) {
            assertThat(cells).allMatch(cell -> cell.coverage() >= distribution.leastCoverage());
            assertThat(cells.subList(1, cells.size()))
                    .allMatch(cell -> cell.normalCoverage() < 0.93 || cell.width() <= 2)
                    .allMatch(cell ->
                            cell.coverage() <= 0.99 || cell.open() >= 0.1 || distribution.leastCoverage() < 0.93);
        }
    }

    private static List<List<Measurement>> sumsAndAverages(String distribution, Population population) {
        List<Measurement> sums =
                measure("sum, " + distribution, population, population.sum(), FRACTIONS, (sample, fraction) -> {
                    Moments moments = Population.moments(sample);
                    return new Measurement.Trial(
                            moments.sum() / fraction,
                            moments.sumBounds(fraction),
                            Math.sqrt(moments.squares()) / fraction);
                });
        List<Measurement> averages = measure(
                "avg, " + distribution,
                population,
                population.sum() / Population.ROWS,
                FRACTIONS,
                (sample, fraction) -> {
                    Moments moments = Population.moments(sample);
                    double mean = moments.sum() / moments.count();
                    double variance = (moments.squares() - mean * moments.sum()) / (moments.count() - 1);
                    return new Measurement.Trial(
                            mean, moments.averageBounds(fraction), Math.sqrt(variance / moments.count()));
                });
        return List.of(sums, averages);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.9, 0.99})
    void quantilesMeetTheTarget(double quantile) {
        Population population = Distribution.LOGNORMAL.population();
        measure(
                        "quantile " + quantile + ", lognormal σ=2",
                        population,
                        population.quantile(quantile),
                        FRACTIONS,
                        (sample, fraction) -> {
                            Bounds ranks = Quantiles.ranks(sample.length, quantile, fraction);
                            DoubleUnaryOperator value = rank ->
                                    Double.isInfinite(rank) || sample.length == 0 ? rank : sample[(int) rank - 1];
                            return new Measurement.Trial(
                                    value.applyAsDouble(Math.ceil(quantile * sample.length)),
                                    new Bounds(value.applyAsDouble(ranks.low()), value.applyAsDouble(ranks.high())),
                                    Double.NaN);
                        })
                .forEach(IntervalCoverageTest::assertMeetsTarget);
    }

    @ParameterizedTest
    @FieldSource("io.minitable.sql.statistics.Distribution#LABELS")
    void distinctCountsAreBoundedWhateverTheDistribution(Distribution distribution) {
        Population population = distribution.population();
        List<Measurement> cells = measure(
                "distinct, " + distribution,
                population,
                population.frequencies().distinct(),
                new double[] {1e-4, 1e-3, 1e-2, 1e-1},
                (sample, fraction) -> {
                    Frequencies frequencies = Population.frequencies(sample);
                    return new Measurement.Trial(
                            frequencies.estimate(fraction), frequencies.bounds(fraction), Double.NaN);
                });
        assertThat(cells).allSatisfy(cell -> assertThat(cell.coverage()).isGreaterThanOrEqualTo(0.93));
        assertThat(cells.getLast().error()).isLessThan(0.2);
    }

    @Test
    void anAverageOfValuesFarFromZeroKeepsASaneInterval() {
        double[] timestamps = new SplittableRandom(1)
                .doubles(1_000, 1.8e15, 1.8e15 + 1e6)
                .sorted()
                .toArray();
        Bounds bounds = Population.moments(timestamps).averageBounds(0.01);
        assertThat(bounds.width()).isBetween(1e3, 1e5);
    }
}
