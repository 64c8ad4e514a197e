package io.minitable.estimate;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges the columns of a result against the same columns in other variants. A fair estimate neither rests on thin groups nor
 * depends on the rate. {@code journal/refusing-by-the-data.md} has the measurements behind the limits.
 *
 * @param totals how many of the first columns add up, so that a missing row counts as zero
 * @param statistics how many other columns follow
 */
record Stability(Summary whole, int totals, int statistics) {
    /** The share of a column that may rest on doubts. */
    static final double TOLERANCE = 0.05;

    /** Small rows hardly count in that share, so the rows' own relative changes may only have this mean. */
    private static final double ROW_TOLERANCE = 0.1;

    /** The share of a column by which it may differ from its mean over halves of the sample. */
    private static final double DRIFT_TOLERANCE = 0.05;

    /** A drift this small in one pair of halves makes the other pairs needless. */
    private static final double NO_DRIFT = 0.005;

    /**
     * Why the result is no fair estimate.
     *
     * @param pair two halves that make up the sample, or none
     */
    Optional<Refusal> judge(Summary doubted, List<Summary> pair, Supplier<List<Summary>> otherHalves) {
        if (columns().anyMatch(column -> moves(column, doubted))) {
            return Optional.of(Refusal.THIN_GROUPS);
        }
        if (pair.isEmpty() || !drifts(pair, NO_DRIFT)) {
            return Optional.empty();
        }
        List<Summary> halves =
                Stream.concat(pair.stream(), otherHalves.get().stream()).toList();
        return Optional.of(Refusal.DRIFT).filter(_ -> drifts(halves, DRIFT_TOLERANCE));
    }

    private IntStream columns() {
        return IntStream.range(0, totals + statistics);
    }

    private boolean moves(int column, Summary doubted) {
        Set<Long> buckets = Sets.union(whole.buckets(), doubted.buckets());
        double moved = 0;
        double relative = 0;
        for (long bucket : buckets) {
            double before = whole.value(bucket, column);
            double change = Math.abs(doubted.value(bucket, column) - before);
            moved += change;
            relative += change == 0 ? 0 : Math.min(1, change / Math.abs(before));
        }
        return moved > TOLERANCE * size(column) || relative > ROW_TOLERANCE * buckets.size();
    }

    /** A drift that cannot be measured is not a number, and so is within no tolerance. */
    private boolean drifts(List<Summary> halves, double tolerance) {
        return !columns().allMatch(column -> drift(column, halves) <= tolerance * size(column));
    }

    /**
     * A total may move from one row to another, so the drifts of its rows do not cancel, and the rows that some half lacks are
     * compared together. Those of a statistic do cancel, since each has some noise of its own.
     */
    private double drift(int column, List<Summary> halves) {
        double[] drifts = whole.buckets().stream()
                .filter(bucket ->
                        halves.stream().allMatch(half -> half.buckets().contains(bucket)))
                .mapToDouble(bucket -> drift(halves, summary -> summary.value(bucket, column)))
                .toArray();
        if (drifts.length == 0 && column >= totals && !whole.buckets().isEmpty()) {
            return Double.NaN;
        }
        double net = Arrays.stream(drifts).sum();
        return column < totals
                ? Arrays.stream(drifts).map(Math::abs).sum()
                        + Math.abs(drift(halves, summary -> summary.total(column)) - net)
                : Math.abs(net);
    }

    private double drift(List<Summary> halves, ToDoubleFunction<Summary> value) {
        return halves.stream().mapToDouble(value).average().orElseThrow() - value.applyAsDouble(whole);
    }

    private double size(int column) {
        return whole.buckets().stream()
                .mapToDouble(bucket -> Math.abs(whole.value(bucket, column)))
                .sum();
    }
}
