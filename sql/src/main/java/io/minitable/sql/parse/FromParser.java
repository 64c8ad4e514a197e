package io.minitable.sql.parse;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.FromItem;
import io.minitable.sql.syntax.FromItem.Aliased;
import io.minitable.sql.syntax.FromItem.Derived;
import io.minitable.sql.syntax.FromItem.FunctionRows;
import io.minitable.sql.syntax.FromItem.Join;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.FromItem.TableName;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.TypeName;
import java.util.List;
import java.util.function.UnaryOperator;

/** Parses the tables, subqueries, functions and joins of {@code FROM}. */
final class FromParser {
    private final Tokens tokens;
    private final ExpressionParser expressions;
    private final QueryParser queries;

    FromParser(Tokens tokens, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.queries = queries;
    }

    FromItem item() {
        return tokens.nested(() -> {
            FromItem left = primary();
            while (tokens.atAny("join", "inner", "left", "right", "full", "cross", "natural")) {
                left = join(left);
            }
            return left;
        });
    }

    private FromItem join(FromItem left) {
        if (tokens.accept("cross", "join")) {
            return new Join(JoinKind.INNER, left, primary(), null, List.of(), false);
        }
        boolean natural = tokens.accept("natural");
        JoinKind kind = tokens.acceptKeywords(JoinKind.class).orElse(JoinKind.INNER);
        tokens.accept("outer");
        tokens.expect("join");
        if (natural) {
            return new Join(kind, left, primary(), null, List.of(), true);
        }
        FromItem right = item();
        return tokens.expectAny("on", "using").equals("on")
                ? new Join(kind, left, right, expressions.expression(), List.of(), false)
                : new Join(kind, left, right, null, tokens.parenthesizedList(tokens::identifier), false);
    }

    private FromItem primary() {
        boolean lateral = tokens.accept("lateral");
        if (tokens.at("(")) {
            FromItem content = tokens.parenthesized(() -> inParentheses(lateral));
            return alias().apply(content);
        }
        tokens.accept("only");
        List<String> parts =
                tokens.dottedAfter(tokens.at("current_schema", "(") ? tokens.label() : tokens.identifier());
        if (tokens.at("(")) {
            Expression.Call call = new CallParser(tokens, expressions).call(parts);
            if (parts.getLast().matches("jsonb?_to_record(set)?")
                    && call.arguments().size() == 1) {
                return records(parts.getLast(), call.arguments().getFirst());
            }
            FromItem rows = new FunctionRows(call, tokens.accept("with", "ordinality"));
            return alias().apply(rows);
        }
        Name name = tokens.name(parts);
        UnaryOperator<FromItem> alias = alias();
        Expression percent = tokens.accept("tablesample") ? samplePercent() : null;
        List<String> by =
                percent != null && tokens.accept("by") ? tokens.parenthesizedList(tokens::identifier) : List.of();
        return alias.apply(new TableName(name, percent, by));
    }

    /** {@code jsonb_to_recordset(x) AS r (a int)} is {@code LATERAL (SELECT (e ->> 'a')::int AS a FROM jsonb_array_elements(x) e) r}. */
    private FromItem records(String function, Expression document) {
        String flavor = function.substring(0, function.indexOf('_'));
        String alias = tokens.accept("as") && tokens.at("(") ? function : tokens.identifier();
        Expression typed = new Expression.Cast(document, TypeName.of(flavor));
        boolean isSet = function.endsWith("set");
        Expression object = Expression.Operator.of("json record", isSet ? Expression.ColumnName.of("value") : typed);
        List<Query.Item> fields = tokens.parenthesizedList(() -> {
            String name = tokens.identifier();
            TypeName type = TypeParser.parse(tokens);
            if (type.array()) {
                throw Errors.unsupported("an array as a field of " + function, "Take it as " + flavor + ".");
            }
            Expression text = Expression.Operator.of("->>", object, Expression.Literal.string(name));
            Expression json = Expression.Operator.of("->", object, Expression.Literal.string(name));
            var unlessNull =
                    new Expression.When(Expression.Operator.of("not", Expression.Operator.of("is null", text)), json);
            return new Query.Item(
                    new Expression.Cast(
                            type.name().startsWith("json")
                                    ? new Expression.Case(null, List.of(unlessNull), null)
                                    : text,
                            type),
                    name);
        });
        List<FromItem> from = isSet
                ? List.of(new FunctionRows(Expression.Call.of(flavor + "_array_elements", typed), false))
                : List.of();
        return new Aliased(new Derived(Query.select(fields, from, null), true), alias, List.of());
    }

    private FromItem inParentheses(boolean lateral) {
        if (queries.atQuery()) {
            return new Derived(queries.query(), lateral);
        }
        FromItem item = item();
        return item instanceof Derived first ? new Derived(queries.continueAfter(first.query()), lateral) : item;
    }

    private UnaryOperator<FromItem> alias() {
        if (!tokens.accept("as") && !tokens.atIdentifier()) {
            return item -> item;
        }
        String alias = tokens.identifier();
        List<String> columns = tokens.at("(") ? tokens.parenthesizedList(this::columnAlias) : List.of();
        return item -> new Aliased(item, alias, columns);
    }

    private String columnAlias() {
        String name = tokens.identifier();
        if (tokens.atIdentifier()) {
            throw Errors.unsupported("a list of columns with types, other than for jsonb_to_record and its like,");
        }
        return name;
    }

    /** The key's hash decides which rows are in a sample, so both methods give the same rows, and no seed could give others. */
    private Expression samplePercent() {
        if (!tokens.acceptAny("bernoulli", "system")) {
            throw Errors.unsupported("TABLESAMPLE method " + tokens.identifier(), "Use BERNOULLI.");
        }
        Expression percent = tokens.parenthesized(expressions::expression);
        if (tokens.accept("repeatable")) {
            throw Errors.unsupported(
                    "TABLESAMPLE with a seed",
                    "A sample always has the same keys, so leave out REPEATABLE. To split its rows, test a hash of the key, as in md5(key::text) < '8'.");
        }
        return percent;
    }
}
