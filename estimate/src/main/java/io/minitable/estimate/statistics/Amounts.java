package io.minitable.estimate.statistics;

import java.util.List;

/**
 * The bounds of a sum and of an average.
 *
 * <p>The normal interval fails on skewed values because the sample usually lacks the largest ones, and then looks both
 * low and precise. So each side is shifted for skewness, and reaches as far as the farthest of three accounts of what is
 * missing. The {@link GroupTail} is what the source is known to have beyond the sample's extreme, in the group itself. A
 * group may be too small to show in that, and so is also allowed its share of the {@link TableTail}, and an {@link
 * UnseenValue} that is guessed from its own values.
 *
 * @param fraction of the rows that are sampled
 * @param table the tail of the side that is asked for
 * @param group likewise, beyond the largest value for an average, and beyond that and zero for a sum
 */
public record Amounts(Moments values, double fraction, TableTail table, GroupTail group) {
    private static final double SKEW_SHIFT = 0.75;

    /** A side with no tail is drawn in further when values are few, or it would hardly ever be wrong. */
    private static final double BARE_SIDE_SHIFT = 1.2;

    /** A value stands out if it makes up more than this share of the variance, as the largest of under five always does. */
    private static final double STANDS_OUT = 0.2;

    /** What the shift leaves of Z for the values beside one that stands out. */
    private static final double SHIFTED_Z = 1.3;

    /** Values that are all the same are taken to lack none of over so many times their size, unless a tail says so. */
    private static final double UNLIKE_THE_SAME = 10;

    /** So few values of a long tail look like those of a short one, so the side to which they lean is left open. */
    static final double FEW_VALUES = 20;

    /** The normal quantile that leaves all 5% on one side. */
    private static final double ONE_SIDED_Z = 1.644854;

    /** Three values of a kind are expected before a sample lacks them only 5% of the time. */
    static final double LACKING = 3;

    /** What the score interval of a proportion adds for a kind of value that was seen: half the square of Z. */
    private static final double UNDERCOUNTED = 2;

    public double sumLow() {
        Amounts mirrored = mirrored();
        double low = negated(mirrored.unclippedSumHigh(values.magnitudes()));
        // Values of one sign are taken to go on that way, so what was seen is a bound in itself.
        return values.min() >= 0 && mirrored.staysBelowZero() ? Math.max(low, values.sum()) : low;
    }

    public double sumHigh() {
        return sumHigh(values.magnitudes());
    }

    /** The same, but not open where the tail gives any limit. One that dwarfs this sum may yet be small beside another group's. */
    public double sumLimit() {
        return sumHigh(Double.POSITIVE_INFINITY);
    }

    private double sumHigh(double widestLimit) {
        double high = unclippedSumHigh(widestLimit);
        return values.max() < 0 && staysBelowZero() ? Math.min(high, values.sum()) : high;
    }

    public double averageLow() {
        Amounts mirrored = mirrored();
        double low = negated(mirrored.averageHigh());
        return values.min() >= 0 && mirrored.staysBelowZero() ? Math.max(low, 0) : low;
    }

    public double averageHigh() {
        double count = values.count();
        boolean isLowOpen = count < FEW_VALUES && values.below() > values.above();
        // Few values of one sign have no tail on the side of zero.
        double step = isLowOpen && values.max() <= 0 ? 0 : values.above();
        double spread = (isLowOpen ? ONE_SIDED_Z : Bounds.Z) * Math.sqrt(values.variance());
        double reach =
                ownReach(spread, values.centralSkew(), values.max(), step, unseenInAverage(step), values.magnitudes());
        Bounds rows = Counts.bounds(count, fraction);
        reach = Math.max(
                reach,
                reachWithout(
                        values.below() * count / Math.max(1, count - 1),
                        count / rows.high(),
                        values.variance(),
                        (count - 1) / Math.max(1, count - 2)));
        reach = Math.max(reach, table.hiddenBeyond(values.max(), fraction));
        Excess own = group.beyond(values.max(), fraction);
        // The group's own excess is spread over all its rows, which may be fewer than the sample suggests.
        double dilution = count / (rows.low() * fraction) - 1;
        for (Excess excess : List.of(
                table.beyond(values.max(), count, fraction),
                own.with(Math.pow(own.total() * dilution / Bounds.Z, 2)))) {
            reach = Math.max(reach, reachWith(excess, values.above(), values.variance(), values.centralSkew()));
        }
        return Math.min(values.mean() + reach / count, ceiling());
    }

    /** Values that are all the same, as of a flag that is nearly always set, have only their size to say how far others may lie. */
    private double unseenInAverage(double step) {
        if (values.min() == values.max() && values.nonZero() >= LACKING * UNLIKE_THE_SAME) {
            return LACKING * UNLIKE_THE_SAME * Math.abs(values.max());
        }
        boolean isOpen =
                values.min() == values.max() || (values.count() < FEW_VALUES && values.above() > values.below());
        return isOpen ? Double.POSITIVE_INFINITY : UnseenValue.IN_AVERAGE.addition(values, step);
    }

    private double unclippedSumHigh(double widestLimit) {
        double skew = values.squares() == 0 ? 0 : values.cubes() / values.squares();
        double step = Math.max(0, values.max());
        double spread = Bounds.Z * Math.sqrt(values.squares());
        double reach = ownReach(spread, skew, step, step, UnseenValue.IN_SUM.addition(values, step), widestLimit);
        reach = Math.max(reach, reachWithout(-values.min(), fraction, values.squares(), 1));
        reach = Math.max(reach, table.hiddenBeyond(step, fraction));
        Excess share = table.beyond(step, values.count(), fraction);
        // Each sampled row brings its share of the excess, and the number of rows is a matter of chance too.
        double variance = values.squares() + share.total() / values.count() * (2 * values.sum() + share.total());
        reach = Math.max(reach, reachWith(share, step, Math.max(0, variance), skew));
        reach = Math.max(reach, reachWith(group.beyond(step, fraction), step, values.squares(), skew));
        return (values.sum() + reach) / fraction;
    }

    /** How far above the sample's total the truth may lie, if its values reach the edge, where one adds the step. */
    private double ownReach(double spread, double skew, double edge, double step, double unseen, double widestLimit) {
        double possible = limited(unseen, ceiling(), edge, step);
        double byTail = limited(possible, Math.max(table.certainFrom(), group.largest()), edge, step);
        // A limit that dwarfs all the values tells less than an open side does.
        if (Double.isFinite(possible) || byTail <= widestLimit) {
            possible = byTail;
        }
        double shiftWeight = step > 0 ? 1 : 1 + BARE_SIDE_SHIFT / Math.sqrt(Math.max(1, values.nonZero()));
        return Math.sqrt(1 - fraction) * Math.max(0, Math.hypot(spread, possible) + shiftWeight * SKEW_SHIFT * skew);
    }

    /** A value that stands out on the other side, by this pull, may be the source's only one. The shift for skewness would take most of its estimate for certain. The others' variance is multiplied by the last argument. */
    private double reachWithout(double pull, double sampledShare, double variance, double lostFreedom) {
        if (pull <= Math.sqrt(STANDS_OUT * variance)) {
            return 0;
        }
        double ofOthers = lostFreedom * Math.max(0, variance - pull * pull);
        return (1 - sampledShare) * pull + SHIFTED_Z * Math.sqrt((1 - fraction) * ofOthers);
    }

    /** A ceiling limits the unseen value, unless all the values lie at it and so leave nothing to scale it by. */
    private static double limited(double unseen, double ceiling, double edge, double step) {
        double headroom = Math.max(0, ceiling - edge);
        return headroom > 0 || step > 0 ? Math.min(unseen, LACKING * headroom + UNDERCOUNTED * step) : unseen;
    }

    /**
     * The values cut off at the sample's extreme have a normal error, and the excess comes on top. It counts only above the
     * step, which the group's own reach allows for.
     */
    private double reachWith(Excess excess, double step, double variance, double skew) {
        if (excess.total() <= step) {
            return 0;
        }
        return excess.total()
                + Bounds.Z * Math.sqrt((1 - fraction) * variance + excess.variance())
                + Math.sqrt(1 - fraction) * SKEW_SHIFT * skew;
    }

    /** A group may have a value that a smaller survey lacks. */
    private double ceiling() {
        double ceiling = table.ceiling(values.count());
        return ceiling >= values.max() ? Math.max(ceiling, group.largest()) : Double.POSITIVE_INFINITY;
    }

    /** Whether the table gives no reason to expect positive values in a group that shows none. */
    private boolean staysBelowZero() {
        return group.largest() <= 0 && table.beyond(0, values.count(), fraction).total() == 0;
    }

    /** The operator would turn zero into a negative zero, which clients print with its sign. */
    private static double negated(double value) {
        return 0 - value;
    }

    private Amounts mirrored() {
        return new Amounts(values.mirrored(), fraction, table, group);
    }
}
