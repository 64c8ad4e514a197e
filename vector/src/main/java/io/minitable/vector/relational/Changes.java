package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows at which a node may differ from what it was. Nobody changes the set.
 *
 * @param known null if any row may
 */
record Changes(@Nullable BitSet known) {
    static final Changes ALL = new Changes(null);
    static final Changes NONE = new Changes(new BitSet());

    boolean isAll() {
        return known == null;
    }

    boolean isNone() {
        return known != null && known.isEmpty();
    }

    BitSet rows() {
        return requireNonNull(known);
    }

    Changes or(Changes other) {
        if (isAll() || other.isNone()) {
            return this;
        }
        return other.isAll() || isNone() ? other : new Changes(RowSets.either(rows(), other.rows()));
    }

    /** Those among some rows, as a new set. */
    BitSet among(BitSet rows) {
        return RowSets.both(rows, known == null ? rows : known);
    }

    Changes map(UnaryOperator<BitSet> mapper) {
        return isAll() || isNone() ? this : new Changes(mapper.apply(rows()));
    }
}
