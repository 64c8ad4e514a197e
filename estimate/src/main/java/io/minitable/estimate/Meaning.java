package io.minitable.estimate;

import io.minitable.sql.function.Monotonicity;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How a value on the sample relates to the same value on the source.
 *
 * @param oneRow for a count, or arithmetic on one, what it comes to for a group of one row, and of none
 * @param isPerGroup whether a correlated subquery, a lateral join or a window estimated it from each row's own part of
 *     the sample. Such values are as noisy as those of groups, even where no row is missing.
 * @param rounding the most that a total has lost to {@link Rounding}
 * @param monotonicity how it moves with the number of sampled rows behind it. Thin groups gather at the low end of a count, at
 *     the high end of a minimum, and at both ends of an average, which has {@link Monotonicity#NONE none}.
 */
record Meaning(Kind kind, @Nullable OneRow oneRow, boolean isPerGroup, double rounding, Monotonicity monotonicity) {
    static final Meaning EXACT = new Meaning(Kind.EXACT, null);
    static final Meaning STATISTIC = new Meaning(Kind.STATISTIC, null);

    Meaning(Kind kind, @Nullable OneRow oneRow) {
        this(kind, oneRow, false, 0, oneRow == null ? kind.monotonicity() : Monotonicity.INCREASING);
    }

    /** An expression of several kinds is of the last of them. */
    enum Kind {
        /** The same as on the source. */
        EXACT,
        /** Exact, and NULL in the rows that an outer join added. */
        SAMPLED_SIDE,
        /** Exact, and NULL, zero or false in those rows. */
        PADDED_WITH_ZERO,
        /** Exact in the sampled rows, but with some other value in those that an outer join added. */
        PADDING,
        /** A scaled count or sum, which may be added up further. */
        TOTAL,
        /** The rank of a group from the top, a cut by its size, or something made of those and exact values. */
        RANK,
        /** The place of a group in some other order. */
        ORDINAL,
        /** The place of a group by an estimate other than its size, in which thin groups come first by chance. */
        CONTEST,
        /** The least sampled value. */
        MINIMUM,
        /** The greatest sampled value. */
        MAXIMUM,
        /** A list of sampled values, which lacks most of the source's. */
        LIST,
        /** Any other estimate. */
        STATISTIC,
        /** A window function over sampled rows, whose neighbours on the source are others. */
        POSITIONAL;

        Monotonicity monotonicity() {
            return switch (this) {
                case TOTAL, MAXIMUM -> Monotonicity.INCREASING;
                case MINIMUM -> Monotonicity.DECREASING;
                case STATISTIC, CONTEST -> Monotonicity.NONE;
                default -> Monotonicity.CONSTANT;
            };
        }

        boolean isEstimate() {
            return compareTo(TOTAL) >= 0;
        }

        boolean isPlace() {
            return this == RANK || this == ORDINAL || this == CONTEST;
        }

        boolean isExtreme() {
            return this == MINIMUM || this == MAXIMUM;
        }
    }

    record OneRow(double onSource, double onSample, double whenAbsent) {
        OneRow map(DoubleUnaryOperator function) {
            return new OneRow(
                    function.applyAsDouble(onSource),
                    function.applyAsDouble(onSample),
                    function.applyAsDouble(whenAbsent));
        }
    }

    static Meaning of(Kind kind) {
        return new Meaning(kind, null);
    }

    /** The meaning of a value that is sometimes this and sometimes the other. */
    Meaning or(Meaning other) {
        return new Meaning(
                Collections.max(List.of(kind, other.kind)),
                oneRow == null ? other.oneRow : oneRow,
                isPerGroup || other.isPerGroup,
                Math.max(rounding, other.rounding),
                monotonicity.and(other.monotonicity));
    }

    Meaning with(Monotonicity replacement) {
        return new Meaning(kind, oneRow, isPerGroup, rounding, replacement);
    }

    Meaning rounded(double loss) {
        return new Meaning(kind, oneRow, isPerGroup, loss, monotonicity);
    }

    /** Whether thin groups would come first by chance, if groups were put in this order. */
    boolean favoursThinGroups(boolean isDescending) {
        boolean isPlace = kind == Kind.RANK || kind == Kind.ORDINAL;
        return !isPlace && monotonicity != Monotonicity.CONSTANT && !favoursLargeGroups(isDescending);
    }

    private boolean favoursLargeGroups(boolean isDescending) {
        return monotonicity == (isDescending ? Monotonicity.INCREASING : Monotonicity.DECREASING);
    }

    /** Whether this order is one by size, with the largest groups first. */
    boolean ranksFromTheTop(boolean isDescending) {
        return kind == Kind.TOTAL && favoursLargeGroups(isDescending);
    }

    /** The meaning beside the rows that another outer join added, where the value may be anything. */
    Meaning besideOtherPadding() {
        return kind == Kind.EXACT ? this : or(of(Kind.PADDING));
    }

    Meaning perGroup(boolean varies) {
        return new Meaning(kind, oneRow, varies && kind.isEstimate(), rounding, monotonicity);
    }
}
