package io.minitable.estimate.statistics;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/** A column of a million rows, sorted, and what SQL would compute from samples of it. */
final class Population {
    static final int ROWS = 1_000_000;

    private final double[] values;
    private final double sum;

    Population(long seed, ToDoubleFunction<RandomGenerator> distribution) {
        var random = new SplittableRandom(seed);
        values = DoubleStream.generate(() -> distribution.applyAsDouble(random))
                .limit(ROWS)
                .sorted()
                .toArray();
        sum = Arrays.stream(values).sum();
    }

    double sum() {
        return sum;
    }

    double quantile(double fraction) {
        return values[(int) Math.ceil(fraction * ROWS) - 1];
    }

    Frequencies frequencies() {
        return frequencies(values);
    }

    /** The values in these rows. */
    double[] pick(int[] rows) {
        double[] picked = new double[rows.length];
        Arrays.setAll(picked, i -> values[rows[i]]);
        return picked;
    }

    double[] values() {
        return values;
    }

    /** What shards answer to a survey. */
    static Histogram histogram(double[] sorted) {
        List<Histogram.Bin> bins = new ArrayList<>();
        for (int start = 0, end = 0; start < sorted.length; start = end) {
            double edge = Histogram.Bin.of(sorted[start], 1).outerEdge();
            double top = edge >= 0 ? edge : Math.nextDown(edge / Math.pow(2, 1.0 / Histogram.BINS_PER_OCTAVE));
            double sum = 0;
            do {
                sum += sorted[end++];
            } while (end < sorted.length && sorted[end] <= top);
            bins.add(new Histogram.Bin(edge, end - start, sum));
        }
        return new Histogram(bins);
    }

    static Moments moments(double[] sorted) {
        double[] sums = new double[6];
        for (double value : sorted) {
            sums[0] += value == 0 ? 0 : 1;
            sums[1] += value;
            sums[2] += value * value;
            sums[3] += value * value * value;
            sums[4] += Math.abs(value);
            sums[5] += Math.sqrt(Math.abs(value));
        }
        return sorted.length == 0
                ? new Moments(0, 0, 0, 0, 0, 0, 0, 0, 0)
                : new Moments(
                        sorted.length,
                        sums[0],
                        sums[1],
                        sums[2],
                        sums[3],
                        sums[4],
                        sums[5],
                        sorted[0],
                        sorted[sorted.length - 1]);
    }

    static Frequencies frequencies(double[] sorted) {
        double[] seen = new double[5];
        for (int start = 0, end = 0; start < sorted.length; start = end) {
            while (end < sorted.length && sorted[end] == sorted[start]) {
                end++;
            }
            seen[0]++;
            seen[Math.min(end - start, 4)]++;
        }
        return new Frequencies(seen[0], seen[1], seen[2], seen[3]);
    }
}
