package io.minitable.acceptance.dialect;

import static java.util.stream.Collectors.joining;

import java.util.Random;
import java.util.stream.Stream;

/** Regular expressions over three letters, whose parts often compete for the same text. */
final class RandomPatterns {
    /** Those of the table {@code spellings}. */
    private static final String EDGE_LETTERS = "aAsSſkK\u212aσςΣiIİı_1٣ -\n";

    private RandomPatterns() {}

    static String query(Random random) {
        String pattern = pick(random, "", "", "", "^")
                + sequence(random, 2, random.nextInt(6) == 0)
                + pick(random, "", "", "", "$");
        String texts = Stream.generate(() -> random.ints(random.nextInt(7), 'a', 'd')
                        .mapToObj(Character::toString)
                        .collect(joining()))
                .limit(60)
                .collect(joining(","));
        return "select t, regexp_substr(t, '%1$s'), regexp_match(t, '%1$s') from string_to_table('%2$s', ',') t"
                .formatted(pattern, texts);
    }

    /** Anchors, word boundaries, empty matches and letters with odd cases, in each function that takes a pattern. */
    static String queryOfEdges(Random random) {
        String pattern =
                Stream.generate(() -> edge(random)).limit(1 + random.nextInt(3)).collect(joining());
        String call = pick(
                random,
                "regexp_like(t, '%s', '%s')",
                "regexp_like(t, '%s', '%s')",
                "regexp_match(t, '%s', '%s')",
                "regexp_split_to_array(t, '%s', '%s')",
                "regexp_count(t, '(?%2$s)%1$s')",
                "regexp_replace(t, '%s', '<\\&>', '%sg')",
                "regexp_replace(t, '%s', '', '%sg')",
                "regexp_substr(t, '%s', 1, 2, '%s')");
        return "select t, " + call.formatted(pattern, pick(random, "c", "i", "i", "n")) + " from spellings order by id";
    }

    private static String edge(Random random) {
        return switch (random.nextInt(8)) {
            case 0, 1 -> pick(random, "^", "$", "\\A", "\\Z", "\\m", "\\M", "\\y", "\\Y", "|");
            case 2 -> "(" + edge(random) + "|" + pick(random, "", edge(random), edge(random)) + ")";
            case 3, 4 ->
                pick(random, "[a-z]", "[^s]", "[A-z]", "[α-ω]", "[kK]", "[[_]", "[[:upper:]]", "\\w", "\\W", ".")
                        + quantifier(random, false);
            default -> pick(random, EDGE_LETTERS.split("")) + quantifier(random, false);
        };
    }

    private static String sequence(Random random, int depth, boolean lazy) {
        return Stream.generate(
                        () -> (random.nextInt(25) == 0 ? pick(random, "(?=a)", "(?!b+c)", "(?<=a|bc)", "(?<!c)") : "")
                                + atom(random, depth, lazy)
                                + quantifier(random, lazy))
                .limit(1 + random.nextInt(3))
                .collect(joining());
    }

    private static String atom(Random random, int depth, boolean lazy) {
        if (depth == 0 || random.nextInt(3) > 0) {
            return pick(random, "a", "b", "c", "a", "b", ".", "[ab]", "[^a]");
        }
        return pick(random, "(", "(", "(?:") + sequence(random, depth - 1, lazy)
                + (random.nextInt(4) == 0 ? "|" + sequence(random, depth - 1, lazy) : "") + ")";
    }

    private static String quantifier(Random random, boolean lazy) {
        return random.nextBoolean()
                ? ""
                : pick(random, "?", "?", "?", "*", "+", "{1,2}") + (lazy && random.nextInt(4) > 0 ? "?" : "");
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
