package io.minitable.sql.parse;

import io.minitable.sql.parse.ExpressionParser.Level;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.Grouping;
import io.minitable.sql.syntax.Expression.GroupingKind;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.Expression.Ordering;
import io.minitable.sql.syntax.Expression.Row;
import io.minitable.sql.syntax.Expression.Star;
import io.minitable.sql.syntax.Expression.Window;
import io.minitable.sql.syntax.FromItem;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Query.Body;
import io.minitable.sql.syntax.Query.CommonTable;
import io.minitable.sql.syntax.Query.Item;
import io.minitable.sql.syntax.Query.Nested;
import io.minitable.sql.syntax.Query.Select;
import io.minitable.sql.syntax.Query.SetOperation;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.syntax.Query.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses {@code SELECT}, {@code VALUES} and {@code TABLE}, with {@code WITH}, set operations, order and limits. */
final class QueryParser {
    private final Tokens tokens;
    private final ExpressionParser expressions;
    private final FromParser from;

    QueryParser(Tokens tokens) {
        this.tokens = tokens;
        this.expressions = new ExpressionParser(tokens, this);
        this.from = new FromParser(tokens, expressions, this);
    }

    ExpressionParser expressions() {
        return expressions;
    }

    boolean atQuery() {
        return tokens.atAny("select", "with", "table") || tokens.at("values", "(");
    }

    boolean atContinuation() {
        return tokens.atAny("union", "intersect", "except", "order", "limit", "offset", "fetch");
    }

    Query query() {
        List<CommonTable> with = List.of();
        if (tokens.accept("with")) {
            boolean recursive = tokens.accept("recursive");
            with = tokens.list(() -> commonTable(recursive));
        }
        tokens.refuse("WITH or a subquery around", "insert", "update", "delete", "merge");
        return finish(with, primary());
    }

    /** Parses the rest of a query whose first operand, in parentheses, has been read. */
    Query continueAfter(Query first) {
        return finish(List.of(), first);
    }

    private CommonTable commonTable(boolean recursive) {
        String name = tokens.identifier();
        List<String> columns = tokens.optionalColumnList();
        tokens.expect("as");
        if (!tokens.accept("materialized")) {
            tokens.accept("not", "materialized");
        }
        int earlier = tokens.parameters().size();
        Query query = tokens.parenthesized(this::query);
        List<Integer> parameters = tokens.parameters();
        return new CommonTable(
                name, columns, query, recursive, Set.copyOf(parameters.subList(earlier, parameters.size())));
    }

    private Query finish(List<CommonTable> with, Query first) {
        Query left = intersections(first);
        while (tokens.atAny("union", "except")) {
            SetOperator operator = tokens.next().is("union") ? SetOperator.UNION : SetOperator.EXCEPT;
            left = Query.of(new SetOperation(operator, all(), left, intersections(primary())));
        }
        if (with.isEmpty() && !atContinuation() && !tokens.at("for")) {
            return left;
        }
        boolean bare = left.with().isEmpty() && left.order().isEmpty() && left.limit() == null && left.offset() == null;
        return withLimits(with, bare ? left.body() : new Nested(left), expressions.optionalOrderBy());
    }

    private Query intersections(Query first) {
        Query left = first;
        while (tokens.accept("intersect")) {
            left = Query.of(new SetOperation(SetOperator.INTERSECT, all(), left, primary()));
        }
        return left;
    }

    private boolean all() {
        return !tokens.accept("distinct") && tokens.accept("all");
    }

    private Query withLimits(List<CommonTable> with, Body body, List<Ordering> order) {
        Expression offset = offset();
        Expression limit = null;
        boolean withTies = false;
        if (tokens.accept("limit")) {
            limit = tokens.accept("all") ? null : expressions.expression();
        } else if (tokens.accept("fetch")) {
            tokens.expectAny("first", "next");
            limit = tokens.atAny("row", "rows") ? Literal.number(1) : expressions.above(Level.COLLATE);
            tokens.expectAny("row", "rows");
            withTies = tokens.accept("with", "ties");
            if (!withTies) {
                tokens.expect("only");
            }
        }
        Query query = new Query(with, body, order, limit, offset != null ? offset : offset(), withTies);
        if (tokens.at("for")) {
            throw Errors.unsupported("locking rows with FOR UPDATE or FOR SHARE", "Use a conditional UPDATE.");
        }
        return query;
    }

    private @Nullable Expression offset() {
        if (!tokens.accept("offset")) {
            return null;
        }
        Expression offset = expressions.expression();
        tokens.acceptAny("row", "rows");
        return offset;
    }

    private Query primary() {
        if (tokens.at("(")) {
            return tokens.parenthesized(this::query);
        } else if (tokens.accept("values")) {
            return Query.of(new Values(tokens.list(() -> tokens.parenthesized(expressions::list))));
        } else if (tokens.accept("table")) {
            return Query.select(
                    List.of(new Item(new Star(null), null)),
                    List.of(new FromItem.TableName(tokens.name(), null)),
                    null);
        }
        tokens.expect("select");
        return Query.of(tokens.nested(this::select));
    }

    private Select select() {
        List<Expression> distinctOn =
                tokens.accept("distinct", "on") ? tokens.parenthesized(expressions::list) : List.of();
        boolean distinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
        List<Item> items = tokens.atAny("from", "where", ")") || tokens.atStatementEnd() ? List.of() : items();
        if (tokens.at("into")) {
            throw Errors.unsupported("SELECT INTO", "Use CREATE TABLE … AS SELECT.");
        }
        List<FromItem> sources = tokens.accept("from") ? tokens.list(from::item) : List.of();
        Expression where = optionalClause("where");
        List<Expression> groupBy = List.of();
        if (tokens.accept("group", "by")) {
            tokens.accept("all");
            tokens.refuse("GROUP BY", "distinct");
            groupBy = tokens.list(this::grouping);
        }
        return new Select(distinct, distinctOn, items, sources, where, groupBy, optionalClause("having"), windows());
    }

    @Nullable
    Expression optionalClause(String keyword) {
        return tokens.accept(keyword) ? expressions.expression() : null;
    }

    List<Item> items() {
        return tokens.list(() -> {
            if (tokens.accept("*")) {
                return new Item(new Star(null), null);
            }
            Expression value = expressions.expression();
            return new Item(value, tokens.accept("as") || tokens.atIdentifier() ? tokens.label() : null);
        });
    }

    private Expression grouping() {
        if (tokens.accept("(", ")")) {
            return new Row(List.of());
        } else if (tokens.accept("grouping", "sets")) {
            return new Grouping(GroupingKind.SETS, tokens.parenthesizedList(this::grouping));
        } else if (tokens.atAny("rollup", "cube") && tokens.peek(1).is("(")) {
            GroupingKind kind = tokens.next().is("rollup") ? GroupingKind.ROLLUP : GroupingKind.CUBE;
            return new Grouping(kind, tokens.parenthesized(expressions::list));
        }
        return expressions.expression();
    }

    private Map<String, Window> windows() {
        Map<String, Window> windows = new HashMap<>();
        for (boolean more = tokens.accept("window"); more; more = tokens.accept(",")) {
            String name = tokens.identifier();
            tokens.expect("as");
            if (windows.put(name, new CallParser(tokens, expressions).window()) != null) {
                throw Errors.syntax("window \"" + name + "\" is already defined");
            }
        }
        return windows;
    }
}
