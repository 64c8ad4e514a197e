package io.minitable.engine.function;

import io.minitable.core.SqlState;
import io.minitable.engine.function.Json.Kind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What {@code jsonb} does beyond {@code json}: the order of its keys, and the operators on it. */
final class Jsonb {
    /** Shorter keys first, in UTF-8. */
    private static final Comparator<String> KEY_ORDER = Comparator.comparing(
            key -> key.getBytes(StandardCharsets.UTF_8),
            Comparator.<byte[]>comparingInt(bytes -> bytes.length).thenComparing(Arrays::compareUnsigned));

    private Jsonb() {}

    /** In their order, with the last of equal keys. */
    static Map<String, Json> members(Json object) {
        Map<String, Json> members = new TreeMap<>(KEY_ORDER);
        object.members().forEach(member -> members.put(member.key(), member.value()));
        return members;
    }

    /** {@code ?}. A string counts as a key of the array that holds it, and of itself. */
    static boolean has(Json value, String key) {
        return value.kind() == Kind.OBJECT
                ? value.member(key) != null
                : asElements(value).stream().anyMatch(element -> isString(element, key));
    }

    /** {@code @>}. Only at the top does an array contain a scalar that it holds. */
    static boolean contains(Json whole, Json part) {
        boolean asArray = whole.kind() == Kind.ARRAY && part.isScalar();
        return new Containment().holds(whole, asArray ? new Json("[" + part.text() + "]") : part);
    }

    /** Each part of the one value may be tried against each of the other, so the work is counted. */
    private static final class Containment {
        private long charactersLeft = 10L * JsonbWriter.MAX_CHARACTERS;

        boolean holds(Json whole, Json part) {
            spend(whole);
            spend(part);
            return whole.kind() == part.kind()
                    && switch (whole.kind()) {
                        case OBJECT ->
                            members(part).entrySet().stream()
                                    .allMatch(wanted -> holdsMember(whole, wanted.getKey(), wanted.getValue()));
                        case ARRAY -> holdsElements(whole.elements(), part.elements());
                        default -> SortKeys.of(whole).equals(SortKeys.of(part));
                    };
        }

        private boolean holdsMember(Json object, String key, Json wanted) {
            spend(object);
            Json found = object.member(key);
            return found != null && holds(found, wanted);
        }

        private void spend(Json read) {
            charactersLeft -= read.text().length();
            if (charactersLeft < 0) {
                throw SqlState.LIMIT_EXCEEDED.error("@> is given two values that are too large to compare");
            }
        }

        private boolean holdsElements(List<Json> present, List<Json> wanted) {
            return wanted.stream().allMatch(element -> present.stream().anyMatch(found -> holds(found, element)));
        }
    }

    /** {@code ||}. */
    static String joined(Json left, Json right) {
        if (left.kind() == Kind.OBJECT && right.kind() == Kind.OBJECT) {
            Map<String, Json> members = members(left);
            members.putAll(members(right));
            return JsonbWriter.object(members);
        }
        List<Json> elements = Stream.of(left, right)
                .flatMap(side -> asElements(side).stream())
                .toList();
        return JsonbWriter.array(elements);
    }

    /** {@code -}. */
    static String without(Json value, String key) {
        if (value.kind() == Kind.OBJECT) {
            Map<String, Json> members = members(value);
            members.remove(key);
            return JsonbWriter.object(members);
        }
        List<Json> kept = value.elements().stream()
                .filter(element -> !isString(element, key))
                .toList();
        return JsonbWriter.array(kept);
    }

    private static List<Json> asElements(Json value) {
        return value.kind() == Kind.ARRAY ? value.elements() : List.of(value);
    }

    private static boolean isString(Json value, String string) {
        return value.kind() == Kind.STRING && value.string().equals(string);
    }
}
