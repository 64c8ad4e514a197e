package io.minitable.types.json;

import io.minitable.core.SqlState;
import io.minitable.core.json.Json;
import io.minitable.core.json.Json.Kind;
import io.minitable.core.json.JsonbWriter;
import io.minitable.types.value.SortKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What {@code jsonb} does beyond {@code json}: the operators on it. */
public final class Jsonb {

    private Jsonb() {}

    /** {@code ?}. A string counts as a key of the array that holds it, and of itself. */
    public static boolean has(Json value, String key) {
        return value.kind() == Kind.OBJECT
                ? value.member(key) != null
                : asElements(value).stream().anyMatch(element -> isString(element, key));
    }

    /** {@code @>}. Only at the top does an array contain a scalar that it holds. */
    public static boolean contains(Json whole, Json part) {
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
                            part.sortedMembers().entrySet().stream()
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
    public static String joined(Json left, Json right) {
        if (left.kind() == Kind.OBJECT && right.kind() == Kind.OBJECT) {
            Map<String, Json> members = left.sortedMembers();
            members.putAll(right.sortedMembers());
            return JsonbWriter.object(members);
        }
        List<Json> elements = Stream.of(left, right)
                .flatMap(side -> asElements(side).stream())
                .toList();
        return JsonbWriter.array(elements);
    }

    /** {@code -}, of keys or of the strings in an array. */
    public static String without(Json value, List<String> keys) {
        if (value.kind() == Kind.OBJECT) {
            Map<String, Json> members = value.sortedMembers();
            keys.forEach(members::remove);
            return JsonbWriter.object(members);
        }
        Set<String> unwanted = Set.copyOf(keys);
        List<Json> kept = value.elements().stream()
                .filter(element -> element.kind() != Kind.STRING || !unwanted.contains(element.string()))
                .toList();
        return JsonbWriter.array(kept);
    }

    /** {@code -}, of an index. */
    public static String withoutElement(Json array, int index) {
        List<Json> elements = new ArrayList<>(array.elements());
        if (index >= -elements.size() && index < elements.size()) {
            elements.remove(Math.floorMod(index, elements.size()));
        }
        return JsonbWriter.array(elements);
    }

    private static List<Json> asElements(Json value) {
        return value.kind() == Kind.ARRAY ? value.elements() : List.of(value);
    }

    private static boolean isString(Json value, String string) {
        return value.kind() == Kind.STRING && value.string().equals(string);
    }
}
