package io.minitable.estimate.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AmountsTest {
    private static final double FRACTION = 0.01;

    /** Sorted, and with no negative zeros. */
    private static double[] draw(int count, RandomGenerator random) {
        Distribution distribution = Distribution.SEEN.get(random.nextInt(Distribution.SEEN.size()));
        double scale = new double[] {1, -1, 1e-30, 1e30, 0}[random.nextInt(5)];
        return DoubleStream.generate(() -> 0 + scale * distribution.values().applyAsDouble(random))
                .limit(count)
                .sorted()
                .toArray();
    }

    /** Sorted, with so many copies of the last value. */
    private static double[] digitsAnd(int digits, int copies, double last) {
        return DoubleStream.concat(
                        DoubleStream.iterate(1, digit -> digit % 9 + 1).limit(digits),
                        DoubleStream.generate(() -> last).limit(copies))
                .sorted()
                .toArray();
    }

    private static Amounts group(double[] values, double[] table) {
        return new Amounts(
                Population.moments(values),
                FRACTION,
                Population.histogram(table).upperTail(),
                GroupTail.NONE);
    }

    @Test
    void boundsEncloseTheEstimateWhateverTheGroupAndTheTable() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 5_000; trial++) {
            double[] values = draw(1 + random.nextInt(40), random);
            Moments moments = Population.moments(values);
            Histogram table = Population.histogram(draw(random.nextInt(1_000), random));
            var lower = new Amounts(moments, FRACTION, table.lowerTail(), GroupTail.NONE);
            var upper = new Amounts(moments, FRACTION, table.upperTail(), GroupTail.NONE);
            assertThat(moments.sum() / FRACTION).as(Arrays.toString(values)).isBetween(lower.sumLow(), upper.sumHigh());
            assertThat(moments.mean()).as(Arrays.toString(values)).isBetween(lower.averageLow(), upper.averageHigh());
        }
    }

    @Test
    void frequentOutliersWidenABoundAndOneGiantThatTheGroupHardlyHasDoesNot() {
        double[] values = digitsAnd(18, 0, 0);
        double clean = group(values, digitsAnd(100_000, 1, 20)).sumHigh();
        assertThat(group(values, digitsAnd(100_000, 1, 1e9)).sumHigh()).isEqualTo(clean);
        assertThat(group(values, digitsAnd(100_000, 200, 1e5)).sumHigh()).isGreaterThan(10 * clean);
    }

    @Test
    void aGroupThatPlainlyDiffersFromItsTableBorrowsNothing() {
        double[] values = digitsAnd(900, 0, 0);
        assertThat(group(values, digitsAnd(1_000, 1_000, 1e5)).sumHigh())
                .isEqualTo(group(values, new double[0]).sumHigh());
    }

    @Test
    void aCrowdedEndOfTheColumnClosesAnOpenSideAndALoneMaximumDoesNot() {
        double[] values = {1, 1, 1, 2, 3};
        assertThat(group(values, digitsAnd(1_000, 0, 0)).averageHigh()).isLessThan(10);
        assertThat(group(values, digitsAnd(1_000, 1, 12)).averageHigh()).isInfinite();
    }

    @Test
    void theHistogramsOfShardsMergeIntoTheWholeTables() {
        double[] one = digitsAnd(500, 3, -70);
        double[] other = digitsAnd(300, 2, 0);
        var merged = new Histogram(Stream.of(one, other)
                .flatMap(shard -> Population.histogram(shard).bins().stream())
                .toList());
        assertThat(merged)
                .isEqualTo(Population.histogram(DoubleStream.concat(Arrays.stream(one), Arrays.stream(other))
                        .sorted()
                        .toArray()));
        assertThat(merged.lowerTail().beyond(0, 805, 1).total()).isCloseTo(3 * 70, withinPercentage(2));
    }

    @Test
    void oneLargeRowCountsOnceInALowBound() {
        var giant = new Amounts(
                Population.moments(new double[] {1e6}),
                FRACTION,
                new Histogram(Population.histogram(digitsAnd(1_000, 0, 0)).bins(), 10).lowerTail(),
                GroupTail.NONE);

        assertThat(giant.sumLow()).isCloseTo(1e6, withinPercentage(1));
    }

    /** The sample has the source's one giant. */
    @ParameterizedTest
    @CsvSource({"6, 30", "6, 1000", "12, 30", "12, 1000", "25, 30"})
    void lowBoundsHoldBesideOneLargeRow(int rows, double giant) {
        var random = new SplittableRandom(rows);
        TableTail table =
                new Histogram(Population.histogram(new double[] {0.001, 1}).bins(), 30).lowerTail();
        int sumsHeld = 0;
        int meansHeld = 0;
        for (int trial = 0; trial < 2_000; trial++) {
            double[] others = DoubleStream.generate(random::nextExponential)
                    .limit(Math.round(rows / FRACTION))
                    .toArray();
            double[] sampled = DoubleStream.concat(
                            DoubleStream.of(others).filter(_ -> random.nextDouble() < FRACTION), DoubleStream.of(giant))
                    .sorted()
                    .toArray();
            var amounts = new Amounts(Population.moments(sampled), FRACTION, table, GroupTail.NONE);
            double sum = DoubleStream.of(others).sum() + giant;
            sumsHeld += amounts.sumLow() <= sum ? 1 : 0;
            meansHeld += amounts.averageLow() <= sum / (others.length + 1) ? 1 : 0;
        }
        assertThat(List.of(sumsHeld, meansHeld)).allMatch(held -> held >= 0.93 * 2_000);
    }

    /** Other groups' values fill the tail. This one has so many of the size that both the tail and the sample lack them all one time in ten. */
    @ParameterizedTest
    @ValueSource(doubles = {100, 3_000, 10_000, 40_000})
    void highBoundsReachOutliersThatACrowdedTailHides(double size) {
        double certainFrom = 100_000;
        double[] values = digitsAnd(1_000, 0, 0);
        var amounts = new Amounts(
                Population.moments(values),
                FRACTION,
                new Histogram(
                                Population.histogram(digitsAnd(10_000, 1_000, 60_000))
                                        .bins(),
                                certainFrom)
                        .upperTail(),
                GroupTail.NONE);
        double hidden = Math.log(0.1) / Math.log((1 - FRACTION) * (1 - Math.pow(size / certainFrom, 2)));
        double sum = DoubleStream.of(values).sum() / FRACTION + hidden * size;

        assertThat(amounts.sumHigh()).isGreaterThan(sum);
        assertThat(amounts.averageHigh()).isGreaterThan(sum / (values.length / FRACTION + hidden));
    }
}
