package io.minitable.estimate;

import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.types.SqlType;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An operand of arithmetic on estimates, with its bounds. An open side is NULL.
 *
 * @param noise what is known of its error, if it is a count, sum or average over sampled rows
 */
record Term(Scalar value, Scalar low, Scalar high, @Nullable Noise noise) {
    /** What lets the errors of two terms be combined by their correlation. */
    interface Noise {
        /** The sum, over the rows that the two share, of the product of what each row adds to them. */
        Optional<Scalar> products(Noise other);

        /** 1 for a count, or a sum with no negative value, and otherwise 0. */
        Scalar isPositiveTotal();
    }

    /** An aggregate, and the aggregation that has it. */
    record Fold(Aggregate aggregate, AddedAggregates owner) implements Noise {
        @Override
        public Optional<Scalar> products(Noise other) {
            return other instanceof Fold fold ? AddedAggregates.products(this, fold) : Optional.empty();
        }

        @Override
        public Scalar isPositiveTotal() {
            return owner.isPositiveTotal(aggregate);
        }
    }

    static Term exact(Scalar value) {
        return new Term(value, value, value, null);
    }

    /** An estimate that no formula has bounds for. */
    static Term open(Scalar value) {
        Scalar open = MissingIntervals.bound(value.type());
        return new Term(value, open, open, null);
    }

    /** For an estimate that stands in for another, as a sum of rows does for a sum of groups, whose type is wider. */
    Term withBoundsOf(SqlType type) {
        return new Term(value, Numbers.typedAs(low, type), Numbers.typedAs(high, type), noise);
    }

    Scalar side(Scalar.Side side) {
        return side == Scalar.Side.LOW ? low : high;
    }

    Optional<Scalar> products(Term other) {
        return noise == null || other.noise == null ? Optional.empty() : noise.products(other.noise);
    }

    Scalar isPositiveTotal() {
        return noise == null ? Numbers.real(0) : noise.isPositiveTotal();
    }
}
