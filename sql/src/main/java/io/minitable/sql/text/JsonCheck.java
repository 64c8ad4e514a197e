package io.minitable.sql.text;

import io.minitable.sql.function.JavaBody.Declined;
import java.util.HexFormat;

/**
 * Declines a text unless it is plainly valid JSON. It also declines what is valid but near a limit of the full parser, and a key
 * with an escape, so that keys can be compared by their bytes. One thread uses it.
 */
final class JsonCheck {
    private static final int MAX_DEPTH = 50;
    private static final int MAX_DIGITS = 100;
    private static final int MAX_KEY_BYTES = 10_000;

    private byte[] json = {};
    private int at;
    private int end;

    /** Sets the value without the spaces around it. */
    boolean check(Term text, Applied out) {
        json = text.bytes;
        at = text.start;
        end = text.end;
        skipSpaces();
        int start = at;
        value(0);
        out.set(json, start, at);
        skipSpaces();
        Declined.unless(at == end);
        return true;
    }

    private int peek() {
        return at < end ? json[at] & 0xFF : 0;
    }

    private boolean takes(int expected) {
        boolean isNext = peek() == expected;
        at += isNext ? 1 : 0;
        return isNext;
    }

    private void skipSpaces() {
        for (int next = peek(); next == ' ' || next == '\n' || next == '\t' || next == '\r'; next = peek()) {
            at++;
        }
    }

    private void value(int depth) {
        switch (peek()) {
            case '{' -> container('}', depth);
            case '[' -> container(']', depth);
            case '"' -> string(true);
            case 't' -> word("true");
            case 'f' -> word("false");
            case 'n' -> word("null");
            default -> number();
        }
    }

    private void container(char closer, int depth) {
        Declined.unless(depth < MAX_DEPTH);
        at++;
        skipSpaces();
        if (takes(closer)) {
            return;
        }
        do {
            skipSpaces();
            if (closer == '}') {
                int key = at;
                string(false);
                skipSpaces();
                Declined.unless(at - key <= MAX_KEY_BYTES && takes(':'));
                skipSpaces();
            }
            value(depth + 1);
            skipSpaces();
        } while (takes(','));
        Declined.unless(takes(closer));
    }

    private void string(boolean mayEscape) {
        Declined.unless(takes('"'));
        for (int next = nextSpecial(); next != '"'; next = nextSpecial()) {
            Declined.unless(next >= ' ');
            at++;
            if (next == '\\') {
                Declined.unless(mayEscape);
                escape();
            }
        }
        at++;
    }

    /** Skips whole words up to a quote, a backslash or a control character, and returns the next byte. */
    private int nextSpecial() {
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            long word = Utf8Bytes.wordAt(json, at);
            long found = JsonBytes.specialsOf(word) | Utf8Bytes.zerosOf(word & ~(0x1F * Utf8Bytes.ONES));
            if (found != 0) {
                at += Long.numberOfTrailingZeros(found) >>> 3;
                break;
            }
        }
        return peek();
    }

    private void escape() {
        boolean isCode = takes('u');
        for (int left = isCode ? 4 : 1; left > 0; left--) {
            Declined.unless(isCode ? HexFormat.isHexDigit(peek()) : "\"\\/bfnrt".indexOf(peek()) >= 0);
            at++;
        }
    }

    private void word(String word) {
        for (int i = 0; i < word.length(); i++) {
            Declined.unless(takes(word.charAt(i)));
        }
    }

    private void number() {
        takes('-');
        if (!takes('0')) {
            digits();
        }
        if (takes('.')) {
            digits();
        }
        if (takes('e') || takes('E')) {
            var _ = takes('-') || takes('+');
            digits();
        }
    }

    private void digits() {
        int first = at;
        while (peek() >= '0' && peek() <= '9') {
            at++;
        }
        Declined.unless(at > first && at - first <= MAX_DIGITS);
    }
}
