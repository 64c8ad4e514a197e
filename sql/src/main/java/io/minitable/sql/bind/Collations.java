package io.minitable.sql.bind;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.Coercions;
import io.minitable.sql.value.PgType;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Derives the collation of each expression while it is bound. All collations sort by code point, so they differ only in whether they
 * know letters beyond ASCII. As in PostgreSQL, a call takes the strongest among its operands, and passes it on if it gives text.
 */
final class Collations {
    /** From the weakest to the strongest. */
    enum Collation {
        DEFAULT,
        /** That of a subquery's column, which was computed under "C". */
        INHERITED_ASCII,
        WRITTEN_UNICODE,
        WRITTEN_ASCII;

        boolean isAscii() {
            return this == INHERITED_ASCII || this == WRITTEN_ASCII;
        }

        Collation and(Collation other) {
            return compareTo(other) < 0 ? other : this;
        }
    }

    private final Set<Variable> asciiColumns = new HashSet<>();
    private Collation ofOperands = Collation.DEFAULT;
    private Collation ofLatest = Collation.DEFAULT;
    private boolean hasAsciiParameters;

    /** That of the operands which the current expression has bound so far. */
    Collation ofOperands() {
        return ofOperands;
    }

    /** That of the expression which was bound last. */
    Collation ofLatest() {
        return ofLatest;
    }

    /** Binds one expression, as an operand of the current one. */
    Scalar operand(Supplier<Scalar> binding) {
        Scalar value = apart(() -> {
            Scalar bound = binding.get();
            ofLatest = isCollatable(bound.type().kind()) ? ofOperands : Collation.DEFAULT;
            return bound;
        });
        ofOperands = ofOperands.and(ofLatest);
        return value;
    }

    private static boolean isCollatable(PgType kind) {
        return kind == PgType.UNKNOWN || Coercions.isString(kind.isArray() ? kind.element() : kind);
    }

    /** Binds what is no operand of the current expression, such as the keys of a window. */
    <T> T apart(Supplier<T> binding) {
        Collation outer = ofOperands;
        ofOperands = Collation.DEFAULT;
        try {
            return binding.get();
        } finally {
            ofOperands = outer;
        }
    }

    /** Binds the body of a user's function. If that is quoted, its parameters all have the collation of the call. */
    Scalar inFunction(boolean isQuoted, Supplier<Scalar> binding) {
        boolean outer = hasAsciiParameters;
        hasAsciiParameters = isQuoted && ofOperands.isAscii();
        try {
            return apart(binding);
        } finally {
            hasAsciiParameters = outer;
        }
    }

    /** Says that the current expression is this {@code COLLATE}. */
    void noteWritten(Operator collate) {
        ofOperands =
                collate.name().equals(Operator.COLLATE_ASCII) ? Collation.WRITTEN_ASCII : Collation.WRITTEN_UNICODE;
    }

    /** Says that the current expression reads this column or parameter, and gives it back. */
    Scalar noteRead(Scalar column) {
        ofOperands = hasAsciiParameters ? Collation.INHERITED_ASCII : of(column);
        return column;
    }

    Collation of(Scalar column) {
        return asciiColumns.isEmpty() || Collections.disjoint(asciiColumns, Trees.variables(column))
                ? Collation.DEFAULT
                : Collation.INHERITED_ASCII;
    }

    /** Says that some of a column's values have this collation. */
    void passTo(Variable column, Collation collation) {
        if (collation.isAscii()) {
            asciiColumns.add(column);
        }
    }
}
