package io.minitable.core;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Arrays of one dimension as text, such as <code>{a,"b c",NULL}</code>. */
public final class ArrayText {
    private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)^$|^null$|[{},\"\\\\\\s]");

    private final String text;
    private int position = 1;

    private ArrayText(String text) {
        this.text = text;
    }

    public static String format(List<?> elements, Function<Object, String> formatElement) {
        StringJoiner out = new StringJoiner(",", "{", "}");
        for (Object element : elements) {
            out.add(element == null ? "NULL" : quote(formatElement.apply(element)));
        }
        return out.toString();
    }

    private static String quote(String element) {
        return NEEDS_QUOTES.matcher(element).find()
                ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
                : element;
    }

    public static List<@Nullable Object> parse(String text, Function<String, Object> parseElement) {
        ArrayText reader = new ArrayText(text.trim());
        if (reader.text.matches("(?s)\\[[-+:\\d]+\\].*=.*")) {
            throw explicitBounds();
        } else if (!reader.text.startsWith("{")) {
            throw reader.malformed();
        }
        List<@Nullable Object> elements = new ArrayList<>();
        char separator = reader.peekPastSpace() == '}' ? reader.take() : ',';
        while (separator == ',') {
            String element = reader.element();
            elements.add(element == null ? null : parseElement.apply(element));
            reader.peekPastSpace();
            separator = reader.take();
        }
        if (separator != '}' || reader.position < reader.text.length()) {
            throw reader.malformed();
        }
        return elements;
    }

    private @Nullable String element() {
        char first = peekPastSpace();
        if (first == '{') {
            throw manyDimensions();
        }
        return first == '"' ? quoted() : bare();
    }

    private String quoted() {
        StringBuilder out = new StringBuilder();
        take();
        for (char next = take(); next != '"'; next = take()) {
            out.append(next == '\\' ? take() : next);
        }
        return out.toString();
    }

    private @Nullable String bare() {
        StringBuilder out = new StringBuilder();
        int keptLength = 0;
        boolean escaped = false;
        for (char next = take(); next != ',' && next != '}'; next = take()) {
            if (next == '"' || next == '{') {
                throw malformed();
            }
            escaped |= next == '\\';
            out.append(next == '\\' ? take() : next);
            keptLength = next > ' ' ? out.length() : keptLength;
        }
        position--;
        if (keptLength == 0) {
            throw malformed();
        }
        String element = out.substring(0, keptLength);
        return !escaped && element.equalsIgnoreCase("null") ? null : element;
    }

    private char peekPastSpace() {
        char next = take();
        while (next <= ' ') {
            next = take();
        }
        position--;
        return next;
    }

    private char take() {
        if (position >= text.length()) {
            throw malformed();
        }
        return text.charAt(position++);
    }

    public static MinitableException manyDimensions() {
        return SqlState.FEATURE_NOT_SUPPORTED.error("arrays of several dimensions are not supported");
    }

    public static MinitableException explicitBounds() {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "arrays with explicit bounds are not supported", "Every array starts at 1.");
    }

    private MinitableException malformed() {
        return SqlState.INVALID_TEXT_REPRESENTATION.error("malformed array literal: " + MinitableException.quote(text));
    }
}
