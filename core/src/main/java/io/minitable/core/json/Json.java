package io.minitable.core.json;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.minitable.core.MinitableException;
import io.minitable.core.Numerics;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One valid JSON value as it was written, without the spaces around it. It is parsed only one level at a time. */
public record Json(String text) {

    public enum Kind {
        NULL,
        STRING,
        NUMBER,
        BOOLEAN,
        ARRAY,
        OBJECT;

        /** That of a valid value, by its first character. */
        public static Kind startingWith(int first) {
            return switch (first) {
                case '{' -> OBJECT;
                case '[' -> ARRAY;
                case '"' -> STRING;
                case 'n' -> NULL;
                case 't', 'f' -> BOOLEAN;
                default -> NUMBER;
            };
        }

        public String sqlName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public enum Flavor {
        JSON,
        JSONB
    }

    /** An element of an array has the empty key. */
    public record Member(String key, Json value) {}

    /** Shorter keys first, in UTF-8. */
    private static final Comparator<String> KEY_ORDER = Comparator.comparing(
            key -> key.getBytes(StandardCharsets.UTF_8),
            Comparator.<byte[]>comparingInt(bytes -> bytes.length).thenComparing(Arrays::compareUnsigned));

    private static final Pattern INTEGER = Pattern.compile("\\s*[-+]?\\d{1,20}");
    private static final int MAX_DEPTH = 100;
    private static final int MAX_MEMBERS = 100_000;
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
            .build();

    private interface Reading<T> {
        T from(JsonParser parser) throws IOException;
    }

    /** It does not check the text. */
    public static Json of(String text) {
        return new Json(text.trim());
    }

    public static Json checked(String text) {
        parts(text, _ -> false);
        return of(text);
    }

    public static boolean isValid(String text) {
        try {
            checked(text);
            return true;
        } catch (MinitableException failure) {
            if (failure.is(SqlState.LIMIT_EXCEEDED)) {
                throw failure;
            }
            return false;
        }
    }

    /**
     * Checks a document, and follows a path into it. A step is {@code k} and a key, {@code i} and an index, which counts
     * from the end if it is negative, or {@code e} and a text that may be either.
     */
    public static @Nullable Json follow(Flavor flavor, String document, List<String> steps) {
        // The first step checks the document as it reads it.
        Json found = steps.isEmpty() ? checked(document) : of(document);
        for (int step = 0; step < steps.size() && found != null; step++) {
            found = found.child(
                    flavor, steps.get(step).charAt(0), steps.get(step).substring(1));
        }
        return found;
    }

    /** A {@code jsonb} scalar is its own only element. */
    private @Nullable Json child(Flavor flavor, char sort, String name) {
        if (kind() == Kind.OBJECT) {
            Json named = member(name);
            return sort == 'i' ? null : named;
        }
        List<Member> parts = parts(text, _ -> true);
        List<Member> elements =
                kind() != Kind.ARRAY && flavor == Flavor.JSONB && sort == 'i' ? List.of(new Member("", this)) : parts;
        Integer index = sort == 'k' ? null : index(name);
        return index == null || index >= elements.size() || index < -elements.size()
                ? null
                : elements.get(Math.floorMod(index, elements.size())).value;
    }

    /** The number that a step of a path spells, if it spells an integer. */
    public static @Nullable Integer index(String step) {
        BigInteger number = INTEGER.matcher(step).matches() ? new BigInteger(step.strip()) : null;
        return number == null || number.bitLength() >= Integer.SIZE ? null : number.intValue();
    }

    /** An object's value for a key. Of equal keys the last counts. */
    @Nullable
    public Json member(String key) {
        List<Member> named = parts(text, key::equals);
        return named.isEmpty() ? null : named.getLast().value;
    }

    public Kind kind() {
        return Kind.startingWith(text.isEmpty() ? ' ' : text.charAt(0));
    }

    public boolean isScalar() {
        return kind() != Kind.ARRAY && kind() != Kind.OBJECT;
    }

    public List<Json> elements() {
        require(Kind.ARRAY);
        return parts(text, _ -> true).stream().map(Member::value).toList();
    }

    public List<Member> members() {
        require(Kind.OBJECT);
        return parts(text, _ -> true);
    }

    /** In the order of a {@code jsonb}, with the last of equal keys. The caller may change the map. */
    public Map<String, Json> sortedMembers() {
        Map<String, Json> members = new TreeMap<>(KEY_ORDER);
        members().forEach(member -> members.put(member.key(), member.value()));
        return members;
    }

    private void require(Kind needed) {
        if (kind() != needed) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "a JSON " + needed.sqlName() + " is needed, but the value is of type " + kind().sqlName());
        }
    }

    public BigDecimal number() {
        return Numerics.bounded(Numerics.parse(text));
    }

    public String string() {
        return text.indexOf('\\') < 0
                ? text.substring(1, text.length() - 1)
                : storable(read(text, JsonParser::nextTextValue));
    }

    /** The value as SQL's text: a string without its quotes, and null as NULL. */
    @Nullable
    public String unquoted(Function<Json, String> otherwise) {
        return switch (kind()) {
            case NULL -> null;
            case STRING -> string();
            default -> otherwise.apply(this);
        };
    }

    /** The inverse of {@link #strings}. */
    public static List<@Nullable String> parseStrings(String array) {
        return read(array, parser -> {
            List<@Nullable String> strings = new ArrayList<>();
            parser.nextToken();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                strings.add(parser.getValueAsString());
            }
            return strings;
        });
    }

    /** Escapes can spell what text cannot hold. */
    private static String storable(String decoded) {
        for (int place = 0; place < decoded.length(); place += Character.charCount(decoded.codePointAt(place))) {
            int character = decoded.codePointAt(place);
            if (character == 0 || Character.getType(character) == Character.SURROGATE) {
                throw new SqlState(character == 0 ? "22P05" : "22P02").error("unsupported Unicode escape sequence");
            }
        }
        return decoded;
    }

    /** Checks a text, and gives the parts of its array or object whose keys are wanted. */
    private static List<Member> parts(String text, Predicate<String> wanted) {
        return read(text, parser -> {
            List<Member> parts = new ArrayList<>();
            JsonToken first = parser.nextToken();
            while (first != null && first.isStructStart() && !parser.nextToken().isStructEnd()) {
                String key = "";
                if (first == JsonToken.START_OBJECT) {
                    key = parser.currentName();
                    parser.nextToken();
                }
                if (!wanted.test(key)) {
                    parser.skipChildren();
                } else if (parts.size() == MAX_MEMBERS) {
                    throw SqlState.LIMIT_EXCEEDED.error(
                            "a JSON array or object has more than " + MAX_MEMBERS + " parts");
                } else {
                    parts.add(new Member(storable(key), current(text, parser)));
                }
            }
            if (first == null || parser.nextToken() != null) {
                throw invalid(text);
            }
            return parts;
        });
    }

    private static Json current(String text, JsonParser parser) throws IOException {
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        return new Json(text.substring(start, (int) parser.currentLocation().getCharOffset()));
    }

    private static <T> T read(String text, Reading<T> reading) {
        try (JsonParser parser = PARSERS.createParser(text.toCharArray())) {
            return reading.from(parser);
        } catch (StreamConstraintsException tooLarge) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "JSON is nested more than " + MAX_DEPTH + " levels deep, or has a huge number or key");
        } catch (IOException malformed) {
            throw invalid(text);
        }
    }

    private static MinitableException invalid(String text) {
        return SqlState.INVALID_TEXT_REPRESENTATION.error(
                "invalid input syntax for type json: \"" + text.substring(0, Math.min(text.length(), 100)) + "\"");
    }

    public static String quoted(String string) {
        StringBuilder json = new StringBuilder("\"");
        for (int place = 0; place < string.length(); place++) {
            char character = string.charAt(place);
            int escape = "\"\\\b\f\n\r\t".indexOf(character);
            if (escape >= 0) {
                json.append('\\').append("\"\\bfnrt".charAt(escape));
            } else if (character < ' ') {
                json.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                json.append(character);
            }
        }
        return json.append('"').toString();
    }

    public static String strings(Stream<? extends @Nullable String> strings) {
        return strings.map(string -> string == null ? "null" : quoted(string)).collect(joining(",", "[", "]"));
    }
}
