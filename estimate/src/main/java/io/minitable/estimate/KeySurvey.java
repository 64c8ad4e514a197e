package io.minitable.estimate;

import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import java.util.List;
import java.util.Set;

/**
 * The question of whether the values of a group's key repeat in their table. It is put when an answer has too few {@link
 * LoneGroups} to tell: three lone e-mail addresses beside a large group of NULLs look just like three rare languages beside English.
 *
 * @param isWholeKey whether the groups are those of these values, with no other key and no condition on their columns
 */
public record KeySurvey(Survey values, boolean isWholeKey) {
    /** A value is unique if one that was seen once has fewer sampled rows than this on average. */
    private static final double UNIQUE_BELOW_ROWS = 0.05;

    /** A survey that could expect fewer pairs than this lacks them by chance. */
    private static final double LEAST_PAIRS = 3;

    /** Values repeat if under this share of the surveyed rows have one of their own. */
    private static final double MOST_LONE_ROWS = 0.01;

    /** What the table says of an answer's lone groups. The first that any key gives counts. */
    public enum Verdict {
        UNIQUE,
        REPEATED,
        UNKNOWN
    }

    static List<KeySurvey> of(Relation rows, List<Binding> keys) {
        return keys.stream()
                .flatMap(key -> Survey.trace(rows, key.value(), Set.of()).stream())
                .map(key -> new KeySurvey(
                        new Survey(key.scan(), unconditional(key.value()), Set.of()),
                        keys.size() == 1 && Survey.picked(key.value()).isEmpty()))
                .toList();
    }

    /** What is unique in the table is so in any part of it. */
    private static Scalar unconditional(Scalar value) {
        return Survey.picked(value).map(KeySurvey::unconditional).orElse(value);
    }

    /** The share of a sample that is enough to survey. Pairs grow with the square of it. */
    public static double shareOf(long sampleRows) {
        return Math.min(1, Math.sqrt(1_000.0 / sampleRows));
    }

    /** Judges the groups that this share of the query's sample has. A row finds its twin there that much more rarely. */
    public Verdict judge(LoneGroups surveyed, double share) {
        double mostPairs = surveyed.once() * share * UNIQUE_BELOW_ROWS / 2;
        if (mostPairs >= LEAST_PAIRS && surveyed.twice() <= mostPairs / 2) {
            return Verdict.UNIQUE;
        }
        return isWholeKey && surveyed.once() + 1 <= MOST_LONE_ROWS * (surveyed.keys() - surveyed.largest())
                ? Verdict.REPEATED
                : Verdict.UNKNOWN;
    }
}
