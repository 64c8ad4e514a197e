package io.minitable.sql.syntax;

import io.minitable.sql.syntax.Expression.Ordering;
import io.minitable.sql.syntax.Expression.Window;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement that returns rows and writes nothing. */
public record Query(
        List<CommonTable> with,
        Body body,
        List<Ordering> order,
        @Nullable Expression limit,
        @Nullable Expression offset,
        boolean withTies)
        implements Statement {

    public static Query of(Body body) {
        return new Query(List.of(), body, List.of(), null, null, false);
    }

    /** {@code SELECT items FROM from WHERE where}. */
    public static Query select(List<Item> items, List<FromItem> from, @Nullable Expression where) {
        return of(new Select(false, List.of(), items, from, where, List.of(), null, Map.of()));
    }

    /** One entry of {@code WITH}; {@code recursive} says only that it may name itself. */
    public record CommonTable(
            String name, List<String> columns, Query query, boolean recursive, Set<Integer> parameters) {}

    /** One entry of a select list or of {@code RETURNING}. */
    public record Item(Expression value, @Nullable String alias) {}

    public sealed interface Body {}

    public record Select(
            boolean distinct,
            List<Expression> distinctOn,
            List<Item> items,
            List<FromItem> from,
            @Nullable Expression where,
            List<Expression> groupBy,
            @Nullable Expression having,
            Map<String, Window> windows)
            implements Body {}

    public record Values(List<List<Expression>> rows) implements Body {}

    public enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    public record SetOperation(SetOperator operator, boolean all, Query left, Query right) implements Body {}

    /** A query in parentheses that has clauses of its own. */
    public record Nested(Query query) implements Body {}
}
