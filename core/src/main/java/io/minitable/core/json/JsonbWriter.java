package io.minitable.core.json;

import io.minitable.core.SqlState;
import io.minitable.core.json.Json.Kind;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Writes a {@code jsonb} in its normal form, or in a variant of that. */
public final class JsonbWriter {
    /** An exponent makes a short text long. */
    public static final int MAX_CHARACTERS = 2 << 20;

    private static final String INDENT = "    ";

    private enum Style {
        NORMAL,
        WITHOUT_NULLS,
        PRETTY
    }

    private final Style style;
    private final StringBuilder text = new StringBuilder();
    private int depth;

    private JsonbWriter(Style style) {
        this.style = style;
    }

    /** Checks the text, too. */
    public static String normalize(String text) {
        return normalized(Json.checked(text));
    }

    public static String normalized(Json value) {
        return new JsonbWriter(Style.NORMAL).write(value).toString();
    }

    /** Leaves out the members of objects that are null, at any depth. */
    public static String withoutNulls(Json value) {
        return new JsonbWriter(Style.WITHOUT_NULLS).write(value).toString();
    }

    public static String pretty(Json value) {
        return new JsonbWriter(Style.PRETTY).write(value).toString();
    }

    public static String array(List<Json> elements) {
        return new JsonbWriter(Style.NORMAL).writeArray(elements).toString();
    }

    public static String object(Map<String, Json> members) {
        return new JsonbWriter(Style.NORMAL).writeObject(members).toString();
    }

    private StringBuilder write(Json value) {
        if (text.length() > MAX_CHARACTERS) {
            throw SqlState.LIMIT_EXCEEDED.error("a jsonb value is longer than " + MAX_CHARACTERS + " characters");
        }
        return switch (value.kind()) {
            case NULL, BOOLEAN -> text.append(value.text());
            case STRING -> text.append(Json.quoted(value.string()));
            case NUMBER -> text.append(value.number().toPlainString());
            case ARRAY -> writeArray(value.elements());
            case OBJECT -> writeObject(value.sortedMembers());
        };
    }

    private StringBuilder writeArray(List<Json> elements) {
        return enclose('[', elements, this::write, ']');
    }

    private StringBuilder writeObject(Map<String, Json> members) {
        List<Map.Entry<String, Json>> kept = members.entrySet().stream()
                .filter(member ->
                        style != Style.WITHOUT_NULLS || member.getValue().kind() != Kind.NULL)
                .toList();
        return enclose('{', kept, this::writeMember, '}');
    }

    private void writeMember(Map.Entry<String, Json> member) {
        text.append(Json.quoted(member.getKey())).append(": ");
        write(member.getValue());
    }

    private <T> StringBuilder enclose(char open, Collection<T> parts, Consumer<T> writePart, char close) {
        int start = text.append(open).length();
        depth++;
        for (T part : parts) {
            if (text.length() > start) {
                text.append(style == Style.PRETTY ? "," : ", ");
            }
            breakLine();
            writePart.accept(part);
        }
        depth--;
        breakLine();
        return text.append(close);
    }

    private void breakLine() {
        if (style == Style.PRETTY) {
            text.append('\n').repeat(INDENT, depth);
        }
    }
}
