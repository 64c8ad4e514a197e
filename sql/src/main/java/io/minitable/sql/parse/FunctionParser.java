package io.minitable.sql.parse;

import com.google.common.base.Suppliers;
import io.minitable.core.SqlState;
import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.syntax.Statement.FunctionParameter;
import io.minitable.sql.syntax.TypeName;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parses {@code CREATE FUNCTION} and {@code DROP FUNCTION}, after those words. */
final class FunctionParser {
    private static final String ONLY_EXPRESSIONS = "Write LANGUAGE sql, and RETURN an expression of the parameters.";

    private final Tokens tokens;
    private final QueryParser queries;

    FunctionParser(Tokens tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    Statement.CreateFunction create(boolean replace) {
        Name function = tokens.name();
        List<FunctionParameter> parameters = parameters();
        tokens.expect("returns");
        tokens.refuse("a function that returns", "setof", "table", "trigger");
        TypeName result = TypeParser.parse(tokens);
        boolean isStrict = false;
        boolean isQuoted = false;
        Supplier<String> body = () -> {
            throw new SqlState("42P13").error("no function body specified");
        };
        while (!tokens.atStatementEnd()) {
            if (tokens.accept("return")) {
                body = Suppliers.ofInstance(tokens.textOf(queries.expressions()::expression));
            } else if (tokens.accept("as")) {
                String text = tokens.expect(Kind.STRING);
                body = () -> selectedIn(text);
                isQuoted = true;
            } else if (tokens.accept("strict") || tokens.accept("returns", "null", "on", "null", "input")) {
                isStrict = true;
            } else {
                skipOption();
            }
        }
        return new Statement.CreateFunction(function, replace, parameters, result, isStrict, isQuoted, body.get());
    }

    /** A call is replaced by the expression, so what a function promises the planner does not matter. */
    private void skipOption() {
        if (tokens.accept("language")) {
            String language = tokens.next().text();
            if (!language.equalsIgnoreCase("sql")) {
                throw Errors.unsupported("a function in " + language, ONLY_EXPRESSIONS);
            }
        } else if (tokens.acceptAny("parallel", "cost")) {
            tokens.next();
        } else if (!tokens.accept("called", "on", "null", "input") && !tokens.accept("security", "invoker")) {
            tokens.refuse("a function with", "begin", "set", "security");
            tokens.expectAny("immutable", "stable", "volatile", "leakproof");
        }
    }

    private static String selectedIn(String body) {
        var inner = new Tokens(body, false);
        try {
            if (inner.accept("select")) {
                String expression = inner.textOf(new QueryParser(inner).expressions()::expression);
                if (inner.accept("as")) {
                    inner.label();
                }
                inner.accept(";");
                if (inner.at(Kind.END)) {
                    return expression;
                }
            }
        } catch (SyntaxError error) {
            // Its position would point at the wrong place in the statement.
            throw Errors.syntax(error.getMessage());
        }
        throw Errors.unsupported("a function whose body is more than the SELECT of one expression", ONLY_EXPRESSIONS);
    }

    Statement.DropFunction drop() {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.DropFunction(
                tokens.name(),
                tokens.at("(") ? parameters() : null,
                ifExists,
                !tokens.accept("restrict") && tokens.accept("cascade"));
    }

    private List<FunctionParameter> parameters() {
        return tokens.accept("(", ")") ? List.of() : tokens.parenthesizedList(this::parameter);
    }

    private FunctionParameter parameter() {
        tokens.accept("in");
        tokens.refuse("a parameter that is", "out", "inout", "variadic");
        boolean isNamed = Stream.of(",", ")", "(", "[", ".", "precision", "varying", "with", "without", "default")
                .noneMatch(tokens.peek(1)::is);
        var parameter = new FunctionParameter(isNamed ? tokens.identifier() : "", TypeParser.parse(tokens));
        if (tokens.atAny("default", "=")) {
            throw Errors.unsupported("a parameter with a default", "Make a second function without it.");
        }
        return parameter;
    }
}
