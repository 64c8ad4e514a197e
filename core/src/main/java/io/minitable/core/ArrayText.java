package io.minitable.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Arrays of one dimension as text, such as <code>{a,"b c",NULL}</code>. */
public final class ArrayText {
    private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)^$|^null$|[{},\"\\\\\\s]");

    private final String text;
    private int position;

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
        ArrayText reader = new ArrayText(Spaces.trim(text));
        return reader.<@Nullable Object>whole(() -> {
            String element = reader.element();
            return element == null ? null : parseElement.apply(element);
        });
    }

    /** Reads a list of lists, which may differ in length. A lone element is a list of one: <code>{1,{2,a}}</code> has two. */
    public static List<List<@Nullable String>> parseLists(String text) {
        ArrayText reader = new ArrayText(Spaces.trim(text));
        return reader.whole(() -> reader.peekPastSpace() == '{'
                ? reader.<@Nullable String>list(reader::element)
                : Collections.<@Nullable String>singletonList(reader.element()));
    }

    private <T extends @Nullable Object> List<T> whole(Supplier<T> element) {
        if (text.matches("(?s)\\[[-+:\\d]+\\].*=.*")) {
            throw explicitBounds();
        } else if (!text.startsWith("{")) {
            throw malformed();
        }
        List<T> elements = list(element);
        if (position < text.length()) {
            throw malformed();
        }
        return elements;
    }

    /** Reads from an opening brace to its closing one. */
    private <T extends @Nullable Object> List<T> list(Supplier<T> element) {
        take();
        List<T> elements = new ArrayList<>();
        char separator = peekPastSpace() == '}' ? take() : ',';
        while (separator == ',') {
            elements.add(element.get());
            peekPastSpace();
            separator = take();
        }
        if (separator != '}') {
            throw malformed();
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
            keptLength = Spaces.is(next) ? keptLength : out.length();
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
        while (Spaces.is(next)) {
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
