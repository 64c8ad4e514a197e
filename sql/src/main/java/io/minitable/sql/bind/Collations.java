package io.minitable.sql.bind;

import io.minitable.core.Column;
import io.minitable.sql.function.regex.Ctype;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives the collation of each expression while it is bound. All collations sort by code point, so they differ only in their
 * {@link Ctype}. As in PostgreSQL, a call takes the strongest among its operands, and passes it on if it gives text.
 */
final class Collations {
    /** From the weakest to the strongest. */
    enum Strength {
        /** That of a value which is no text, or a literal which has no type yet. */
        NONE,
        DEFAULT,
        /** That of a {@code name}, or of a subquery's column which was computed under another than the default. */
        INHERITED,
        WRITTEN
    }

    /** A collation, and how firmly an expression has it. */
    record Derived(Strength strength, Ctype ctype) {
        static final Derived NONE = new Derived(Strength.NONE, Ctype.LIBC);
        static final Derived DEFAULT = new Derived(Strength.DEFAULT, Ctype.LIBC);

        /** What a value has if none of its operands has one. */
        static Derived of(SqlType type) {
            PgType kind = type.kind().isArray() ? type.kind().element() : type.kind();
            return kind == PgType.NAME
                    ? new Derived(Strength.INHERITED, Ctype.ASCII)
                    : Coercions.isString(kind) ? DEFAULT : NONE;
        }

        /** What a stored column has. */
        static Derived of(Column column) {
            return new Derived(Strength.INHERITED, Ctype.of(column.collation())).inherited();
        }

        Derived and(Derived other) {
            return strength.compareTo(other.strength) < 0 ? other : this;
        }

        /** What a column or a parameter has that holds such a value. */
        Derived inherited() {
            return ctype == Ctype.LIBC ? DEFAULT : new Derived(Strength.INHERITED, ctype);
        }
    }

    private final Map<Variable, Derived> ofColumns = new HashMap<>();
    private Derived ofOperands = Derived.NONE;
    private Derived ofLatest = Derived.NONE;

    /** Null outside the body of a user's function. */
    private @Nullable Derived ofParameters;

    /** That of the operands which the current expression has bound so far. */
    Derived ofOperands() {
        return ofOperands;
    }

    /** That of the expression which was bound last. */
    Derived ofLatest() {
        return ofLatest;
    }

    /** Binds one expression, as an operand of the current one. */
    Scalar operand(Supplier<Scalar> binding) {
        Scalar value = apart(() -> {
            Scalar bound = binding.get();
            ofLatest = ofResult(bound.type());
            return bound;
        });
        ofOperands = ofOperands.and(ofLatest);
        return value;
    }

    private Derived ofResult(SqlType type) {
        Derived own = Derived.of(type);
        boolean isCollatable = type.is(PgType.UNKNOWN) || !own.equals(Derived.NONE);
        return isCollatable && !ofOperands.equals(Derived.NONE) ? ofOperands : own;
    }

    /** Binds what is no operand of the current expression, such as the keys of a window. */
    <T> T apart(Supplier<T> binding) {
        Derived outer = ofOperands;
        ofOperands = Derived.NONE;
        try {
            return binding.get();
        } finally {
            ofOperands = outer;
        }
    }

    /** Binds the body of a user's function. If that is quoted, its parameters all have the collation of the call. */
    Scalar inFunction(boolean isQuoted, Supplier<Scalar> binding) {
        Derived outer = ofParameters;
        ofParameters = isQuoted ? ofOperands.inherited() : Derived.NONE;
        try {
            return apart(binding);
        } finally {
            ofParameters = outer;
        }
    }

    /** Says that the current expression is this {@code COLLATE}. */
    void noteWritten(Operator collate) {
        ofOperands = new Derived(
                Strength.WRITTEN,
                switch (collate.name()) {
                    case Operator.COLLATE_ASCII -> Ctype.ASCII;
                    case Operator.COLLATE_UNICODE -> Ctype.UNICODE;
                    default -> Ctype.LIBC;
                });
    }

    /** Says that the current expression reads this column or parameter, and gives it back. */
    Scalar noteRead(Scalar column) {
        ofOperands = ofParameters == null ? of(column) : ofParameters;
        return column;
    }

    /** Says that the current call takes a literal without a type as this type, and so with the type's collation. */
    void noteLiteralOf(SqlType type) {
        ofOperands = ofOperands.and(Derived.of(type));
    }

    Derived of(Scalar column) {
        return Trees.variables(column).stream()
                .map(variable -> ofColumns.getOrDefault(variable, Derived.DEFAULT))
                .reduce(Derived.DEFAULT, Derived::and);
    }

    /** Says that some of a column's values have this collation. */
    void passTo(Variable column, Derived collation) {
        ofColumns.merge(column, collation.inherited(), Derived::and);
    }
}
