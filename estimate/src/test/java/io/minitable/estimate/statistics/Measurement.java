package io.minitable.estimate.statistics;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * How an estimate and its interval did over many samples.
 *
 * @param coverage the share of intervals that held the truth
 * @param open the share that had an open side
 * @param error the median error, relative to the truth
 * @param normalCoverage the coverage of the plain normal interval, where there is one
 * @param width the median width, relative to that interval's
 * @param nearSide the same for the shorter side alone
 */
record Measurement(
        double coverage, double open, double error, double normalCoverage, double width, double nearSide, int trials) {
    private static final double LEAST_COVERAGE = 0.93;
    private static final double MOST_COVERAGE = 0.99;
    private static final double MOST_WIDTH = 2;

    enum Miss {
        /** It holds the truth less than 93% of the time. */
        FALSE,
        /** It holds it more than 99% of the time. */
        CAUTIOUS,
        /** It is more than twice as wide as the normal interval, and that one holds. */
        WIDE,
        /** It is cautious, and even its shorter side is more than twice as long as the normal one. An open side is no excuse for that. */
        SLACK
    }

    /** One sample's answer. {@code standardError} is NaN where there is no normal interval. */
    record Trial(double estimate, Bounds bounds, double standardError) {}

    static Measurement of(double fraction, double truth, Function<Sample, Trial> estimator) {
        List<Trial> trials =
                Sample.many(fraction).parallelStream().map(estimator).toList();
        return new Measurement(
                share(trials, trial -> trial.bounds.holds(truth)),
                share(trials, trial -> Double.isInfinite(trial.bounds.width())),
                median(trials, trial -> Math.abs(trial.estimate / truth - 1)),
                share(trials, trial -> Math.abs(trial.estimate - truth) <= Bounds.Z * trial.standardError),
                median(trials, trial -> trial.bounds.width() / (2 * Bounds.Z * trial.standardError)),
                median(
                        trials,
                        trial -> Math.min(trial.estimate - trial.bounds.low(), trial.bounds.high() - trial.estimate)
                                / (Bounds.Z * trial.standardError)),
                trials.size());
    }

    /** The ways in which it misses the target by more than chance, which is two standard errors of so many trials. */
    Set<Miss> misses() {
        Set<Miss> misses = EnumSet.noneOf(Miss.class);
        if (coverage < LEAST_COVERAGE - chance(LEAST_COVERAGE)) {
            misses.add(Miss.FALSE);
        }
        if (coverage > MOST_COVERAGE + chance(MOST_COVERAGE)) {
            misses.add(Miss.CAUTIOUS);
            if (nearSide > MOST_WIDTH) {
                misses.add(Miss.SLACK);
            }
        }
        if (isWide()) {
            misses.add(Miss.WIDE);
        }
        return misses;
    }

    private boolean isWide() {
        return normalCoverage >= LEAST_COVERAGE && width > MOST_WIDTH;
    }

    private double chance(double share) {
        return 2 * Math.sqrt(share * (1 - share) / trials);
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
        if (isWide() && Double.isFinite(width)) {
            cell += String.format(Locale.ROOT, ", %.1f× wide", width);
        }
        return open < 0.005 ? cell : cell + String.format(Locale.ROOT, " (%.0f%% open)", 100 * open);
    }
}
