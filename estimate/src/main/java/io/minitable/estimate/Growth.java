package io.minitable.estimate;

import static java.util.Collections.max;
import static java.util.Collections.min;

import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * How far from zero an expression can go on each side, in rows that no sample has.
 *
 * @param size a large but ordinary absolute value
 * @param columns whose tails hold the rows in which it is largest
 */
record Growth(Reach below, Reach above, double size, Set<StoredColumn> columns) {
    static final Growth UNKNOWN = new Growth(Reach.UNKNOWN, Reach.UNKNOWN, 1, Set.of());

    /** A part that is this many times another, with no column of its own to show it, makes outliers that no tail has. */
    private static final double DWARFS = 10;

    enum Reach {
        /** It never has this sign. */
        NONE,
        /** It is large only where one of the columns is. */
        KNOWN,
        UNKNOWN;

        private Reach or(Reach other) {
            return max(List.of(this, other));
        }

        private Reach times(Reach other) {
            return this == NONE || other == NONE ? NONE : or(other);
        }

        private Reach unknown() {
            return this == NONE ? NONE : UNKNOWN;
        }
    }

    /** The growth of what lies between two constants. */
    static Growth between(double least, double most) {
        return new Growth(
                least < 0 ? Reach.KNOWN : Reach.NONE,
                most > 0 ? Reach.KNOWN : Reach.NONE,
                Math.max(Math.abs(least), Math.abs(most)),
                Set.of());
    }

    /** Whether it is a constant that adds nothing to a sum. */
    static boolean isNothing(Scalar scalar) {
        return scalar instanceof Constant constant
                && (constant.value() == null
                        || (Numbers.isNumber(constant.type())
                                && constant.value() instanceof Number number
                                && number.doubleValue() == 0));
    }

    Growth negated() {
        return new Growth(/* below= */ above, /* above= */ below, size, columns);
    }

    Growth absolute() {
        return new Growth(Reach.NONE, above.or(below), size, columns);
    }

    /** With the same signs, and no limit. */
    Growth unlimited() {
        return new Growth(below.unknown(), above.unknown(), size, columns);
    }

    /** With no side ruled out. */
    Growth ofEitherSign() {
        return new Growth(below.or(Reach.KNOWN), above.or(Reach.KNOWN), size, columns);
    }

    Growth withSize(double replacement) {
        return new Growth(below, above, replacement, columns);
    }

    /** The growth of a sum of the two, or of a choice between them. */
    Growth or(Growth other) {
        return with(other, below.or(other.below), above.or(other.above), Math.max(size, other.size));
    }

    Growth times(Growth other) {
        return with(
                other,
                below.times(other.above).or(above.times(other.below)),
                above.times(other.above).or(below.times(other.below)),
                size * other.size);
    }

    Growth least(Growth other) {
        return with(other, below.or(other.below), min(List.of(above, other.above)), Math.min(size, other.size));
    }

    /** This, as a part that rare rows may have instead of the others, or on top of them. */
    Growth among(List<Growth> parts) {
        return parts.stream()
                        .anyMatch(
                                part -> part.size > 0 && size > DWARFS * part.size && part.columns.containsAll(columns))
                ? unlimited()
                : this;
    }

    private Growth with(Growth other, Reach newBelow, Reach newAbove, double newSize) {
        Set<StoredColumn> all = new LinkedHashSet<>(columns);
        all.addAll(other.columns);
        return new Growth(newBelow, newAbove, newSize, all);
    }
}
