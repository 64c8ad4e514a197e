package io.minitable.sql.statistics;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * How an estimate and its interval did over many samples.
 *
 * @param coverage the share of intervals that held the truth
 * @param open the share that had an open side
 * @param error the median error, relative to the truth
 * @param normalCoverage the coverage of the plain normal interval, where there is one
 * @param width the median width, relative to that interval's
 */
record Measurement(double coverage, double open, double error, double normalCoverage, double width) {
    private static final int MOST_TRIALS = 4_000;
    private static final int ROWS_TO_DRAW = 10_000_000;

    private static final Map<Draw, List<int[]>> SAMPLES = new ConcurrentHashMap<>();

    private record Draw(long seed, double fraction) {}

    /** One sample's answer. {@code standardError} is NaN where there is no normal interval. */
    record Trial(double estimate, Bounds bounds, double standardError) {}

    static Measurement of(Population population, double fraction, double truth, Function<double[], Trial> estimator) {
        List<Trial> trials =
                SAMPLES.computeIfAbsent(new Draw(population.samplingSeed(), fraction), Measurement::draw).stream()
                        .map(rows -> estimator.apply(population.pick(rows)))
                        .toList();
        return new Measurement(
                share(trials, trial -> trial.bounds.holds(truth)),
                share(trials, trial -> Double.isInfinite(trial.bounds.width())),
                median(trials, trial -> Math.abs(trial.estimate / truth - 1)),
                share(trials, trial -> Math.abs(trial.estimate - truth) <= Bounds.Z * trial.standardError),
                median(trials, trial -> trial.bounds.width() / (2 * Bounds.Z * trial.standardError)));
    }

    private static List<int[]> draw(Draw draw) {
        double fraction = draw.fraction();
        var random = new SplittableRandom(draw.seed());
        return Stream.generate(() -> Population.sampleRows(fraction, random))
                .limit(Math.min(MOST_TRIALS, (long) (ROWS_TO_DRAW / fraction / Population.ROWS)))
                .toList();
    }

    private static double share(List<Trial> trials, Predicate<Trial> test) {
        return (double) trials.stream().filter(test).count() / trials.size();
    }

    private static double median(List<Trial> trials, ToDoubleFunction<Trial> measure) {
        return trials.stream().mapToDouble(measure).sorted().toArray()[trials.size() / 2];
    }

    @Override
    public String toString() {
        String cell = String.format(
                Locale.ROOT, error < 0.1 ? "±%.1f%%, %.1f%%" : "±%.0f%%, %.1f%%", 100 * error, 100 * coverage);
        if (normalCoverage >= 0.93 && width > 2 && open < 0.5) {
            cell += String.format(Locale.ROOT, ", %.1f× wide", width);
        }
        return open < 0.005 ? cell : cell + String.format(Locale.ROOT, " (%.0f%% open)", 100 * open);
    }
}
