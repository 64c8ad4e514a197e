package io.minitable.sql.parse;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.Cast;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.Expression.LiteralKind;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the arguments and clauses of {@code JSON_VALUE}, {@code JSON_QUERY} and {@code JSON_EXISTS}. */
final class JsonCallParser {
    private final Tokens tokens;
    private final ExpressionParser expressions;

    JsonCallParser(Tokens tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    /** A call of the function with one argument, which computes its result. */
    Call call(String name) {
        Expression document = new Cast(expressions.expression(), TypeName.of("jsonb"));
        tokens.accept("format", "json");
        tokens.expect(",");
        Expression path = expressions.expression();
        Expression variables = variables();
        boolean isValue = name.equals("json_value");
        TypeName type = !name.equals("json_exists") && tokens.accept("returning")
                ? TypeParser.parse(tokens)
                : TypeName.of(isValue ? "text" : "jsonb");
        String wrapper = name.equals("json_query") ? wrapper() : "";
        Expression ifEmpty = null;
        Expression ifError = name.equals("json_exists") ? truth(false) : nothing();
        while (!tokens.at(")")) {
            Expression behaviour = behaviour();
            tokens.expect("on");
            if (tokens.expectAny("empty", "error").equals("error")) {
                ifError = behaviour;
            } else if (behaviour == null) {
                throw Errors.unsupported("ERROR ON EMPTY");
            } else {
                ifEmpty = behaviour;
            }
        }
        Expression isSilent = truth(ifError != null);
        Expression exists = Call.of("jsonb_path_exists", document, path, variables, isSilent);
        if (name.equals("json_exists")) {
            return Call.of(name, ifError == null ? exists : Call.of("coalesce", exists, ifError));
        } else if (ifError != null && !ifError.equals(nothing())) {
            throw Errors.unsupported("a default ON ERROR", "An error gives NULL, so use coalesce.");
        }
        Expression found = new Cast(
                Operator.of(
                        "standard " + name,
                        document,
                        path,
                        variables,
                        isSilent,
                        Literal.string(isValue ? type.name() : wrapper)),
                type);
        return Call.of(
                name,
                ifEmpty == null
                        ? found
                        : new Expression.Case(
                                null,
                                List.of(new Expression.When(Operator.of("not", exists), new Cast(ifEmpty, type))),
                                found));
    }

    private Expression variables() {
        List<Expression> pairs = new ArrayList<>();
        for (boolean more = tokens.accept("passing"); more; more = tokens.accept(",")) {
            Expression value = expressions.expression();
            tokens.expect("as");
            pairs.addAll(List.of(Literal.string(tokens.label()), value));
        }
        return pairs.isEmpty() ? Literal.string("{}") : Call.of("jsonb_build_object", pairs.toArray(Expression[]::new));
    }

    private String wrapper() {
        String kind = tokens.at("with") ? (tokens.peek(1).is("conditional") ? "conditional" : "unconditional") : "";
        if (tokens.acceptAny("with", "without")) {
            tokens.acceptAny("conditional", "unconditional");
            tokens.accept("array");
            tokens.expect("wrapper");
        }
        tokens.accept("keep", "quotes");
        tokens.refuse("JSON_QUERY with", "omit");
        return kind;
    }

    /** Null for {@code ERROR}. */
    private @Nullable Expression behaviour() {
        return switch (tokens.expectAny("null", "unknown", "error", "default", "true", "false", "empty")) {
            case "error" -> null;
            case "default" -> expressions.expression();
            case "true" -> truth(true);
            case "false" -> truth(false);
            case "empty" -> Literal.string(!tokens.accept("array") && tokens.accept("object") ? "{}" : "[]");
            default -> nothing();
        };
    }

    private static Expression truth(boolean value) {
        return new Literal(LiteralKind.BOOLEAN, Boolean.toString(value));
    }

    private static Expression nothing() {
        return new Literal(LiteralKind.NULL, "null");
    }
}
