package io.minitable.sql.estimate;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Judges one column of a result against the same column in other variants. A fair estimate neither rests on thin groups nor
 * depends on the rate. {@code journal/refusing-by-the-data.md} has the measurements behind the limits.
 *
 * @param isTotal whether the column's values add up, so that a missing row counts as zero
 */
record Stability(Summary whole, int column, boolean isTotal) {
    /** The share of a column by which it may move. */
    static final double TOLERANCE = 0.05;

    /** Small rows hardly count in that share, so the rows' own relative changes may only have this mean. */
    private static final double ROW_TOLERANCE = 0.1;

    /** A drift is put down to chance if it is less than this share of the gap between the halves. */
    private static final double CHANCE = 0.25;

    boolean movesIn(Summary doubted) {
        Set<Long> buckets = Sets.union(whole.buckets(), doubted.buckets());
        double moved = 0;
        double relative = 0;
        for (long bucket : buckets) {
            double before = whole.value(bucket, column);
            double change = Math.abs(doubted.value(bucket, column) - before);
            moved += change;
            relative += change == 0 ? 0 : Math.min(1, change / Math.abs(before));
        }
        return moved > TOLERANCE * size() || relative > ROW_TOLERANCE * buckets.size();
    }

    /** Whether the mean of the two halves, each of which is a sample of half the rate, is not the whole's value. */
    boolean driftsIn(Summary first, Summary second) {
        List<Gap> gaps = new ArrayList<>();
        Gap rest = Gap.of(whole.total(column), first.total(column), second.total(column));
        for (long bucket : Sets.intersection(whole.buckets(), Sets.intersection(first.buckets(), second.buckets()))) {
            gaps.add(Gap.of(whole.value(bucket, column), first.value(bucket, column), second.value(bucket, column)));
            rest = rest.minus(gaps.getLast());
        }
        double drift;
        double noise;
        if (isTotal) {
            // Rows that a variant lacks are compared together. A total may also move from one row to another.
            gaps.add(rest);
            drift = gaps.stream().mapToDouble(gap -> Math.abs(gap.drift)).sum();
            noise = gaps.stream().mapToDouble(gap -> Math.abs(gap.noise)).sum();
        } else {
            drift = Math.abs(gaps.stream().mapToDouble(Gap::drift).sum());
            noise = gaps.stream().mapToDouble(Gap::noise).reduce(0, Math::hypot);
        }
        return drift > TOLERANCE * size() && drift > CHANCE * noise;
    }

    private double size() {
        return whole.buckets().stream()
                .mapToDouble(bucket -> Math.abs(whole.value(bucket, column)))
                .sum();
    }

    private record Gap(double drift, double noise) {
        static Gap of(double whole, double first, double second) {
            return new Gap((first + second) / 2 - whole, first - second);
        }

        Gap minus(Gap other) {
            return new Gap(drift - other.drift, noise - other.noise);
        }
    }
}
