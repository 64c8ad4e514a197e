package io.minitable.estimate;

/**
 * A condition that a probe implies: if more than this share of the sampled rows lie in groups of fewer than so many, the query is refused
 * for its {@linkplain Refusal#THIN_GROUPS thin groups}. A few rows that are picked at random can show that, long before all the groups
 * are known.
 */
public record ThinLimit(long rows, double share) {
    /** The logarithm of the odds against a wrong verdict, which are 10^12 to 1. */
    private static final double CERTAINTY = 12 * Math.log(10);

    /**
     * Whether so many picked rows in such groups are too many to be chance. By Chernoff's bound, which also holds for picks without
     * replacement, a share of 5% is disproved by 108 rows of 1,000.
     */
    public boolean isDisprovedBy(long thinPicks, long picks) {
        double seen = (double) thinPicks / picks;
        double evidence = thinPicks * Math.log(seen / share)
                + (thinPicks == picks ? 0 : (picks - thinPicks) * Math.log((1 - seen) / (1 - share)));
        return seen > share && evidence >= CERTAINTY;
    }
}
