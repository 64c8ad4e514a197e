package io.minitable.sql.bind;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Tells which subqueries of one select are the same expression, and so the same key of {@code GROUP BY} or {@code ORDER BY}. Their trees
 * are never equal, since each has variables of its own.
 *
 * <p>PostgreSQL compares them after it has resolved names, and before it folds constants. So {@code (SELECT g)} is {@code (SELECT t.g)},
 * but {@code (SELECT 1 + 1)} is not {@code (SELECT 2)}. Here two are the same if they have one {@linkplain Outlines outline}, and
 * binding has dropped the same {@linkplain BindContext#spelling spelling} from both.
 */
final class LikeSubqueries {
    private record Bound(Expression written, Scalar value, List<Object> spelling) {}

    private record Resolved(Scalar outline, List<Object> spelling) {}

    /** Most selects never compare their subqueries, so no outline is made before one does. */
    private final Queue<Bound> uncompared = new ArrayDeque<>();

    private final Map<Expression, Scalar> firstByText = new HashMap<>();
    private final Map<Resolved, Scalar> firstByMeaning = new HashMap<>();
    private final Map<Scalar, Scalar> firstLike = new HashMap<>();
    private final Map<Relation, List<List<Scalar>>> itemsByRows = new HashMap<>();

    void add(Expression written, Scalar value, List<Object> spelling) {
        uncompared.add(new Bound(written, value, List.copyOf(spelling)));
    }

    /**
     * The rows of an {@code EXISTS}. Without a {@code FROM} they have no variable of their own, so two that differ only in their items
     * would be equal trees. Each later list of items therefore gets one more empty projection.
     */
    Relation withoutItems(Relation rows, List<Scalar> items) {
        Relation bare = new Relation.Project(rows, List.of());
        if (rows.columns().isEmpty()) {
            List<List<Scalar>> known = itemsByRows.computeIfAbsent(rows, _ -> new ArrayList<>());
            if (!known.contains(items)) {
                known.add(items);
            }
            for (int earlier = known.indexOf(items); earlier > 0; earlier--) {
                bare = new Relation.Project(bare, List.of());
            }
        }
        return bare;
    }

    /** Is equal for two values that are the same expression, even if they have subqueries or call {@code random()}. */
    Scalar identityOf(Scalar value) {
        for (Bound next = uncompared.poll(); next != null; next = uncompared.poll()) {
            firstLike.put(next.value, firstLike(next));
        }
        Scalar first = firstLike.get(value);
        if (first != null) {
            return first;
        }
        return PlanFunction.DRAW.is(value) ? identityOf(value.children().getFirst()) : value.map(this::identityOf);
    }

    /** The same text may bind to unequal outlines, as it does with a constant of bytes. */
    private Scalar firstLike(Bound subquery) {
        return firstByText.computeIfAbsent(
                subquery.written,
                _ -> firstByMeaning.computeIfAbsent(
                        new Resolved(Outlines.of(subquery.value), subquery.spelling), _ -> subquery.value));
    }
}
