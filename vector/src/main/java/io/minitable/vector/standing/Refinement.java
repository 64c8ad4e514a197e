package io.minitable.vector.standing;

import io.minitable.planner.Summary;
import io.minitable.vector.standing.Resolution.Stretch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the {@link Resolution} of a state's next round, from where its wanted ranks lie. Each new one costs the shards a scan, so
 * stretches get a margin in which the ranks can move, and a wider one after each miss.
 */
final class Refinement {
    /** Beyond the noise of a sample, a rank's margin is this share of the rows. */
    private static final double DRIFT = 0.0005;

    /** Each miss makes the margins, and the pairs that are counted exactly without more ado, this many times more. */
    private static final int GROWTH = 4;

    private static final int MAX_GROWTH_OF_PAIRS = 16;

    private final RankedValues state;
    private final Resolution present;
    private final double growth;
    private final Set<Stretch> wanted = new HashSet<>();
    private boolean isResolved = true;
    private boolean hasMissed;

    Refinement(RankedValues state) {
        this.state = state;
        this.present = state.resolution();
        this.growth = Math.pow(GROWTH, present.misses());
    }

    /** Notes a quantile that is wanted of every scope. */
    void want(Summary.Quantile quantile, int subset, double share) {
        for (RankedCounts counts : state.scopes()) {
            long rows = counts.total(subset);
            long margin = (long) Math.min((double) rows, growth * (Math.sqrt((double) rows) + DRIFT * (double) rows));
            for (long rank : RankedValues.ranksOf(quantile, rows, share)) {
                Stretch own = present.valuesOf(counts.codeAt(rank, subset));
                Stretch around = present.stretchOf(own.first());
                isResolved &= own.length() == 1;
                if (around == null) {
                    hasMissed = true;
                    return;
                }
                long first = present.valuesOf(counts.codeAt(Math.max(1, rank - margin), subset))
                        .first();
                long last = present.valuesOf(counts.codeAt(Math.min(rows, rank + margin), subset))
                        .last();
                wanted.add(new Stretch(Math.max(first, around.first()), Math.min(last, around.last())));
            }
        }
    }

    /** {@code fewPairs} cost less to send than another scan does. */
    Resolution next(long fewPairs) {
        if (hasMissed) {
            return present.afterMiss(state.scopes().size() > 1);
        } else if (isResolved) {
            return present;
        }
        Resolution values = present.narrowed(List.copyOf(wanted), true);
        long all = mostPairs(present);
        long inside = mostPairs(values);
        boolean areFew = (double) all <= (double) fewPairs * Math.min(growth, MAX_GROWTH_OF_PAIRS);
        // If each of many groups has few values, the stretches are wide because the groups differ, and finer buckets
        // would not narrow them.
        if (!areFew && inside > fewPairs * state.scopes().size() && present.hasFinerBuckets()) {
            return present.narrowed(List.copyOf(wanted), false);
        }
        return areFew || all <= 2 * inside ? present.narrowed(present.stretches(), true) : values;
    }

    /** At least as many as the scopes have different values in some stretches. */
    private long mostPairs(Resolution within) {
        long[] pairs = {0};
        for (RankedCounts counts : state.scopes()) {
            counts.forEach((code, count) -> {
                Stretch values = present.valuesOf(code);
                pairs[0] += within.stretchOf(values.first()) == null ? 0 : Math.min(count, values.length());
            });
        }
        return pairs[0];
    }
}
