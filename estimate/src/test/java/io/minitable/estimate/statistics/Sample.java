package io.minitable.estimate.statistics;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A Bernoulli sample of a population's rows. As in a table, it lies within a largest one, which has a tenth of them. */
final class Sample {
    static final double LARGEST_FRACTION = 0.1;
    private static final int MOST_TRIALS = 4_000;
    private static final int ROWS_TO_DRAW = 10_000_000;
    private static final long SEED = 5_813;

    static final List<Sample> LARGEST = IntStream.range(0, 100)
            .mapToObj(number -> new Sample(
                    LARGEST_FRACTION,
                    number,
                    positions(Population.ROWS, LARGEST_FRACTION, new SplittableRandom(SEED + number))
                            .toArray()))
            .toList();

    private static final Map<Double, List<Sample>> BY_FRACTION = new ConcurrentHashMap<>();

    final double fraction;

    /** The position in {@link #LARGEST} of the one around it. */
    final int largest;

    private final int[] rows;

    private Sample(double fraction, int largest, int[] rows) {
        this.fraction = fraction;
        this.largest = largest;
        this.rows = rows;
    }

    /** The same ones at each call. */
    static List<Sample> many(double fraction) {
        return BY_FRACTION.computeIfAbsent(fraction, _ -> {
            var random = new SplittableRandom(SEED - 1);
            return IntStream.range(
                            0, (int) Math.min(MOST_TRIALS, Math.round(ROWS_TO_DRAW / fraction / Population.ROWS)))
                    .mapToObj(trial -> LARGEST.get(trial % LARGEST.size()).thinned(fraction, random))
                    .toList();
        });
    }

    /** Sorted, as the population's are. */
    double[] valuesOf(Population population) {
        return population.pick(rows);
    }

    private Sample thinned(double smaller, RandomGenerator random) {
        int[] kept = positions(rows.length, smaller / fraction, random)
                .map(position -> rows[position])
                .toArray();
        return new Sample(smaller, largest, kept);
    }

    /** Each of so many with this probability, in order. */
    private static IntStream positions(int count, double probability, RandomGenerator random) {
        IntStream.Builder positions = IntStream.builder();
        double meanGap = -1 / Math.log1p(-probability);
        for (long position = -1; (position += 1 + (long) (meanGap * random.nextExponential())) < count; ) {
            positions.add((int) position);
        }
        return positions.build();
    }
}
