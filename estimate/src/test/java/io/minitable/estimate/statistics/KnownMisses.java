package io.minitable.estimate.statistics;

import static io.minitable.estimate.statistics.Measurement.Miss.CAUTIOUS;
import static io.minitable.estimate.statistics.Measurement.Miss.SLACK;
import static io.minitable.estimate.statistics.Measurement.Miss.WIDE;

import io.minitable.estimate.statistics.Measurement.Miss;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The cells that are wider or hold more often than the target, by their row and sampled rows. None may be too narrow. */
final class KnownMisses {
    private static final List<Cells> CELLS = List.of(
            // An extreme tail has an open side in place of a false one, and an open side always holds.
            new Cells(CAUTIOUS, "avg, 95% zeros, the rest lognormal", 100),
            new Cells(CAUTIOUS, "avg, Pareto α=1.05", 100, 300),
            new Cells(CAUTIOUS, "avg, Pareto α=1.1", 100),
            new Cells(CAUTIOUS, "avg, Pareto α=1.15", 100),
            new Cells(CAUTIOUS, "avg, Weibull k=0.3", 100),
            new Cells(CAUTIOUS, "avg, link counts, tail 1.35", 100),
            new Cells(CAUTIOUS, "avg, log-logistic, tail 1.2", 100),
            new Cells(CAUTIOUS, "avg, lognormal σ=2.5", 100, 300),
            new Cells(CAUTIOUS, "avg, lognormal σ=3", 100, 300),
            new Cells(CAUTIOUS, "quantile 0.99, lognormal σ=2", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Pareto α=0.8", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, lognormal σ=2.5", 1_000),
            new Cells(CAUTIOUS, "sum with no larger sample, lognormal σ=3", 1_000),
            new Cells(CAUTIOUS, "sum, Pareto α=0.8", 10),
            new Cells(CAUTIOUS, "sum, lognormal σ=2.5", 1_000),
            new Cells(CAUTIOUS, "sum, lognormal σ=3", 1_000),

            // The high side of a heavy tail is mostly open, so nearly all its misses would be of a low bound that
            // trusts one large row.
            new Cells(CAUTIOUS, "avg, 1 row in 200 is 40 times larger", 10),
            new Cells(CAUTIOUS, "avg, 1 row in 500 is 100 times larger", 10),
            new Cells(CAUTIOUS, "avg, 95% zeros, the rest lognormal", 10, 300),
            new Cells(CAUTIOUS, "avg, Burr, tail 1.6", 10),
            new Cells(CAUTIOUS, "avg, Cauchy around 20", 10),
            new Cells(CAUTIOUS, "avg, Fréchet, tail 1.4", 10),
            new Cells(CAUTIOUS, "avg, Pareto α=0.8", 10),
            new Cells(CAUTIOUS, "avg, Pareto α=1.05", 10),
            new Cells(CAUTIOUS, "avg, Pareto α=1.1", 10),
            new Cells(CAUTIOUS, "avg, Pareto α=1.15", 10),
            new Cells(CAUTIOUS, "avg, Pareto α=1.3", 10),
            new Cells(CAUTIOUS, "avg, Pareto α=1.5", 10),
            new Cells(CAUTIOUS, "avg, Weibull k=0.3", 10),
            new Cells(CAUTIOUS, "avg, gamma, shape 0.2", 10),
            new Cells(CAUTIOUS, "avg, inverse gamma", 10),
            new Cells(CAUTIOUS, "avg, latencies, 0.3% hang", 10),
            new Cells(CAUTIOUS, "avg, latencies, 2% time out", 10),
            new Cells(CAUTIOUS, "avg, link counts, tail 1.35", 10),
            new Cells(CAUTIOUS, "avg, log-logistic, tail 1.2", 10),
            new Cells(CAUTIOUS, "avg, lognormal σ=2", 10, 100),
            new Cells(CAUTIOUS, "avg, lognormal σ=2.5", 10, 1_000),
            new Cells(CAUTIOUS, "avg, lognormal σ=3", 10),
            new Cells(CAUTIOUS, "avg, page sizes, three kinds", 10),
            new Cells(CAUTIOUS, "avg, two kinds of outlier", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, 1 row in 200 is 40 times larger", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, 1 row in 500 is 100 times larger", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, 1 row in 500 is 100 times larger, among exponential", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, 95% zeros, the rest lognormal", 10, 100),
            new Cells(CAUTIOUS, "sum with no larger sample, Burr, tail 1.6", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Fréchet, tail 1.4", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Pareto α=1.05", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Pareto α=1.1", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Pareto α=1.15", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Pareto α=1.3", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Pareto α=1.3, among exponential", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Pareto α=1.5", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Weibull k=0.3", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, gamma, shape 0.2", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, inverse gamma", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, latencies, 0.3% hang", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, latencies, 2% time out", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, link counts, tail 1.35", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, log-logistic, tail 1.2", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, lognormal σ=2", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, lognormal σ=2, among uniform", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, lognormal σ=2.5", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, lognormal σ=3", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, page sizes, three kinds", 10),
            new Cells(CAUTIOUS, "sum, 1 row in 200 is 40 times larger", 10),
            new Cells(CAUTIOUS, "sum, 1 row in 500 is 100 times larger", 10),
            new Cells(CAUTIOUS, "sum, 1 row in 500 is 100 times larger, among exponential", 10),
            new Cells(CAUTIOUS, "sum, 95% zeros, the rest lognormal", 10, 100),
            new Cells(CAUTIOUS, "sum, Burr, tail 1.6", 10),
            new Cells(CAUTIOUS, "sum, Fréchet, tail 1.4", 10),
            new Cells(CAUTIOUS, "sum, Pareto α=1.05", 10),
            new Cells(CAUTIOUS, "sum, Pareto α=1.1", 10),
            new Cells(CAUTIOUS, "sum, Pareto α=1.15", 10),
            new Cells(CAUTIOUS, "sum, Pareto α=1.3", 10),
            new Cells(CAUTIOUS, "sum, Pareto α=1.3, among exponential", 10),
            new Cells(CAUTIOUS, "sum, Pareto α=1.5", 10),
            new Cells(CAUTIOUS, "sum, Weibull k=0.3", 10),
            new Cells(CAUTIOUS, "sum, gamma, shape 0.2", 10),
            new Cells(CAUTIOUS, "sum, inverse gamma", 10),
            new Cells(CAUTIOUS, "sum, latencies, 0.3% hang", 10),
            new Cells(CAUTIOUS, "sum, latencies, 2% time out", 10),
            new Cells(CAUTIOUS, "sum, link counts, tail 1.35", 10),
            new Cells(CAUTIOUS, "sum, log-logistic, tail 1.2", 10),
            new Cells(CAUTIOUS, "sum, lognormal σ=2", 10),
            new Cells(CAUTIOUS, "sum, lognormal σ=2, among uniform", 10),
            new Cells(CAUTIOUS, "sum, lognormal σ=2.5", 10),
            new Cells(CAUTIOUS, "sum, lognormal σ=3", 10),
            new Cells(CAUTIOUS, "sum, page sizes, three kinds", 10),

            // Outliers of both signs cancel in the truth, but each side allows for its own.
            new Cells(CAUTIOUS, "avg, Cauchy around 20", 100, 300, 1_000, 10_000),
            new Cells(CAUTIOUS, "sum with no larger sample, Cauchy around 20", 10, 100, 300, 1_000, 10_000),
            new Cells(CAUTIOUS, "sum, Cauchy around 20", 10, 100, 300, 1_000, 10_000),
            new Cells(SLACK, "avg, Cauchy around 20", 10, 100, 300, 1_000),
            new Cells(SLACK, "sum with no larger sample, Cauchy around 20", 1_000),
            new Cells(SLACK, "sum, Cauchy around 20", 1_000),

            // Under two rows of the rare kind are expected, so coverage moves in steps as large as the target's range.
            new Cells(CAUTIOUS, "avg, flag, 3% set", 10),
            new Cells(CAUTIOUS, "avg, flag, 99.5% set", 10, 100, 300),
            new Cells(CAUTIOUS, "sum with no larger sample, flag, 3% set", 10),
            new Cells(CAUTIOUS, "sum, flag, 3% set", 10),

            // Ten values do not show whether they have a tail, so the interval allows for one.
            new Cells(CAUTIOUS, "avg, 1 row in 5,000 is 2,000 times larger", 10),
            new Cells(CAUTIOUS, "avg, 1 row in 50,000 is 100,000 times larger", 10),
            new Cells(CAUTIOUS, "avg, Student's t, 2 degrees", 10),
            new Cells(CAUTIOUS, "avg, normal, both signs", 10),
            new Cells(CAUTIOUS, "avg, percentages, capped at 100", 10),
            new Cells(CAUTIOUS, "avg, prices, 1 in 2,000 a placeholder", 10),
            new Cells(CAUTIOUS, "avg, product of normals", 10),
            new Cells(CAUTIOUS, "avg, ratings, 1 in 10,000 mistyped", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, 1 row in 5,000 is 2,000 times larger", 10),
            new Cells(
                    CAUTIOUS, "sum with no larger sample, 1 row in 5,000 is 2,000 times larger, among exponential", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, 1 row in 50,000 is 100,000 times larger", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, Student's t, 2 degrees", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, normal, both signs", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, prices, 1 in 2,000 a placeholder", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, product of normals", 10),
            new Cells(CAUTIOUS, "sum with no larger sample, two kinds of outlier", 10),
            new Cells(CAUTIOUS, "sum, 1 row in 5,000 is 2,000 times larger", 10),
            new Cells(CAUTIOUS, "sum, 1 row in 5,000 is 2,000 times larger, among exponential", 10),
            new Cells(CAUTIOUS, "sum, 1 row in 50,000 is 100,000 times larger", 10),
            new Cells(CAUTIOUS, "sum, Student's t, 2 degrees", 10),
            new Cells(CAUTIOUS, "sum, normal, both signs", 10),
            new Cells(CAUTIOUS, "sum, prices, 1 in 2,000 a placeholder", 10),
            new Cells(CAUTIOUS, "sum, product of normals", 10),
            new Cells(CAUTIOUS, "sum, two kinds of outlier", 10),

            // The normal interval holds by luck: the refunds that ten values lack make up for the large sales that they
            // lack.
            new Cells(WIDE, "avg, Student's t, 2 degrees", 10),
            new Cells(WIDE, "sum with no larger sample, 1 row in 400 is a large refund", 10),
            new Cells(WIDE, "sum with no larger sample, 1 row in 400 is a large refund, among lognormal σ=1", 10),
            new Cells(WIDE, "sum, 1 row in 400 is a large refund", 10),
            new Cells(WIDE, "sum, 1 row in 400 is a large refund, among lognormal σ=1", 10));

    private record Cells(Miss miss, String row, Set<Integer> sampledRows) {
        Cells(Miss miss, String row, Integer... sampledRows) {
            this(miss, row, Set.of(sampledRows));
        }
    }

    private KnownMisses() {}

    /** How a cell differs from this list: by a miss that is not in it, or by an excuse that is no longer needed. */
    static List<String> surprises(String row, int sampledRows, Set<Miss> misses) {
        List<String> surprises = new ArrayList<>();
        for (Miss miss : Miss.values()) {
            // A distinct count's interval must span the tables that a sample cannot tell apart, and most lie inside it.
            boolean liesBetween =
                    miss == CAUTIOUS && row.startsWith("distinct, ") && !row.equals("distinct, all unique");
            boolean isExcused = miss != Miss.FALSE
                    && CELLS.stream()
                            .anyMatch(cells -> cells.miss == miss
                                    && cells.row.equals(row)
                                    && cells.sampledRows.contains(sampledRows));
            if (misses.contains(miss) != isExcused && !liesBetween) {
                surprises.add("%s, %d rows, is %s%s".formatted(row, sampledRows, isExcused ? "no longer " : "", miss));
            }
        }
        return surprises;
    }
}
