package io.minitable.vector.derive;

import io.minitable.core.json.Json;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Texts, documents and patterns from few pieces, so that searches often find something. */
final class RandomTexts {
    private static final List<String> PIECES = List.of(
            "a", "A", "b", "ab", "aa", "k", "\u212A", "i", "İ", "s", "ß", "Ⱥ", "é", "É", "例", "😀", " ", "  ", "\n",
            "/", ",", "-", "%", "_", "\\", "1", "20", "news", "News");
    private static final List<String> ATOMS = List.of(
            "a",
            "b",
            "A",
            "k",
            "s",
            "é",
            "例",
            "😀",
            "/",
            ",",
            " ",
            ".",
            ".",
            "\\d",
            "\\D",
            "\\s",
            "\\S",
            "\\\\",
            "\\-",
            "[a-k]",
            "[^/]",
            "[^a-zé]",
            "[é例-]",
            "[]a]",
            "[[:digit:]b]",
            "\\u00c9",
            "(?:news)");

    private final Random random;

    RandomTexts(long seed) {
        this.random = new Random(seed);
    }

    String oneOf(String... options) {
        return options[random.nextInt(options.length)];
    }

    private String several(int least, int most, String separator, Supplier<String> part) {
        return Stream.generate(part).limit(random.nextInt(least, most + 1)).collect(Collectors.joining(separator));
    }

    private String piece() {
        return PIECES.get(random.nextInt(PIECES.size()));
    }

    String shortText() {
        return several(0, 2, "", this::piece);
    }

    String text() {
        return several(0, random.nextInt(300) == 0 ? 3000 : 14, "", this::piece);
    }

    /** Mostly none. */
    String rareLetter() {
        return random.nextInt(20) == 0 ? Character.toString(random.nextInt(1, 0x180)) : "";
    }

    String number() {
        return random.nextInt(4) == 0
                ? oneOf("0", "-0", "-0.0", "1", "1.0", "10", "1e2", "2.5", "-2.5", "0.125", "12345678901234567.8")
                : random.nextInt(-99, 999) + oneOf("", "", "." + random.nextInt(100_000));
    }

    /** It has spaces, escapes and repeated keys. */
    String json(int depth) {
        String value = switch (random.nextInt(depth == 3 ? 1 : 0, depth == 0 ? 3 : 7)) {
            case 0 -> oneOf("null", "true", "false");
            case 1 -> random.nextBoolean() ? oneOf("1", "1.0", "10") : number();
            case 2 ->
                random.nextInt(3) == 0
                        ? Json.quoted(shortText())
                        : oneOf("\"a\"", "\"b\"", "\"}],\\\"{\"", "\"\\u00e9\\/\"");
            case 3 -> "[" + several(0, 3, ",", () -> json(depth - 1)) + "]";
            default -> "{" + several(0, 4, ",", () -> key() + oneOf(":", " : ") + json(depth - 1)) + "}";
        };
        return oneOf("", "", " ", "\n") + value + oneOf("", "", " ");
    }

    private String key() {
        return random.nextInt(40) == 0
                ? oneOf("\"\\u0061\"", "\"q\\\"\"")
                : Json.quoted(oneOf("a", "a", "b", "0", "例", "a longer key"));
    }

    String like() {
        return oneOf("", "%", "%")
                + several(0, 3, "", () -> oneOf("%", "_", "\\" + piece(), piece().replace("\\", "a"), "a"))
                + oneOf("", "%", "%");
    }

    String regex(int depth) {
        return several(
                1,
                random.nextInt(4) == 0 ? 3 : 1,
                "|",
                () -> oneOf("", "", "", "^") + several(1, 3, "", () -> repeated(depth)) + oneOf("", "", "", "$"));
    }

    private String repeated(int depth) {
        String atom = depth > 0 && random.nextInt(4) == 0
                ? "(" + regex(depth - 1) + ")"
                : random.nextInt(20) == 0
                        ? oneOf("\\w", "\\W", "[[:upper:]]", "[[:punct:]]")
                        : ATOMS.get(random.nextInt(ATOMS.size()));
        return atom + oneOf("", "", "", "", "", "+", "+", "*", "?", "{2}", "{1,3}", "{2,}", "+?");
    }

    /** Rows of {@link Pages} with these texts as the host, the url, the meta and the tags, and a small number of words. */
    List<List<Object>> rows(long firstId, int count, Supplier<String> urls) {
        List<List<Object>> rows = Pages.rows(random, firstId, count, Instant.EPOCH, 1);
        for (List<Object> row : rows) {
            List<Object> own = List.of(shortText(), urls.get(), json(3), text(), random.nextInt(-4, 20));
            IntStream.range(0, own.size()).filter(i -> row.get(i + 1) != null).forEach(i -> row.set(i + 1, own.get(i)));
        }
        return rows;
    }
}
