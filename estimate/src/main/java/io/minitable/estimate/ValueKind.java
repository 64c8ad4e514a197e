package io.minitable.estimate;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Side;
import java.util.Comparator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a value that was computed on a sample says of the same value on the source. A test of it may shape the answer only if its
 * kind settles the outcome; see {@link CheckDecisions}.
 */
sealed interface ValueKind {
    ValueKind EXACT = new Exact(false);
    ValueKind UNKNOWN = new Unknown();

    /**
     * The source's own value: a constant, a row's column, a group's key. A place in a ranking counts as one, since {@link Probe
     * probes} judge rankings.
     *
     * @param mayBeUnsampled whether it is NULL where an outer join finds no sampled group
     */
    record Exact(boolean mayBeUnsampled) implements ValueKind {}

    /**
     * Off by sampling error, which the answer owns up to. So {@code <} and {@code >} stand, unless {@link OneMoreRow} would turn
     * them.
     *
     * @param rows what it was aggregated from, if that is known
     */
    record Estimate(
            Measure measure, Standing standing, @Nullable SampledRows rows) implements ValueKind {
        Estimate(Measure measure) {
            this(measure, Standing.OWN, null);
        }
    }

    /**
     * Certain to lie between two ends, as a maximum lies between the sample's and the greatest value of its column.
     *
     * @param ends gives an expression for either end, which is NULL if that end is open. It is asked only where a test needs
     *     the end, since that may take a scan of the source.
     * @param isQuantile whether its ends meet once enough rows are sampled
     */
    record Bound(Function<Side, Scalar> ends, boolean isQuantile) implements ValueKind {}

    /** Anything that no rule lists, such as {@code bit_or} or a column of the sample's last row. It settles nothing. */
    record Unknown() implements ValueKind {}

    /** What an estimate measures. */
    enum Measure {
        /** {@code count(*)}. */
        ALL_ROWS,
        SOME_ROWS,
        DISTINCT_VALUES,
        SUM,
        /** The average of a 0 or 1. */
        SHARE,
        SPREAD,
        OTHER;

        boolean isCount() {
            return this == ALL_ROWS || this == SOME_ROWS;
        }

        boolean isTotal() {
            return isCount() || this == SUM;
        }
    }

    /** Whose estimate it is, seen from the group that is tested. */
    enum Standing {
        OWN,
        /** Made of the estimates of several groups, as the largest of their counts is. It equals one of them by construction. */
        OF_PEERS,
        /** Another group's, as {@code lag} gives it. It is NULL where there is no such group. */
        OF_NEIGHBOUR
    }

    static boolean isBoundOrUnknown(ValueKind kind) {
        return kind instanceof Bound || kind instanceof Unknown;
    }

    /** An expression is as doubtful as the most doubtful of its operands. */
    static ValueKind mostDoubtful(Stream<ValueKind> kinds) {
        return kinds.max(Comparator.comparingInt(ValueKind::doubt)).orElse(EXACT);
    }

    private static int doubt(ValueKind kind) {
        return switch (kind) {
            case Exact _ -> 0;
            case Estimate _ -> 1;
            case Bound _ -> 2;
            case Unknown _ -> 3;
        };
    }
}
