package io.minitable.sql.parse;

import io.minitable.sql.parse.ExpressionParser.Level;
import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.Expression.NamedArgument;
import io.minitable.sql.syntax.Expression.Ordering;
import io.minitable.sql.syntax.Expression.Star;
import io.minitable.sql.syntax.Expression.Window;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.syntax.Frame.Edge;
import io.minitable.sql.syntax.Frame.Exclusion;
import io.minitable.sql.syntax.Frame.Position;
import io.minitable.sql.syntax.Frame.Unit;
import io.minitable.sql.syntax.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses a call from its opening parenthesis on: arguments, the standard's keyword forms, filter and window. */
final class CallParser {
    private static final Map<String, String> TRIM_FUNCTIONS =
            Map.of("both", "btrim", "leading", "ltrim", "trailing", "rtrim");

    private final Tokens tokens;
    private final ExpressionParser expressions;

    CallParser(Tokens tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    Call call(List<String> nameParts) {
        Name name = tokens.name(nameParts);
        tokens.expect("(");
        Call call = switch (name.toString()) {
            case "extract" -> extract();
            case "position" -> position();
            case "substring", "overlay" -> keywordArguments(name.name());
            case "trim" -> trim();
            case "json_value", "json_query", "json_exists" -> new JsonCallParser(tokens, expressions).call(name.name());
            default -> ordinary(name);
        };
        tokens.expect(")");
        return withClauses(call);
    }

    private Call ordinary(Name name) {
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        List<Expression> arguments = tokens.accept("*") ? List.of(new Star(null)) : arguments();
        return new Call(name, arguments, distinct, expressions.optionalOrderBy(), false, null, null);
    }

    List<Expression> arguments() {
        return tokens.at(")") ? List.of() : tokens.list(this::argument);
    }

    private Expression argument() {
        tokens.refuse("", "variadic");
        if (!tokens.peek(1).is("=>") && !tokens.peek(1).is(":=")) {
            return expressions.expression();
        }
        String name = tokens.label();
        tokens.expectAny("=>", ":=");
        return new NamedArgument(name, expressions.expression());
    }

    private Call extract() {
        String field = tokens.at(Kind.STRING) ? tokens.next().text() : tokens.identifier();
        tokens.expect("from");
        return Call.of("extract", Literal.string(field), expressions.expression());
    }

    private Call position() {
        Expression sought = expressions.above(Level.PATTERN);
        tokens.expect("in");
        return Call.of("position", expressions.expression(), sought);
    }

    /** {@code overlay(a PLACING b FROM start FOR length)}. {@code substring} may have {@code FOR} first, or alone. */
    private Call keywordArguments(String name) {
        List<Expression> arguments = new ArrayList<>(expressions.list());
        if (tokens.accept("placing")) {
            arguments.add(expressions.expression());
        }
        Expression length = tokens.accept("for") ? expressions.expression() : null;
        if (tokens.accept("from")) {
            arguments.add(expressions.expression());
        } else if (length != null) {
            arguments.add(Literal.number(1));
        }
        if (length != null || tokens.accept("for")) {
            arguments.add(length != null ? length : expressions.expression());
        }
        return Call.of(name, arguments.toArray(Expression[]::new));
    }

    private Call trim() {
        String side =
                tokens.atAny("both", "leading", "trailing") ? tokens.next().text() : "both";
        List<Expression> arguments = new ArrayList<>(tokens.at("from") ? List.of() : expressions.list());
        if (tokens.accept("from")) {
            arguments.addAll(0, expressions.list());
        }
        return Call.of(TRIM_FUNCTIONS.getOrDefault(side, side), arguments.toArray(Expression[]::new));
    }

    private Call withClauses(Call call) {
        boolean withinGroup = call.order().isEmpty() && tokens.accept("within", "group");
        List<Ordering> order = withinGroup ? tokens.parenthesized(expressions::optionalOrderBy) : call.order();
        Expression filter = null;
        if (tokens.accept("filter", "(", "where")) {
            filter = expressions.expression();
            tokens.expect(")");
        }
        return new Call(call.name(), call.arguments(), call.distinct(), order, withinGroup, filter, over());
    }

    private @Nullable Window over() {
        if (!tokens.accept("over")) {
            return null;
        }
        return tokens.at("(") ? window() : new Window(tokens.identifier(), List.of(), List.of(), null);
    }

    Window window() {
        return tokens.parenthesized(() -> {
            boolean named = tokens.atIdentifier() && !tokens.atAny("partition", "rows", "range", "groups");
            String base = named ? tokens.identifier() : null;
            List<Expression> partition = tokens.accept("partition", "by") ? expressions.list() : List.of();
            List<Ordering> order = expressions.optionalOrderBy();
            return new Window(
                    base,
                    partition,
                    order,
                    tokens.acceptKeywords(Unit.class).map(this::frame).orElse(null));
        });
    }

    private Frame<Expression> frame(Unit unit) {
        boolean between = tokens.accept("between");
        Edge<Expression> start = edge();
        Edge<Expression> end = new Edge<>(Position.CURRENT_ROW, null);
        if (between) {
            tokens.expect("and");
            end = edge();
        }
        if (start.position().compareTo(end.position()) > 0
                || start.position() == Position.UNBOUNDED_FOLLOWING
                || end.position() == Position.UNBOUNDED_PRECEDING) {
            throw Errors.syntax("a window frame cannot start after its end");
        }
        Exclusion exclusion = tokens.accept("exclude")
                ? tokens.acceptKeywords(Exclusion.class).orElseThrow(tokens::unexpected)
                : Exclusion.NO_OTHERS;
        return new Frame<>(unit, start, end, exclusion);
    }

    private Edge<Expression> edge() {
        Expression offset = tokens.atAny("unbounded", "current") ? null : expressions.above(Level.AND);
        if (offset != null && !tokens.atAny("preceding", "following")) {
            throw tokens.unexpected();
        }
        return new Edge<>(tokens.acceptKeywords(Position.class).orElseThrow(tokens::unexpected), offset);
    }
}
