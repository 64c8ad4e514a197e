package io.minitable.sql.parse;

import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement.Assignment;
import io.minitable.sql.syntax.Statement.Copy;
import io.minitable.sql.syntax.Statement.Delete;
import io.minitable.sql.syntax.Statement.Insert;
import io.minitable.sql.syntax.Statement.OnConflict;
import io.minitable.sql.syntax.Statement.Update;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses {@code INSERT}, {@code UPDATE}, {@code DELETE} and {@code COPY}, after their first word. */
final class WriteParser {
    private final Tokens tokens;
    private final QueryParser queries;

    WriteParser(Tokens tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    Insert insert() {
        tokens.expect("into");
        Name table = tokens.name();
        String alias = tokens.accept("as") ? tokens.identifier() : null;
        boolean queryFollows = tokens.at("(", "select") || tokens.at("(", "with") || tokens.at("(", "(");
        List<String> columns = queryFollows ? List.of() : tokens.optionalColumnList();
        Query source =
                tokens.accept("default", "values") ? Query.of(new Query.Values(List.of(List.of()))) : queries.query();
        return new Insert(
                table, alias, columns, source, tokens.accept("on", "conflict") ? onConflict() : null, returning());
    }

    private OnConflict onConflict() {
        List<String> columns = tokens.optionalColumnList();
        if (tokens.at("on", "constraint")) {
            throw Errors.unsupported("ON CONFLICT ON CONSTRAINT", "List the primary key's columns: ON CONFLICT (id).");
        }
        if (tokens.accept("do", "nothing")) {
            return new OnConflict(columns, List.of(), null);
        }
        tokens.expect("do", "update");
        if (columns.isEmpty()) {
            throw Errors.syntax("ON CONFLICT DO UPDATE requires the primary key's columns in parentheses");
        }
        return new OnConflict(columns, assignments(), queries.optionalClause("where"));
    }

    Update update() {
        tokens.accept("only");
        Name table = tokens.name();
        String alias = tokens.at("set") ? null : alias();
        List<Assignment> assignments = assignments();
        tokens.refuse("UPDATE with", "from");
        return new Update(table, alias, assignments, queries.optionalClause("where"), returning());
    }

    Delete delete() {
        tokens.expect("from");
        tokens.accept("only");
        Name table = tokens.name();
        String alias = alias();
        tokens.refuse("DELETE with", "using");
        return new Delete(table, alias, queries.optionalClause("where"), returning());
    }

    private @Nullable String alias() {
        return tokens.accept("as") || tokens.atIdentifier() ? tokens.identifier() : null;
    }

    private List<Query.Item> returning() {
        return tokens.accept("returning") ? queries.items() : List.of();
    }

    private List<Assignment> assignments() {
        tokens.expect("set");
        return tokens.list(this::assignment).stream().flatMap(List::stream).toList();
    }

    private List<Assignment> assignment() {
        List<String> columns = tokens.at("(") ? tokens.optionalColumnList() : List.of(tokens.identifier());
        if (tokens.at("[")) {
            throw Errors.unsupported(
                    "assigning to a part of a value",
                    "Assign all of it, as made by jsonb_set, array_replace or slices.");
        }
        tokens.expect("=");
        Expression value = queries.expressions().expression();
        if (columns.size() > 1
                && value instanceof Expression.Subquery subquery
                && subquery.kind() == Expression.SubqueryKind.SCALAR) {
            throw Errors.unsupported("assigning a subquery to several columns", "Write a subquery for each.");
        }
        List<Expression> values = value instanceof Expression.Row row ? row.fields() : List.of(value);
        if (values.size() != columns.size()) {
            throw Errors.syntax("number of columns does not match number of values");
        }
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new Assignment(columns.get(index), values.get(index)))
                .toList();
    }

    Copy copy() {
        Query query = tokens.at("(") ? tokens.parenthesized(queries::query) : null;
        Name table = query == null ? tokens.name() : null;
        List<String> columns = tokens.optionalColumnList();
        boolean fromClient = query == null && tokens.accept("from");
        if (!fromClient) {
            tokens.expect("to");
        }
        if (tokens.at(Kind.STRING) || tokens.at("program")) {
            throw Errors.unsupported(
                    "COPY with a file or program on the server", "Use STDIN or STDOUT, or psql's \\copy.");
        }
        tokens.expectAny("stdin", "stdout");
        tokens.accept("with");
        Map<String, List<String>> options = tokens.at("(") ? options() : bareCopyOptions();
        tokens.refuse("COPY with", "where");
        return new Copy(table, columns, query, fromClient, options);
    }

    /** The {@code (name value, …)} of {@code COPY} and {@code EXPLAIN}. */
    Map<String, List<String>> options() {
        Map<String, List<String>> options = new LinkedHashMap<>();
        for (var option : tokens.parenthesizedList(() -> Map.entry(tokens.label(), optionValue()))) {
            if (options.put(option.getKey(), option.getValue()) != null) {
                throw Errors.syntax("conflicting or redundant options");
            }
        }
        return options;
    }

    private List<String> optionValue() {
        if (tokens.atAny(",", ")")) {
            return List.of("true");
        }
        return tokens.at("(")
                ? tokens.optionalColumnList()
                : List.of(tokens.next().text());
    }

    private Map<String, List<String>> bareCopyOptions() {
        Map<String, List<String>> options = new LinkedHashMap<>();
        while (!tokens.atStatementEnd() && !tokens.at("where")) {
            String word = tokens.expectAny(
                    "binary", "csv", "header", "freeze", "force", "delimiter", "null", "quote", "escape", "encoding");
            switch (word) {
                case "binary", "csv" -> options.put("format", List.of(word));
                case "header", "freeze" -> options.put(word, List.of("true"));
                case "force" ->
                    options.put(
                            "force_" + (tokens.accept("not", "null") ? "not_null" : tokens.expectAny("quote", "null")),
                            tokens.accept("*") ? List.of("*") : tokens.list(tokens::identifier));
                default -> {
                    tokens.accept("as");
                    options.put(word, List.of(tokens.expect(Kind.STRING)));
                }
            }
        }
        return options;
    }
}
