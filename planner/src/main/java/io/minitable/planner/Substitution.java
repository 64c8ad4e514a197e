package io.minitable.planner;

import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Replaces parts of expressions, inside their subqueries too. A larger part goes before those within it. */
record Substitution(Function<Scalar, Optional<? extends Scalar>> replacements) {
    static Substitution of(Map<? extends Scalar, ? extends Scalar> replacements) {
        return new Substitution(part -> Optional.ofNullable(replacements.get(part)));
    }

    Scalar apply(Scalar scalar) {
        Optional<? extends Scalar> replacement = replacements.apply(scalar);
        if (replacement.isPresent()) {
            return replacement.get();
        }
        Scalar inner = scalar.map(this::apply);
        return inner instanceof Subquery subquery ? subquery.withRelation(apply(subquery.relation())) : inner;
    }

    /** The arguments of {@code grouping()} are the operator's own keys, and stay. The call of an unnest is no value, so only its operands change. */
    Relation apply(Relation relation) {
        return relation.map(
                this::apply,
                scalar -> SplitAggregates.isGrouping(scalar)
                        ? scalar
                        : relation instanceof Relation.Unnest ? scalar.map(this::apply) : apply(scalar));
    }
}
