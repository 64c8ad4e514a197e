package io.minitable.vector.relational;

import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.scan.KeyTable;
import java.util.Optional;
import java.util.stream.Stream;

/** Two expressions that are equal exactly when their numbers or cells are, so that a hash table can match them. */
record Equality(Scalar one, Scalar other, boolean matchesNulls) {
    /** Those of {@code =} or {@code IS NOT DISTINCT FROM}, if the condition is one. */
    static Optional<Equality> in(Scalar condition) {
        if (condition instanceof Call call && call.name().equals("=")) {
            return of(call.arguments().getFirst(), call.arguments().getLast(), false);
        } else if (condition instanceof Call negation
                && negation.name().equals("not")
                && negation.arguments().getFirst() instanceof Call call
                && call.name().equals("is distinct from")) {
            return of(call.arguments().getFirst(), call.arguments().getLast(), true);
        }
        return Optional.empty();
    }

    /** Empty where equal values can differ: floating numerics are compared by their first digits, and {@code char} without its padding. */
    static Optional<Equality> of(Scalar one, Scalar other, boolean matchesNulls) {
        SqlType type = one.type();
        if (Numbers.isExact(type) && Numbers.isExact(other.type())) {
            int scale = Math.max(type.scale(), other.type().scale());
            return Optional.of(new Equality(atScale(one, scale), atScale(other, scale), matchesNulls));
        }
        boolean areTexts = Stream.of(type, other.type())
                .allMatch(each -> each.is(PgType.TEXT) || each.is(PgType.VARCHAR) || each.is(PgType.NAME));
        return areTexts
                        || (type.equals(other.type())
                                && KeyTable.canHold(type)
                                && !type.isFloatingNumeric()
                                && !CompareKeys.areNeeded(type))
                ? Optional.of(new Equality(one, other, matchesNulls))
                : Optional.empty();
    }

    private static Scalar atScale(Scalar number, int scale) {
        return number.type().scale() == scale
                ? number
                : new Scalar.Cast(number, SqlType.numeric(SqlType.MAX_DIGITS, scale));
    }

    /** Of two types whose values are alike, one that holds those of both. */
    static SqlType commonType(SqlType one, SqlType other) {
        return one.precision() >= other.precision() ? one : other;
    }

    Equality swapped() {
        return new Equality(other, one, matchesNulls);
    }
}
