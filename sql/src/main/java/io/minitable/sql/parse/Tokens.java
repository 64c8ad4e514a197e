package io.minitable.sql.parse;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Nesting;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;

/** The tokens that are still to be parsed. Parsers look a few ahead, and never go back. */
final class Tokens {
    private static final int MAX_QUOTED_CHARACTERS = 60;

    private final String text;
    private final Lexer lexer;
    private final boolean isStored;
    private final List<Token> ahead = new ArrayList<>();
    private final Nesting nesting = new Nesting();
    private final List<Integer> parameters = new ArrayList<>();
    private int takenUntil;

    Tokens(String text, boolean isStored) {
        this.isStored = isStored;
        this.text = text;
        this.lexer = new Lexer(text);
    }

    Token peek() {
        return peek(0);
    }

    Token peek(int distance) {
        while (ahead.size() <= distance) {
            ahead.add(lexer.next());
        }
        return ahead.get(distance);
    }

    Token next() {
        if (at(Kind.END)) {
            throw unexpected();
        }
        if (at(Kind.PARAMETER)) {
            parameters.add(Integer.parseInt(peek().text()));
        }
        takenUntil = peek().end();
        return ahead.removeFirst();
    }

    /** The numbers of those that have been taken, in order. */
    List<Integer> parameters() {
        return parameters;
    }

    boolean at(Kind kind) {
        return peek().kind() == kind;
    }

    /** Whether these come next, in this order. */
    boolean at(String... sequence) {
        for (int index = 0; index < sequence.length; index++) {
            if (!peek(index).is(sequence[index])) {
                return false;
            }
        }
        return true;
    }

    boolean atAny(String... choices) {
        for (String choice : choices) {
            if (peek().is(choice)) {
                return true;
            }
        }
        return false;
    }

    boolean atStatementEnd() {
        return at(Kind.END) || at(";");
    }

    boolean accept(String... sequence) {
        boolean found = at(sequence);
        if (found) {
            takenUntil = peek(sequence.length - 1).end();
            ahead.subList(0, sequence.length).clear();
        }
        return found;
    }

    boolean acceptAny(String... choices) {
        return atAny(choices) && accept(peek().text());
    }

    /** Takes the keywords that spell one of the constants, which have underscores for spaces. */
    <E extends Enum<E>> Optional<E> acceptKeywords(Class<E> choices) {
        for (E choice : choices.getEnumConstants()) {
            if (accept(choice.name().toLowerCase(Locale.ROOT).split("_", -1))) {
                return Optional.of(choice);
            }
        }
        return Optional.empty();
    }

    void expect(String... sequence) {
        for (String expected : sequence) {
            if (!accept(expected)) {
                throw unexpected();
            }
        }
    }

    String expect(Kind kind) {
        if (!at(kind)) {
            throw unexpected();
        }
        return next().text();
    }

    String expectAny(String... choices) {
        if (!atAny(choices)) {
            throw unexpected();
        }
        return next().text();
    }

    /** Refuses valid syntax that starts with one of these keywords. */
    void refuse(String context, String... keywords) {
        if (atAny(keywords)) {
            throw Errors.unsupported((context + " " + peek().text().toUpperCase(Locale.ROOT)).strip());
        }
    }

    boolean atIdentifier() {
        return at(Kind.QUOTED_NAME) || (at(Kind.WORD) && !Keywords.isReserved(peek().text()));
    }

    String identifier() {
        if (!atIdentifier()) {
            throw unexpected();
        }
        return next().text();
    }

    /** A name in a place where reserved words are allowed too. */
    String label() {
        return expect(at(Kind.WORD) ? Kind.WORD : Kind.QUOTED_NAME);
    }

    List<String> dottedAfter(String first) {
        List<String> parts = new ArrayList<>(List.of(first));
        while (at(".") && !peek(1).is("*")) {
            expect(".");
            parts.add(label());
        }
        return parts;
    }

    Name name() {
        return name(dottedAfter(identifier()));
    }

    /** A cluster has one database, whose name may carry a rate. Stored text was checked when it was written. */
    Name name(List<String> parts) {
        if (parts.size() > 3) {
            throw Errors.syntax("improper qualified name (too many dotted names)");
        } else if (parts.size() == 3 && !isStored && !parts.getFirst().matches("minitable(@.+)?")) {
            throw Errors.unsupported("a name in another database, \"" + String.join(".", parts) + "\",");
        }
        return new Name(parts.size() == 1 ? null : parts.get(parts.size() - 2), parts.getLast());
    }

    /** Takes what stands before a column's name or a star. */
    void checkQualifier(List<String> parts) {
        String schema = parts.isEmpty() || isStored ? null : name(parts).schema();
        if (schema != null && !schema.matches("public|minitable|information_schema|pg_.*")) {
            throw SqlState.UNDEFINED_TABLE.error(
                    "missing FROM-clause entry for table \"" + String.join(".", parts) + "\"");
        }
    }

    long integer() {
        boolean negative = accept("-");
        if (!at(Kind.NUMBER) || !peek().text().matches("[0-9]{1,18}")) {
            throw unexpected();
        }
        return Long.parseLong(next().text()) * (negative ? -1 : 1);
    }

    <T> List<T> list(Supplier<T> item) {
        List<T> items = new ArrayList<>();
        do {
            items.add(item.get());
        } while (accept(","));
        return items;
    }

    <T> T parenthesized(Supplier<T> content) {
        expect("(");
        T value = nested(content);
        expect(")");
        return value;
    }

    <T> List<T> parenthesizedList(Supplier<T> item) {
        return parenthesized(() -> list(item));
    }

    List<String> optionalColumnList() {
        return at("(") ? parenthesizedList(this::identifier) : List.of();
    }

    /** How many characters have been parsed. */
    int position() {
        return takenUntil;
    }

    /** The text that a rule takes, as it was written. */
    String textOf(Supplier<?> rule) {
        int start = peek().start();
        var _ = rule.get();
        return text.substring(start, takenUntil);
    }

    <T> T nested(Supplier<T> step) {
        return nesting.enter(step);
    }

    MinitableException unexpected() {
        return unexpected(peek());
    }

    MinitableException unexpected(Token token) {
        String written = text.substring(token.start(), Math.min(token.end(), token.start() + MAX_QUOTED_CHARACTERS));
        return new SyntaxError(
                token.kind() == Kind.END
                        ? "syntax error at end of input"
                        : "syntax error at or near \"" + written + "\"",
                text,
                token.start());
    }
}
