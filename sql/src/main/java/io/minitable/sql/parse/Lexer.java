package io.minitable.sql.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.types.value.Names;
import io.minitable.types.value.Utf8;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts text into PostgreSQL's tokens, with {@code standard_conforming_strings} on. */
final class Lexer {
    private static final Pattern NUMBER =
            Pattern.compile("0[xX][0-9a-fA-F_]{1,64}+|0[oO][0-7_]{1,64}+|0[bB][01_]{1,128}+"
                    + "|(?:[0-9][0-9_]*+(?:\\.(?!\\.)[0-9_]*+)?|\\.[0-9][0-9_]*+)(?:[eE][-+]?[0-9]++)?");
    private static final Pattern PARAMETER = Pattern.compile("\\$([0-9]{1,9})");
    private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$[\\w\\P{ASCII}]*+\\$");
    private static final Pattern STRING_CONTINUATION = Pattern.compile("[ \\t\\f]*+[\\n\\r]\\s*+'");
    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|([^uU]))");

    private final String text;
    private final Matcher matcher;
    private int position;

    /** Where the token or comment that is being read starts. */
    private int readingFrom;

    Lexer(String text) {
        this.text = text;
        this.matcher = NUMBER.matcher(text);
    }

    Token next() {
        skipSpaceAndComments();
        int start = position;
        char first = at(start);
        if (start >= text.length()) {
            return token(Kind.END, "", start);
        } else if (first == '\'') {
            return token(Kind.STRING, quoted('\''), start);
        } else if (first == '"') {
            return quotedName(start);
        } else if (isNameStart(first)) {
            return word(start);
        } else if (first == '$') {
            return dollar(start);
        } else if ((isDigit(first) || first == '.') && take(NUMBER)) {
            return number(start);
        } else if (Operator.CHARACTERS.indexOf(first) >= 0) {
            return operator(start);
        }
        position += text.startsWith("::", start) || text.startsWith(":=", start) ? 2 : 1;
        return token(Kind.PUNCTUATION, text.substring(start, position), start);
    }

    private SyntaxError error(String message) {
        return new SyntaxError(message, text, readingFrom);
    }

    private Token token(Kind kind, String value, int start) {
        return new Token(kind, value, start, position);
    }

    private char at(int index) {
        return index < text.length() ? text.charAt(index) : '\0';
    }

    private boolean take(Pattern pattern) {
        boolean found =
                matcher.usePattern(pattern).region(position, text.length()).lookingAt();
        position = found ? matcher.end() : position;
        return found;
    }

    private void skipSpaceAndComments() {
        while (true) {
            readingFrom = position;
            if (" \t\n\r\f\013".indexOf(at(position)) >= 0) {
                position++;
            } else if (text.startsWith("--", position)) {
                while (position < text.length() && at(position) != '\n' && at(position) != '\r') {
                    position++;
                }
            } else if (text.startsWith("/*", position)) {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipBlockComment() {
        int depth = 0;
        do {
            if (position >= text.length()) {
                throw error("unterminated /* comment");
            }
            int change = text.startsWith("/*", position) ? 1 : text.startsWith("*/", position) ? -1 : 0;
            depth += change;
            position += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isNameStart(char character) {
        return character >= 0x80 || character == '_' || Character.isLetter(character);
    }

    private Token word(int start) {
        StringBuilder folded = new StringBuilder();
        for (char next = at(position); isNameStart(next) || isDigit(next) || next == '$'; next = at(++position)) {
            folded.append(next < 0x80 ? Character.toLowerCase(next) : next);
        }
        String word = folded.toString();
        if (word.equals("u") && (text.startsWith("&'", position) || text.startsWith("&\"", position))) {
            throw Errors.unsupported("U& quoting", "Write the characters themselves, or use E'\\uXXXX'.");
        }
        if (at(position) != '\'') {
            return token(Kind.WORD, Names.cut(word), start);
        }
        return switch (word) {
            case "e" -> token(Kind.STRING, escapedString(), start);
            case "n" -> token(Kind.WORD, "bpchar", start);
            case "b", "x" -> throw Errors.unsupported("a bit string");
            default -> token(Kind.WORD, Names.cut(word), start);
        };
    }

    private Token quotedName(int start) {
        String name = quoted('"');
        if (name.isEmpty()) {
            throw error("zero-length delimited identifier");
        }
        return token(Kind.QUOTED_NAME, Names.cut(name), start);
    }

    private String quoted(char quote) {
        StringBuilder value = new StringBuilder();
        position++;
        while (true) {
            int close = text.indexOf(quote, position);
            if (close < 0) {
                throw error("unterminated quoted " + (quote == '"' ? "identifier" : "string"));
            }
            value.append(text, position, close);
            position = close + 1;
            if (at(position) == quote) {
                value.append(quote);
                position++;
            } else if (quote == '"' || !continuesOnNextLine()) {
                return value.toString();
            }
        }
    }

    private boolean continuesOnNextLine() {
        return Character.isWhitespace(at(position)) && take(STRING_CONTINUATION);
    }

    /** Octal and hexadecimal escapes are bytes, so the string is gathered as bytes and then checked. */
    private String escapedString() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        StringBuilder pending = new StringBuilder();
        position++;
        while (position < text.length()) {
            if (at(position) == '\\') {
                appendEscape(bytes, pending);
            } else if (at(position++) != '\'') {
                pending.append(at(position - 1));
            } else if (at(position) == '\'') {
                pending.append(at(position++));
            } else if (!continuesOnNextLine()) {
                flush(bytes, pending);
                return Utf8.decode(bytes.toByteArray());
            }
        }
        throw error("unterminated quoted string");
    }

    private void appendEscape(ByteArrayOutputStream bytes, StringBuilder pending) {
        if (!take(ESCAPE)) {
            throw error("invalid escape in string");
        }
        String escape = matcher.group().substring(1);
        if (matcher.start(1) >= 0 || matcher.start(2) >= 0) {
            flush(bytes, pending);
            bytes.write(
                    matcher.start(1) >= 0 ? Integer.parseInt(escape, 8) : Integer.parseInt(escape.substring(1), 16));
        } else if (matcher.start(5) >= 0) {
            int control = "bfnrtv".indexOf(escape);
            pending.append(control < 0 ? escape : "\b\f\n\r\t\013".substring(control, control + 1));
        } else {
            int codePoint = Integer.parseUnsignedInt(escape.substring(1), 16);
            if (!Character.isValidCodePoint(codePoint)) {
                throw error("invalid Unicode escape value");
            }
            pending.appendCodePoint(codePoint);
        }
    }

    private void flush(ByteArrayOutputStream bytes, StringBuilder pending) {
        if (!UTF_8.newEncoder().canEncode(pending)) {
            throw error("invalid Unicode surrogate pair");
        }
        bytes.writeBytes(pending.toString().getBytes(UTF_8));
        pending.setLength(0);
    }

    private Token dollar(int start) {
        if (take(PARAMETER)) {
            return token(Kind.PARAMETER, text.substring(start + 1, position), start);
        }
        int close = take(DOLLAR_QUOTE) ? text.indexOf(matcher.group(), position) : -1;
        if (close < 0) {
            throw error("unterminated dollar-quoted string");
        }
        String value = text.substring(position, close);
        position = close + matcher.group().length();
        return token(Kind.STRING, value, start);
    }

    private Token number(int start) {
        String written = text.substring(start, position);
        String digits = written.replace("_", "");
        int radix = switch (Character.toLowerCase(at(start + 1))) {
            case 'x' -> 16;
            case 'o' -> 8;
            case 'b' -> 2;
            default -> 10;
        };
        if (isNameStart(at(position)) || written.endsWith("_") || written.contains("__")) {
            throw error("trailing junk after numeric literal");
        }
        return token(Kind.NUMBER, radix == 10 ? digits : new BigInteger(digits.substring(2), radix).toString(), start);
    }

    /** An operator ends before a comment, and sheds trailing signs unless it has a character that the standard lacks. */
    private Token operator(int start) {
        boolean standard = true;
        do {
            standard &= "+-*/<>=".indexOf(at(position++)) >= 0;
        } while (position - start < Names.MAX_BYTES
                && Operator.CHARACTERS.indexOf(at(position)) >= 0
                && !text.startsWith("--", position)
                && !text.startsWith("/*", position));
        while (standard && position - start > 1 && (at(position - 1) == '+' || at(position - 1) == '-')) {
            position--;
        }
        String symbol = text.substring(start, position);
        return token(
                symbol.equals("=>") ? Kind.PUNCTUATION : Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol, start);
    }
}
