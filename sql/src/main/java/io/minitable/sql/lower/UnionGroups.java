package io.minitable.sql.lower;

import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Scalar;

/**
 * Where equal values can differ in their text, as those of {@code jsonb} do, groups finish the work of a recursion's {@code UNION}.
 * Every such recursion has them right above it, so a query's own groups are never taken for them.
 */
public final class UnionGroups {
    private UnionGroups() {}

    public static boolean areAt(Relation operator) {
        return operator instanceof Aggregation groups && needsGroups(groups.input());
    }

    public static boolean needsGroups(Relation rows) {
        return switch (rows) {
            case Project _, Limit _, Relation.Sort _ ->
                needsGroups(rows.inputs().getFirst());
            case Recursion rounds ->
                !rounds.all() && rounds.columns().stream().map(Scalar::type).anyMatch(CompareKeys::areNeeded);
            default -> false;
        };
    }
}
