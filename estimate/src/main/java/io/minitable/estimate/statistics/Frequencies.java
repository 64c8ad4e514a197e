package io.minitable.estimate.statistics;

/**
 * How many distinct values a sample has, and how many of them it has exactly once, twice and three times. The rare ones
 * tell how many values it has missed.
 */
public record Frequencies(double distinct, double once, double twice, double thrice) {
    private static final double CAUTION = 0.15;
    private static final double FULL_CAUTION_FRACTION = 0.01;
    private static final double SKEWED_BEND = 0.8;

    /** The guess counts for as much as this many values that were seen twice. */
    private static final double GUESS_PAIRS = 5;

    /**
     * Follows the rate at which more rows would bring new values. The three counts give that rate and its first two
     * derivatives, which fix a curve {@code once × (1 + bend × t)^-decay}: Fisher's negative binomial model. It is
     * exact for unique values and for equally frequent ones.
     */
    public double estimate(double fraction) {
        double unseenPerRow = (1 - fraction) / fraction;
        if (once == 0 || unseenPerRow == 0) {
            return distinct;
        }
        double slope = slope();
        double bend = bend(slope);
        double power = 1 - slope / bend;
        double growth = Math.log1p(bend * unseenPerRow);
        double missed = once / bend * (power == 0 ? growth : Math.expm1(power * growth) / power);
        double modelled = distinct + Math.min(missed, once * unseenPerRow);
        double fewest = distinct + once / (slope + 1 / unseenPerRow);
        // The curve cannot see the end of a finite vocabulary coming, so it is drawn a little towards Chao's bound.
        // That matters less the less far it is followed.
        double caution = CAUTION * Math.min(1, Math.log(fraction) / Math.log(FULL_CAUTION_FRACTION));
        return Math.pow(modelled, 1 - caution) * Math.pow(fewest, caution);
    }

    /** A few pairs measure it badly, and if some values are frequent already, a skewed law is then the better guess. */
    private double bend(double slope) {
        double measured = Math.clamp(3 * Math.max(0, thrice - Math.sqrt(thrice) / 4) / (twice + 1) - slope, 0, 1);
        double guessWeight = twice + thrice > 0 && distinct > once + twice + thrice ? GUESS_PAIRS : 0;
        return 1e-9 + (twice * measured + guessWeight * SKEWED_BEND) / Math.max(1, twice + guessWeight);
    }

    /**
     * Holds for any distribution. The fewest values are missed if the rare ones are all equally frequent, and the most if
     * all that may be are unique in the source. No sample can tell these two apart.
     */
    public Bounds bounds(double fraction) {
        double estimate = estimate(fraction);
        return new Bounds(
                Math.floor(Math.min(estimate, distinct + fewestMissed(fraction))),
                Math.ceil(Math.max(estimate, distinct + mostMissed(fraction))));
    }

    /** Chao's bound. The two counts rarely err together, so their effects are added in squares. */
    private double fewestMissed(double fraction) {
        if (once == 0) {
            return 0;
        }
        double unseenPerRow = (1 - fraction) / fraction;
        double fewSingles = Counts.bounds(once, fraction).low() * fraction;
        double manyPairs = Counts.bounds(twice, fraction).high() * fraction;
        double likely = chao(once, twice + 0.5, unseenPerRow);
        double doubt = Math.hypot(
                Math.log(likely / chao(fewSingles, twice + 0.5, unseenPerRow)),
                Math.log(likely / chao(once, manyPairs, unseenPerRow)));
        return likely * Math.exp(-doubt);
    }

    /**
     * At most, each value seen once stands for as many as a row does. But values that repeat are seen once too, and by
     * Jensen's inequality the pairs and triples prove a least number of those, which stand for fewer.
     */
    private double mostMissed(double fraction) {
        double unseenPerRow = (1 - fraction) / fraction;
        double ifUnique = Counts.bounds(once, fraction).high() - once;
        if (twice == 0) {
            return ifUnique;
        }
        double surplus = unseenPerRow * 2 * twice * twice / (2 * twice / unseenPerRow + 3 * (thrice + 1));
        double surplusDoubt = -surplus * Math.expm1(-Bounds.Z * Math.sqrt(4 / twice + 1 / (thrice + 1)));
        double likely = once * unseenPerRow;
        return Math.min(ifUnique, likely - surplus + Math.hypot(ifUnique - likely, surplusDoubt));
    }

    private static double chao(double singles, double pairs, double unseenPerRow) {
        return singles * singles / (2 * pairs + singles / unseenPerRow);
    }

    /** Half a pair is added unless nearly all values are single, so that a chance lack of pairs predicts no flood. */
    private double slope() {
        return 2 * (twice + 1 - once / (distinct + 1)) / once;
    }
}
