package io.minitable.sql.parse;

import io.minitable.core.SqlState;
import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.syntax.Statement.Call;
import io.minitable.sql.syntax.Statement.CloseCursor;
import io.minitable.sql.syntax.Statement.Deallocate;
import io.minitable.sql.syntax.Statement.Discard;
import io.minitable.sql.syntax.Statement.Execute;
import io.minitable.sql.syntax.Statement.Explain;
import io.minitable.sql.syntax.Statement.Prepare;
import io.minitable.sql.syntax.Statement.ReleaseSavepoint;
import io.minitable.sql.syntax.Statement.Reset;
import io.minitable.sql.syntax.Statement.Savepoint;
import io.minitable.sql.syntax.Statement.Show;
import io.minitable.sql.syntax.Statement.Unlisten;
import io.minitable.sql.syntax.Statement.Upkeep;
import io.minitable.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The entry to the parser. Text that is not SQL fails with 42601, and SQL that Minitable lacks with 0A000. */
public final class Parser {
    public static final int MAX_TEXT_CHARACTERS = 16 << 20;

    private static final String[] UNSUPPORTED_COMMANDS = {
        "checkpoint",
        "cluster",
        "comment",
        "do",
        "import",
        "listen",
        "load",
        "lock",
        "merge",
        "notify",
        "reassign",
        "refresh",
        "reindex",
        "security"
    };

    private final Tokens tokens;
    private final QueryParser queries;
    private final WriteParser writes;
    private final DefinitionParser definitions;
    private final ControlParser controls;

    private Parser(String text, boolean isStored) {
        if (text.length() > MAX_TEXT_CHARACTERS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "statement is longer than " + MAX_TEXT_CHARACTERS + " characters",
                    "Load large amounts of data with COPY.");
        }
        tokens = new Tokens(text, isStored);
        queries = new QueryParser(tokens);
        writes = new WriteParser(tokens, queries);
        controls = new ControlParser(tokens, queries);
        definitions = new DefinitionParser(tokens, queries, controls);
    }

    /** The statements between the semicolons; none if the text is only spaces and comments. */
    public static List<Statement> parse(String text) {
        return whole(text, false, Parser::statements);
    }

    public static Query parseQuery(String text) {
        return fragment(text, true, parser -> parser.queries.query());
    }

    public static Expression parseExpression(String text) {
        return fragment(text, true, parser -> parser.queries.expressions().expression());
    }

    /** A possibly qualified and quoted name, as in {@code 'public."Docs"'::regclass}. */
    public static Name parseName(String text) {
        return fragment(text, false, parser -> parser.tokens.name(parser.tokens.dottedAfter(parser.tokens.label())));
    }

    /** Possibly quoted names with commas between them, as in {@code tenant, "Day"}. */
    public static List<String> parseColumnNames(String text) {
        return fragment(text, false, parser -> parser.tokens.list(parser.tokens::label));
    }

    public static TypeName parseType(String text) {
        return fragment(text, false, parser -> TypeParser.parse(parser.tokens));
    }

    /** The text, with the value of each of its quoted strings replaced. */
    public static String replaceStrings(String text, UnaryOperator<String> replacer) {
        return replace(
                text,
                (token, _) -> Optional.of(token)
                        .filter(_ -> token.kind() == Kind.STRING)
                        .map(_ -> replacer.apply(token.text()))
                        .filter(value -> !value.equals(token.text()))
                        .map(value -> "'" + value.replace("'", "''") + "'"));
    }

    /** The text, with SQL in place of some names. Those of functions stay. */
    public static String replaceNames(String text, Map<String, String> replacements) {
        return replace(
                text,
                (token, next) -> Optional.ofNullable(replacements.get(token.text()))
                        .filter(_ -> (token.kind() == Kind.WORD || token.kind() == Kind.QUOTED_NAME) && !next.is("(")));
    }

    /** The names that stand before a parenthesis, among which are those of all the functions that the text calls. */
    public static Set<String> calledNames(String text) {
        Set<String> names = new HashSet<>();
        var _ = replace(text, (token, next) -> {
            if ((token.kind() == Kind.WORD || token.kind() == Kind.QUOTED_NAME) && next.is("(")) {
                names.add(token.text());
            }
            return Optional.empty();
        });
        return names;
    }

    /** Makes plain literals of those such as {@code N'a '}. */
    public static String withoutNationalPrefixes(String text) {
        return replace(
                text,
                (token, _) -> Optional.of("").filter(_ -> token.is("bpchar") && token.end() - token.start() == 1));
    }

    /** The replacer is given each token and the one after it. */
    private static String replace(String text, BiFunction<Token, Token, Optional<String>> replacer) {
        var replaced = new StringBuilder();
        var lexer = new Lexer(text);
        int copied = 0;
        for (Token token = lexer.next(); token.kind() != Kind.END; ) {
            Token next = lexer.next();
            Optional<String> replacement = replacer.apply(token, next);
            if (replacement.isPresent()) {
                replaced.append(text, copied, token.start()).append(replacement.get());
                copied = token.end();
            }
            token = next;
        }
        return replaced.append(text, copied, text.length()).toString();
    }

    /** A position in this text would point at the wrong place in the client's statement. */
    private static <T> T fragment(String text, boolean isStored, Function<Parser, T> rule) {
        try {
            return whole(text, isStored, rule);
        } catch (SyntaxError error) {
            throw Errors.syntax(error.getMessage());
        }
    }

    private static <T> T whole(String text, boolean isStored, Function<Parser, T> rule) {
        Parser parser = new Parser(text, isStored);
        T result = rule.apply(parser);
        if (!parser.tokens.at(Kind.END)) {
            throw parser.tokens.unexpected();
        }
        return result;
    }

    private List<Statement> statements() {
        List<Statement> statements = new ArrayList<>();
        do {
            if (!tokens.atStatementEnd()) {
                statements.add(statement());
            }
        } while (tokens.accept(";"));
        return statements;
    }

    private Statement statement() {
        if (queries.atQuery() || tokens.at("(")) {
            return queries.query();
        }
        tokens.refuse("", UNSUPPORTED_COMMANDS);
        Token first = tokens.peek();
        return switch (tokens.expect(Kind.WORD)) {
            case "insert" -> writes.insert();
            case "update" -> writes.update();
            case "delete" -> writes.delete();
            case "copy" -> writes.copy();
            case "call" -> new Call(tokens.name(), arguments());
            case "explain" -> explain();
            case "create" -> definitions.create();
            case "drop" -> definitions.drop();
            case "alter" -> definitions.alter();
            case "truncate" -> definitions.truncate();
            case "grant", "revoke" -> definitions.grant(first.is("revoke"));
            default -> control(first);
        };
    }

    private Statement control(Token first) {
        return switch (first.text()) {
            case "set" -> controls.set();
            case "show" -> new Show(controls.settingName());
            case "reset" -> new Reset(controls.settingName());
            case "discard" ->
                new Discard(
                        tokens.accept("temporary") ? "temp" : tokens.expectAny("all", "plans", "sequences", "temp"));
            case "begin" -> controls.begin("BEGIN");
            case "start" -> controls.begin("START TRANSACTION");
            case "commit", "end" -> controls.end(true);
            case "rollback", "abort" -> controls.end(false);
            case "savepoint" -> new Savepoint(tokens.identifier());
            case "release" -> new ReleaseSavepoint(controls.savepoint());
            case "prepare" -> prepare();
            case "execute" -> new Execute(tokens.identifier(), tokens.at("(") ? arguments() : List.of());
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new Deallocate(controls.nameOrAll());
            }
            case "declare" -> controls.declare();
            case "fetch", "move" -> controls.fetch(first.is("move"));
            case "close" -> new CloseCursor(controls.nameOrAll());
            case "analyze", "analyse", "vacuum" -> upkeep(first.is("vacuum"));
            case "unlisten" -> {
                tokens.next();
                yield new Unlisten();
            }
            default -> throw tokens.unexpected(first);
        };
    }

    private Statement upkeep(boolean isVacuum) {
        if (tokens.at("(")) {
            var _ = writes.options();
        }
        while (tokens.atAny("full", "freeze", "verbose", "analyze", "analyse")) {
            tokens.next();
        }
        List<Upkeep.Target> tables = tokens.atStatementEnd()
                ? List.of()
                : tokens.list(() -> new Upkeep.Target(tokens.name(), tokens.optionalColumnList()));
        return new Upkeep(isVacuum, tables);
    }

    private List<Expression> arguments() {
        return tokens.parenthesized(new CallParser(tokens, queries.expressions())::arguments);
    }

    private Statement explain() {
        Map<String, List<String>> options = new LinkedHashMap<>();
        if (tokens.at("(") && !tokens.at("(", "select")) {
            options.putAll(writes.options());
        }
        while (tokens.atAny("analyze", "analyse", "verbose")) {
            options.put(tokens.next().is("verbose") ? "verbose" : "analyze", List.of("true"));
        }
        return new Explain(plannable(), options);
    }

    private Statement prepare() {
        String name = tokens.identifier();
        List<TypeName> types = tokens.at("(") ? tokens.parenthesizedList(() -> TypeParser.parse(tokens)) : List.of();
        tokens.expect("as");
        int start = tokens.position();
        Statement statement = plannable();
        return new Prepare(name, types, statement, tokens.position() - start);
    }

    private Statement plannable() {
        return tokens.atAny("insert", "update", "delete") ? statement() : queries.query();
    }
}
