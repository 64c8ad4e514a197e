package io.minitable.sql.rewrite;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How the parts of an aggregate are put together. */
public enum Merge {
    SUM,
    MIN,
    MAX;

    /** The aggregate that merges this column. */
    public Scalar of(Variable part) {
        return Aggregates.call(name().toLowerCase(Locale.ROOT), null, part.type(), part);
    }

    /** The merge that the expression is, if it is one. */
    public static Optional<Merge> in(@Nullable Scalar aggregate) {
        return Stream.of(values())
                .filter(merge -> aggregate instanceof Scalar.Aggregate call
                        && call.arguments().size() == 1
                        && call.arguments().getFirst() instanceof Variable part
                        && merge.of(part).equals(call))
                .findFirst();
    }
}
