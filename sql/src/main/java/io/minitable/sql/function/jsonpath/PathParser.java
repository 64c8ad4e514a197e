package io.minitable.sql.function.jsonpath;

import io.minitable.core.SqlState;
import io.minitable.core.json.Json;
import io.minitable.core.json.JsonbWriter;
import io.minitable.sql.function.jsonpath.Path.Descendants;
import io.minitable.sql.function.jsonpath.Path.Elements;
import io.minitable.sql.function.jsonpath.Path.Filter;
import io.minitable.sql.function.jsonpath.Path.Keyword;
import io.minitable.sql.function.jsonpath.Path.Literal;
import io.minitable.sql.function.jsonpath.Path.Member;
import io.minitable.sql.function.jsonpath.Path.Method;
import io.minitable.sql.function.jsonpath.Path.Range;
import io.minitable.sql.function.jsonpath.Path.Test;
import io.minitable.sql.function.jsonpath.Path.Variable;
import io.minitable.sql.syntax.Errors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses a path after its mode. */
final class PathParser {
    /** Bounds the depth of the tree too. */
    private static final int MAX_TOKENS = 500;

    private static final Pattern TOKEN = Pattern.compile(
            "\\$?\"(?:[^\"\\\\]++|\\\\.)*+\"|\\d+(?:\\.\\d+)?(?:[eE][-+]?\\d+)?|\\$?[\\w\\P{ASCII}]+|\\*\\*|&&|\\|\\||[=!<>]=|<>|\\S",
            Pattern.DOTALL);

    private static final Set<String> METHODS =
            Set.of("type", "size", "double", "abs", "floor", "ceiling", "string", "number");

    private final Deque<String> tokens;
    private int openFilters;
    private int openSubscripts;

    PathParser(String text) {
        tokens = TOKEN.matcher(text)
                .results()
                .map(MatchResult::group)
                .limit(MAX_TOKENS + 1)
                .collect(Collectors.toCollection(ArrayDeque::new));
        if (tokens.size() > MAX_TOKENS) {
            throw SqlState.LIMIT_EXCEEDED.error("a JSON path has more than " + MAX_TOKENS + " parts");
        }
    }

    Path whole() {
        Path path = disjunction();
        require(tokens.isEmpty());
        return path;
    }

    boolean accept(String token) {
        return token.equalsIgnoreCase(tokens.peek()) && tokens.poll() != null;
    }

    private boolean at(String pattern) {
        return !tokens.isEmpty() && tokens.element().matches(pattern);
    }

    private void require(boolean isRight) {
        if (!isRight) {
            throw Errors.syntax("syntax error at " + (tokens.isEmpty() ? "end" : "or near \"" + tokens.element() + "\"")
                    + " of jsonpath input");
        }
    }

    private String next() {
        require(!tokens.isEmpty());
        return tokens.remove();
    }

    private Path disjunction() {
        return junction("||", () -> junction("&&", this::comparison));
    }

    private Path junction(String operator, Supplier<Path> operand) {
        Path left = operand.get();
        while (accept(operator)) {
            left = new Test(operator, List.of(asTest(left), asTest(operand.get())));
        }
        return left;
    }

    private Test asTest(Path path) {
        require(path instanceof Test);
        return (Test) path;
    }

    private Path comparison() {
        if (accept("!")) {
            return new Test("!", List.of(asTest(primary())));
        }
        Path left = sum();
        if (at("[=!<>]=|<>|[<>]")) {
            return new Test(next().replace("!=", "<>"), List.of(left, sum()));
        } else if (accept("starts")) {
            require(accept("with"));
            return new Test("starts with", List.of(left, primary()));
        } else if (accept("like_regex")) {
            String pattern = string(next());
            String flags = accept("flag") ? string(next()) : "";
            return new Test("like_regex", List.of(left, text(pattern), text(flags)));
        } else if (accept("is")) {
            require(accept("unknown"));
            return new Test("is unknown", List.of(asTest(left)));
        }
        return left;
    }

    private Path sum() {
        return arithmetic("[-+]", () -> arithmetic("[*/%]", this::signed));
    }

    private Path arithmetic(String operators, Supplier<Path> operand) {
        Path left = operand.get();
        while (at(operators)) {
            left = new Path.Arithmetic(next(), List.of(left, operand.get()));
        }
        return left;
    }

    private Path signed() {
        if (at("[-+]")) {
            return new Path.Arithmetic(next(), List.of(signed()));
        }
        Path path = primary();
        while (at("[.\\[?]")) {
            path = switch (next()) {
                case "." -> member(path);
                case "[" -> elements(path);
                default -> {
                    openFilters++;
                    Path filter = new Filter(path, asTest(parenthesized()));
                    openFilters--;
                    yield filter;
                }
            };
        }
        return path;
    }

    private Path parenthesized() {
        require(accept("("));
        Path inner = disjunction();
        require(accept(")"));
        return inner;
    }

    private Path primary() {
        if (at("\\(")) {
            return parenthesized();
        } else if (accept("exists")) {
            return new Test("exists", List.of(parenthesized()));
        } else if (at("\\$") || (at("@") && openFilters > 0) || (at("last") && openSubscripts > 0)) {
            return new Keyword(next());
        } else if (at("(?s)\\$.+")) {
            return new Variable(name(next().substring(1)));
        } else if (at("true|false|null|(0|[1-9]\\d*)(\\D.*)?")) {
            return new Literal(Json.of(JsonbWriter.normalize(next())));
        }
        return text(string(next()));
    }

    private static Path text(String value) {
        return new Literal(Json.of(Json.quoted(value)));
    }

    private String string(String token) {
        require(token.length() > 1 && token.startsWith("\""));
        // An escape that JSON lacks stands for its character.
        return Json.of(token.replaceAll("(?s)(\\\\[\\\\\"bfnrtuxv])|\\\\(.)", "$1$2"))
                .string();
    }

    private String name(String token) {
        return token.matches("(?!\\d)[\\w\\P{ASCII}]+") ? token : string(token);
    }

    private Path member(Path of) {
        if (accept("*")) {
            return new Member(of, null);
        } else if (accept("**")) {
            if (at("\\{")) {
                throw Errors.unsupported("a depth after ** in a JSON path");
            }
            return new Descendants(of);
        }
        String name = name(next());
        if (!accept("(")) {
            return new Member(of, name);
        } else if (!METHODS.contains(name)) {
            throw Errors.unsupported("the method " + name + "() in a JSON path", "Cast the value that the path gives.");
        }
        require(accept(")"));
        return new Method(of, name);
    }

    private Path elements(Path of) {
        List<Range> ranges = new ArrayList<>();
        openSubscripts++;
        for (boolean more = !accept("*"); more; more = accept(",")) {
            Path first = sum();
            ranges.add(new Range(first, accept("to") ? sum() : first));
        }
        openSubscripts--;
        require(accept("]"));
        return new Elements(of, ranges);
    }
}
