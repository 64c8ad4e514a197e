package io.minitable.sql.statistics;

import static io.minitable.sql.statistics.Measurement.Miss.CAUTIOUS;
import static io.minitable.sql.statistics.Measurement.Miss.FALSE;
import static io.minitable.sql.statistics.Measurement.Miss.WIDE;

import io.minitable.sql.statistics.Measurement.Miss;
import java.util.List;
import java.util.Set;

/** The cells that miss the target, by their row and their numbers of sampled rows. docs/accuracy.md has the reasons in full. */
final class KnownMisses {
    private static final List<Cells> CELLS = List.of(
            // No sample of the table has the outliers often enough, and one without them is just like a clean table's.
            new Cells(FALSE, "avg, two giants in the million", 10_000),
            new Cells(FALSE, "sum with no survey, two giants in the million", 10_000),
            new Cells(FALSE, "sum with no survey, 1 row in 200 is 40 times larger", 100, 300),
            new Cells(FALSE, "sum with no survey, 1 row in 400 is a large refund", 10, 100, 300, 1_000),
            new Cells(FALSE, "sum with no survey, 1 row in 500 is 100 times larger", 300, 1_000),
            new Cells(FALSE, "sum with no survey, 1 row in 5,000 is 2,000 times larger", 100, 300, 1_000, 10_000),
            new Cells(FALSE, "sum with no survey, latencies, 0.3% hang", 100, 300),

            // A tame sample of such a tail looks like a lognormal one, and only a survey tells them apart.
            new Cells(FALSE, "sum with no survey, Pareto α=1.05", 10, 100, 300),
            new Cells(FALSE, "sum with no survey, Pareto α=1.1", 10, 100, 300, 1_000),
            new Cells(FALSE, "sum with no survey, Pareto α=1.15", 100),
            new Cells(FALSE, "sum with no survey, log-logistic, tail 1.2", 100),

            // A survey does not tell which groups have the outliers, so each is allowed only its share.
            new Cells(FALSE, "sum, 1 row in 500 is 100 times larger, among exponential", 300, 1_000),

            // An extreme tail has an open side in place of a false one, and an open side always holds.
            new Cells(CAUTIOUS, "sum, lognormal σ=2.5", 1_000),
            new Cells(CAUTIOUS, "avg, lognormal σ=2.5", 300, 1_000),
            new Cells(CAUTIOUS, "sum, lognormal σ=3", 1_000),
            new Cells(CAUTIOUS, "avg, lognormal σ=3", 1_000),
            new Cells(CAUTIOUS, "avg, 95% zeros, the rest lognormal", 100),
            new Cells(CAUTIOUS, "quantile 0.99, lognormal σ=2", 10),

            // Under two rows of the rare kind are expected, so coverage moves in steps as large as the target's range.
            new Cells(CAUTIOUS, "sum, flag, 3% set", 10),
            new Cells(CAUTIOUS, "avg, flag, 3% set", 10),
            new Cells(CAUTIOUS, "sum with no survey, flag, 3% set", 10),
            new Cells(CAUTIOUS, "avg, flag, 99.5% set", 10, 100, 300),

            // Ten values do not show whether they have a tail, so the interval allows for one.
            new Cells(CAUTIOUS, "avg, normal, both signs", 10),
            new Cells(CAUTIOUS, "avg, percentages, capped at 100", 10),
            new Cells(CAUTIOUS, "sum, Student's t, 2 degrees", 10),
            new Cells(CAUTIOUS, "avg, Student's t, 2 degrees", 10),
            new Cells(WIDE, "avg, Student's t, 2 degrees", 10),
            new Cells(CAUTIOUS, "sum, 1 row in 5,000 is 2,000 times larger", 10),
            new Cells(CAUTIOUS, "avg, 1 row in 5,000 is 2,000 times larger", 10),
            new Cells(CAUTIOUS, "sum with no survey, 1 row in 5,000 is 2,000 times larger", 10),
            new Cells(WIDE, "sum, 1 row in 400 is a large refund", 10),
            new Cells(WIDE, "sum with no survey, 1 row in 400 is a large refund", 10),

            // It is 2.1 times as wide as a normal interval that only just holds.
            new Cells(WIDE, "avg, chi-squared", 100));

    private record Cells(Miss miss, String row, Set<Integer> sampledRows) {
        Cells(Miss miss, String row, Integer... sampledRows) {
            this(miss, row, Set.of(sampledRows));
        }
    }

    private KnownMisses() {}

    static boolean has(String row, int sampledRows, Miss miss) {
        // A distinct count's interval must span the tables that a sample cannot tell apart, and most lie inside it.
        boolean liesBetween = miss == CAUTIOUS && row.startsWith("distinct, ") && !row.equals("distinct, all unique");
        return liesBetween
                || CELLS.stream()
                        .anyMatch(cells ->
                                cells.miss == miss && cells.row.equals(row) && cells.sampledRows.contains(sampledRows));
    }
}
