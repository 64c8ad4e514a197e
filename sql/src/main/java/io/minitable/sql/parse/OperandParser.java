package io.minitable.sql.parse;

import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.ArrayOf;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.Case;
import io.minitable.sql.syntax.Expression.Cast;
import io.minitable.sql.syntax.Expression.ColumnName;
import io.minitable.sql.syntax.Expression.Default;
import io.minitable.sql.syntax.Expression.Field;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.Expression.LiteralKind;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.sql.syntax.Expression.Parameter;
import io.minitable.sql.syntax.Expression.Row;
import io.minitable.sql.syntax.Expression.Star;
import io.minitable.sql.syntax.Expression.Subquery;
import io.minitable.sql.syntax.Expression.SubqueryKind;
import io.minitable.sql.syntax.Expression.When;
import io.minitable.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses what operators apply to: literals, names, parentheses and keyword forms, with their casts and subscripts. */
final class OperandParser {
    private static final Set<String> VALUE_KEYWORDS = Keywords.words("""
      current_catalog current_date current_role current_schema current_time current_timestamp current_user localtime
      localtimestamp session_user user""");

    private final Tokens tokens;
    private final ExpressionParser expressions;
    private final QueryParser queries;
    private final CallParser calls;

    OperandParser(Tokens tokens, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.queries = queries;
        this.calls = new CallParser(tokens, expressions);
    }

    Expression operand() {
        Expression value = primary();
        while (true) {
            if (tokens.accept("::")) {
                value = qualified(value, TypeParser.parse(tokens));
            } else if (tokens.accept("[")) {
                value = subscript(value);
            } else if (tokens.accept(".")) {
                value = new Field(value, tokens.label());
            } else {
                return value;
            }
        }
    }

    private Expression subscript(Expression array) {
        Expression first = tokens.at(":") ? Literal.number(1) : expressions.expression();
        Expression result = tokens.accept(":")
                ? Operator.of(
                        "[:]",
                        array,
                        first,
                        tokens.at("]") ? Literal.number(Integer.MAX_VALUE) : expressions.expression())
                : Operator.of("[]", array, first);
        tokens.expect("]");
        return result;
    }

    private Expression primary() {
        return switch (tokens.peek().kind()) {
            case NUMBER -> new Literal(LiteralKind.NUMBER, tokens.next().text());
            case STRING -> Literal.string(tokens.next().text());
            case PARAMETER -> new Parameter(Integer.parseInt(tokens.next().text()));
            case WORD -> word();
            case QUOTED_NAME -> named();
            default -> parenthesized();
        };
    }

    Expression parenthesized() {
        List<Expression> items = parenthesizedList();
        return items.size() == 1 ? items.getFirst() : new Row(items);
    }

    /** A query in parentheses is a list of one subquery. It may begin as one too: {@code ((SELECT 1) UNION …)}. */
    List<Expression> parenthesizedList() {
        tokens.expect("(");
        List<Expression> items =
                queries.atQuery() ? List.of(new Subquery(SubqueryKind.SCALAR, queries.query())) : expressions.list();
        if (items.size() == 1 && items.getFirst() instanceof Subquery first && queries.atContinuation()) {
            items = List.of(new Subquery(SubqueryKind.SCALAR, queries.continueAfter(first.query())));
        }
        tokens.expect(")");
        return items;
    }

    private Expression word() {
        String word = tokens.peek().text();
        if (tokens.accept("null")) {
            return new Literal(LiteralKind.NULL, word);
        } else if (tokens.acceptAny("true", "false")) {
            return new Literal(LiteralKind.BOOLEAN, word);
        } else if (tokens.accept("default")) {
            return new Default();
        } else if (tokens.accept("case")) {
            return caseExpression();
        } else if (tokens.accept("cast")) {
            return tokens.parenthesized(this::cast);
        } else if (tokens.accept("array")) {
            return tokens.at("[") ? array() : new Subquery(SubqueryKind.ARRAY, tokens.parenthesized(queries::query));
        } else if (tokens.at("exists", "(") && tokens.accept("exists")) {
            return new Subquery(SubqueryKind.EXISTS, tokens.parenthesized(queries::query));
        } else if (tokens.at("row", "(") && tokens.accept("row")) {
            return new Row(tokens.parenthesized(expressions::list));
        } else if (VALUE_KEYWORDS.contains(word) && tokens.accept(word)) {
            return tokens.at("(") ? calls.call(List.of(word)) : Call.of(word);
        }
        return atTypedLiteral() ? typedLiteral(TypeParser.parse(tokens)) : named();
    }

    /** Whether a type comes next, as the start of a literal such as {@code date '2024-01-01'}. */
    private boolean atTypedLiteral() {
        Token second = tokens.peek(1);
        return second.kind() == Kind.STRING
                || tokens.at("double", "precision")
                || second.is("varying")
                || (tokens.atAny("timestamp", "time")
                        && (second.is("(")
                                || second.is("without")
                                || (second.is("with") && tokens.peek(2).is("time"))));
    }

    private Expression typedLiteral(TypeName type) {
        return qualified(
                Literal.string(tokens.expect(Kind.STRING)),
                type.name().equals("bpchar") ? TypeName.of("bpchar") : type);
    }

    /** A cast, with the unit that may follow the word {@code interval}. */
    private Expression qualified(Expression value, TypeName type) {
        if (!type.name().equals("interval") || !tokens.atAny("year", "month", "day", "hour", "minute", "second")) {
            return new Cast(value, type);
        }
        String unit = tokens.next().text();
        String amount = unit.equals("second") ? " *[-+]?[0-9.]+ *" : " *[-+]?[0-9]+ *";
        if (tokens.atAny("to", "(")
                || !(value instanceof Literal(LiteralKind kind, String text)
                        && kind == LiteralKind.STRING
                        && text.matches(amount + "(" + unit + "s? *)?"))) {
            throw Errors.unsupported(
                    "this interval qualifier", "Put the units in the string: interval '1 day 2 hours'.");
        }
        return new Cast(Literal.string(text.contains(unit) ? text : text + " " + unit), type);
    }

    private Expression named() {
        boolean function =
                tokens.peek(1).is("(") && Keywords.canNameFunction(tokens.peek().text());
        List<String> parts = tokens.dottedAfter(function ? tokens.label() : tokens.identifier());
        if (tokens.accept(".", "*")) {
            tokens.checkQualifier(parts);
            return new Star(parts.getLast());
        } else if (tokens.at("(")) {
            return calls.call(parts);
        }
        tokens.checkQualifier(parts.subList(0, parts.size() - 1));
        return new ColumnName(parts);
    }

    private Expression cast() {
        Expression value = expressions.expression();
        tokens.expect("as");
        return qualified(value, TypeParser.parse(tokens));
    }

    private Expression array() {
        tokens.expect("[");
        List<Expression> elements = tokens.at("]") ? List.of() : expressions.list();
        tokens.expect("]");
        return new ArrayOf(elements);
    }

    private Expression caseExpression() {
        Expression operand = tokens.at("when") ? null : expressions.expression();
        List<When> branches = new ArrayList<>();
        do {
            tokens.expect("when");
            Expression condition = expressions.expression();
            tokens.expect("then");
            branches.add(new When(condition, expressions.expression()));
        } while (tokens.at("when"));
        Expression otherwise = tokens.accept("else") ? expressions.expression() : null;
        tokens.expect("end");
        return new Case(operand, branches, otherwise);
    }
}
