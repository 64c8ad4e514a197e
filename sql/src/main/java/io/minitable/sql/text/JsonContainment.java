package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.minitable.core.json.Json;
import io.minitable.sql.function.JavaBody.Declined;
import java.util.Arrays;
import java.util.stream.Stream;

/** The test {@code document @> constant}, as a tree with the shape of the constant. */
@FunctionalInterface
interface JsonContainment {
    /** Each part of the constant may take a pass over the document. */
    int MAX_PARTS = 64;

    /** Whether the value at a place in a document contains the constant. */
    boolean isIn(byte[] json, int value, int documentEnd);

    /** Only at the top does an array contain a scalar that it holds. */
    static JsonContainment atTop(Json part, boolean isNormal) {
        Declined.unless(CharMatcher.anyOf(",[{").countIn(part.text()) <= MAX_PARTS);
        JsonContainment itself = of(part, isNormal);
        return part.isScalar()
                ? (json, value, end) ->
                        json[value] == '[' ? itself.isInAnElement(json, value, end) : itself.isIn(json, value, end)
                : itself;
    }

    private static JsonContainment of(Json part, boolean isNormal) {
        return switch (part.kind()) {
            case OBJECT ->
                all('{', part.members().stream().map(member -> {
                    byte[] key = JsonTerms.quoted(member.key());
                    JsonContainment inner = of(member.value(), isNormal);
                    return (json, object, end) -> {
                        int found = JsonBytes.member(json, object, key, !isNormal);
                        return found != JsonBytes.NONE && inner.isIn(json, found, end);
                    };
                }));
            case ARRAY -> all('[', part.elements().stream().map(element -> of(element, isNormal)::isInAnElement));
            default -> scalar(part, isNormal);
        };
    }

    private static JsonContainment all(char opener, Stream<JsonContainment> parts) {
        JsonContainment[] tests = parts.toArray(JsonContainment[]::new);
        return (json, value, end) -> {
            boolean holds = json[value] == opener;
            for (int i = 0; holds && i < tests.length; i++) {
                holds = tests[i].isIn(json, value, end);
            }
            return holds;
        };
    }

    private boolean isInAnElement(byte[] json, int array, int end) {
        int at = JsonBytes.first(json, array);
        while (at != JsonBytes.NONE && !isIn(json, at, end)) {
            at = JsonBytes.next(json, at);
        }
        return at != JsonBytes.NONE;
    }

    /** Normal scalars are equal if their bytes are, but for zeros at the end of a fraction. */
    private static JsonContainment scalar(Json part, boolean isNormal) {
        Json.Kind kind = part.kind();
        boolean isNumber = kind == Json.Kind.NUMBER;
        byte[] wanted = part.text().getBytes(UTF_8);
        int wantedEnd = isNumber ? withoutZeros(wanted, 0, wanted.length) : wanted.length;
        return (json, value, documentEnd) -> {
            if (Json.Kind.startingWith(json[value]) != kind) {
                return false;
            }
            int end = JsonBytes.endOf(json, value, documentEnd);
            for (int at = value; !isNormal && at < end; at++) {
                Declined.unless(isNumber ? json[at] >= '.' && json[at] <= '9' : json[at] != '\\');
            }
            return Arrays.equals(json, value, isNumber ? withoutZeros(json, value, end) : end, wanted, 0, wantedEnd);
        };
    }

    /** The end of 1.5 in 1.50, and of 10 in 10.0. */
    private static int withoutZeros(byte[] json, int number, int end) {
        int point = number;
        while (point < end && json[point] != '.') {
            point++;
        }
        int kept = end;
        while (kept > point && (json[kept - 1] == '0' || json[kept - 1] == '.')) {
            kept--;
        }
        return kept;
    }
}
