package io.minitable.sql.tree;

import java.util.List;
import java.util.function.UnaryOperator;

/** One key of an ordering. */
public record SortKey(Scalar value, boolean descending, boolean nullsFirst) {
    public static List<SortKey> mapAll(List<SortKey> keys, UnaryOperator<Scalar> mapper) {
        return Mapping.all(keys, key -> new SortKey(mapper.apply(key.value), key.descending, key.nullsFirst));
    }
}
