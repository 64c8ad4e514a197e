package io.minitable.planner;

import io.minitable.types.SqlType;
import org.jspecify.annotations.Nullable;

/** A number that is read off a group's merged state of counted values. */
public sealed interface Summary {
    /** The number of the state, among the fragment's states. */
    int state();

    SqlType type();

    /** The same summary of a state that has another number. */
    default Summary ofState(int number) {
        return switch (this) {
            case Distinct distinct -> new Distinct(number, distinct.times, distinct.edge);
            case Quantile old -> new Quantile(number, old.kind, old.fraction, old.descending, old.sampled, old.type);
        };
    }

    /**
     * The moment at which a group enters a sliding window of some length, or leaves it. The read's first key is then a step of time that is
     * never NULL, and the window slides over the groups that agree in the other keys.
     */
    record Edge(long windowMicros, boolean leaves) {}

    /** How many values occur so many times, or at all if that is 0. With an edge, it is by how much that number for the window moves there. */
    record Distinct(int state, int times, @Nullable Edge edge) implements Summary {
        @Override
        public SqlType type() {
            return SqlType.BIGINT;
        }
    }

    /**
     * A value by its place in the order.
     *
     * @param sampled the fraction of the rows that the sample has, on which a bound depends
     * @param type a bigint or a double
     */
    record Quantile(int state, Kind kind, double fraction, boolean descending, double sampled, SqlType type)
            implements Summary {
        public enum Kind {
            DISCRETE,
            CONTINUOUS,
            /** The two values between which a continuous percentile lies, and how far it lies from the first toward the second. */
            BEFORE,
            AFTER,
            WEIGHT,
            LOW_BOUND,
            HIGH_BOUND
        }
    }
}
