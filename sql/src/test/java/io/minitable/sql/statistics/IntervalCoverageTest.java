package io.minitable.sql.statistics;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.sql.statistics.Measurement.Trial;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.distribution.BinomialDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds each kind of interval to the target, but for the {@link KnownMisses}, and prints the rows of the tables in
 * docs/accuracy.md: the median error, the coverage, and the share of open intervals.
 */
class IntervalCoverageTest {
    private static final List<Integer> SAMPLED_ROWS = List.of(10, 100, 300, 1_000, 10_000);
    private static final List<Integer> SAMPLED_LABELS = List.of(100, 1_000, 10_000, 100_000);

    private record Tails(TableTail lower, TableTail upper) {
        static Tails of(Histogram histogram) {
            return new Tails(histogram.lowerTail(), histogram.upperTail());
        }

        static Tails of(Sample sample, Population population) {
            return of(Population.histogram(sample.valuesOf(population)));
        }
    }

    /** Measures one row of a table, and returns the misses that are not known. */
    private static List<String> unknownMisses(
            String row, List<Integer> sizes, double truth, Function<Sample, Trial> estimator) {
        List<Measurement> cells = sizes.stream()
                .map(rows -> Measurement.of((double) rows / Population.ROWS, truth, estimator))
                .toList();
        System.out.println(cells.stream().map(Measurement::toString).collect(joining(" | ", "| " + row + " | ", " |")));
        List<String> unknown = new ArrayList<>();
        for (int i = 0; i < sizes.size(); i++) {
            for (Measurement.Miss miss : cells.get(i).misses()) {
                if (!KnownMisses.has(row, sizes.get(i), miss)) {
                    unknown.add("%s, %d rows, is %s: %s".formatted(row, sizes.get(i), miss, cells.get(i)));
                }
            }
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
    @FieldSource("io.minitable.sql.statistics.Distribution#SEEN")
    @FieldSource("io.minitable.sql.statistics.Distribution#HELD_OUT")
    void sumsAndAveragesMeetTheTarget(Distribution distribution) {
        Population population = distribution.population();
        List<Tails> surveys = Sample.LARGEST.stream()
                .map(largest -> Tails.of(largest, population))
                .toList();
        List<String> sums = unknownMisses(
                "sum, " + distribution,
                SAMPLED_ROWS,
                population.sum(),
                sample -> sum(
                        Population.moments(sample.valuesOf(population)), sample.fraction, surveys.get(sample.largest)));
        List<String> averages = unknownMisses(
                "avg, " + distribution,
                SAMPLED_ROWS,
                population.sum() / Population.ROWS,
                sample -> average(
                        Population.moments(sample.valuesOf(population)), sample.fraction, surveys.get(sample.largest)));
        assertThat(List.of(sums, averages)).allMatch(List::isEmpty);
    }

    /** A result that rests on all of the largest sample learns nothing from a survey. */
    @ParameterizedTest
    @FieldSource("io.minitable.sql.statistics.Distribution#SEEN")
    @FieldSource("io.minitable.sql.statistics.Distribution#HELD_OUT")
    void sumsWithNoSurveyMeetTheTargetUnlessOutliersLeaveNoSign(Distribution distribution) {
        Population population = distribution.population();
        var none = new Tails(TableTail.UNKNOWN, TableTail.UNKNOWN);
        assertThat(unknownMisses(
                        "sum with no survey, " + distribution,
                        SAMPLED_ROWS,
                        population.sum(),
                        sample -> sum(Population.moments(sample.valuesOf(population)), sample.fraction, none)))
                .isEmpty();
    }

    /** The group has a fifth of the table's rows. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
        lognormal σ=2;                    uniform
        Pareto α=1.3;                     exponential
        1 row in 500 is 100 times larger; exponential
        exponential;                      1 row in 500 is 100 times larger
        exponential;                      lognormal σ=2
        """)
    void sumsOfAGroupUnlikeTheRestOfItsTable(String groupName, String restName) {
        Population group = Distribution.named(groupName).population();
        Population rest = Distribution.named(restName).population();
        List<Tails> surveys = Sample.LARGEST.stream()
                .map(largest -> Stream.concat(
                                Population.histogram(largest.valuesOf(group)).bins().stream(),
                                Population.histogram(largest.valuesOf(rest)).bins().stream()
                                        .map(bin -> new Histogram.Bin(bin.outerEdge(), 4 * bin.count(), 4 * bin.sum())))
                        .toList())
                .map(bins -> Tails.of(new Histogram(bins)))
                .toList();
        assertThat(unknownMisses(
                        "sum, " + groupName + ", among " + restName,
                        SAMPLED_ROWS,
                        group.sum(),
                        sample -> sum(
                                Population.moments(sample.valuesOf(group)),
                                sample.fraction,
                                surveys.get(sample.largest))))
                .isEmpty();
    }

    private static Trial sum(Moments values, double fraction, Tails table) {
        return new Trial(
                values.sum() / fraction,
                new Bounds(
                        new Amounts(values, fraction, table.lower).sumLow(),
                        new Amounts(values, fraction, table.upper).sumHigh()),
                Math.sqrt(values.squares()) / fraction);
    }

    private static Trial average(Moments values, double fraction, Tails table) {
        double mean = values.sum() / values.count();
        double variance = (values.squares() - mean * values.sum()) / (values.count() - 1);
        return new Trial(
                mean,
                new Bounds(
                        new Amounts(values, fraction, table.lower).averageLow(),
                        new Amounts(values, fraction, table.upper).averageHigh()),
                Math.sqrt(variance / values.count()));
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
    @FieldSource("io.minitable.sql.statistics.Distribution#LABELS")
    void distinctCountsMeetTheTarget(Distribution distribution) {
        Population population = distribution.population();
        double truth = population.frequencies().distinct();
        Function<Sample, Trial> estimator = sample -> {
            Frequencies frequencies = Population.frequencies(sample.valuesOf(population));
            return new Trial(frequencies.estimate(sample.fraction), frequencies.bounds(sample.fraction), Double.NaN);
        };
        assertThat(unknownMisses("distinct, " + distribution, SAMPLED_LABELS, truth, estimator))
                .isEmpty();
        assertThat(Measurement.of(0.1, truth, estimator).error()).isLessThan(0.25);
    }

    @Test
    void anAverageOfValuesFarFromZeroKeepsASaneInterval() {
        var population = new Population(1, random -> random.nextDouble(1.8e15, 1.8e15 + 1e6));
        Sample sample = Sample.many(1e-3).getFirst();
        Tails table = Tails.of(Sample.LARGEST.get(sample.largest), population);
        Trial trial = average(Population.moments(sample.valuesOf(population)), sample.fraction, table);
        assertThat(trial.bounds().width()).isBetween(1e3, 1e5);
    }
}
