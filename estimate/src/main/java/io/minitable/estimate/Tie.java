package io.minitable.estimate;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * So many groups with one figure, as a bucket of a {@link Summary} gives them in its first three columns.
 *
 * @param value negated if the smallest wins, and measured from the bar if there is one
 * @param rows the sampled rows of each group, or 0 if they are unknown
 */
record Tie(double groups, double value, double variance, double rows) {
    /**
     * With halves, the summary's variance is a factor for their mean square distance from the whole, which is as large as the whole's
     * from an endless source. It is NaN if no half has the bucket.
     */
    static Tie in(Summary whole, List<Summary> halves, long bucket, double rows) {
        double value = whole.value(bucket, 1);
        double squares = halves.stream()
                .filter(half -> half.buckets().contains(bucket))
                .mapToDouble(half -> Math.pow(half.value(bucket, 1) - value, 2))
                .average()
                .orElse(halves.isEmpty() ? 1 : Double.NaN);
        return new Tie(whole.value(bucket, 0), value, whole.value(bucket, 2) * squares, rows);
    }

    /** Adds up something of each group. */
    static double sum(List<Tie> ties, ToDoubleFunction<Tie> term) {
        return ties.stream()
                .mapToDouble(tie -> tie.groups * term.applyAsDouble(tie))
                .sum();
    }

    double error() {
        return Math.sqrt(Math.max(0, variance));
    }
}
