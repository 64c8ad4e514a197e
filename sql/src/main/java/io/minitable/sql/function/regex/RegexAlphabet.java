package io.minitable.sql.function.regex;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/** Sorts characters into the few classes that the tokens of one regular expression can tell apart. */
final class RegexAlphabet {
    /** One of each kind that a named class holds beyond ASCII. */
    private static final String OTHER_KINDS = "éÉ例\u2003€\u0663\u00ab\u0301";

    private static final Pattern HEX_ESCAPE = Pattern.compile("\\\\x\\{(\\p{XDigit}{1,6})\\}");
    private static final Pattern UNLIKE_JAVA =
            Pattern.compile("\\[:([a-z]+):\\]|\\\\.|(?<!^)[\\[&]|^\\{", Pattern.DOTALL);

    private RegexAlphabet() {}

    /** For each token, the numbers of the classes that it takes. */
    static Map<String, BitSet> classes(List<String> pattern, boolean byLine) {
        List<String> tokens = pattern.stream().distinct().toList();
        int flags = byLine ? Pattern.UNIX_LINES : Pattern.DOTALL;
        List<Predicate<String>> tests =
                tokens.stream().map(token -> test(token, flags)).toList();
        Set<BitSet> kinds = new LinkedHashSet<>();
        probes(String.join("", tokens)).mapToObj(Character::toString).forEach(probe -> {
            BitSet takers = new BitSet();
            IntStream.range(0, tests.size())
                    .filter(index -> tests.get(index).test(probe))
                    .forEach(takers::set);
            kinds.add(takers);
        });
        Map<String, BitSet> classes = new LinkedHashMap<>();
        tokens.forEach(token -> classes.put(token, new BitSet()));
        int number = 0;
        for (BitSet takers : kinds) {
            int kind = number++;
            takers.stream()
                    .forEach(index -> classes.computeIfAbsent(tokens.get(index), _ -> new BitSet())
                            .set(kind));
        }
        return classes;
    }

    /** A range starts and ends at characters of the pattern, so those and their neighbours stand for all. */
    private static IntStream probes(String pattern) {
        IntStream written = IntStream.concat(
                pattern.codePoints(),
                HEX_ESCAPE.matcher(pattern).results().mapToInt(escape -> Integer.parseInt(escape.group(1), 16)));
        return IntStream.concat(
                        IntStream.concat(IntStream.range(1, 256), OTHER_KINDS.codePoints()),
                        written.flatMap(each -> IntStream.rangeClosed(each - 1, each + 1)))
                .filter(Character::isValidCodePoint)
                .distinct();
    }

    private static Predicate<String> test(String token, int flags) {
        if (token.matches("[()|*+?].*|\\{[0-9].*")) {
            return _ -> false;
        }
        try {
            String forJava = UNLIKE_JAVA
                    .matcher(token)
                    .replaceAll(part -> Matcher.quoteReplacement(
                            part.group(1) != null
                                    ? namedClass(part.group(1))
                                    : part.group().length() == 1
                                            ? "\\" + part.group()
                                            : part.group().replace("\\v", "\\x0b")));
            return Pattern.compile(forJava, flags).asMatchPredicate();
        } catch (PatternSyntaxException malformed) {
            // The engine reports it.
            return _ -> true;
        }
    }

    private static String namedClass(String name) {
        return switch (name) {
            case "xdigit" -> "\\p{XDigit}";
            case "ascii" -> "\\p{ASCII}";
            default -> "\\p{" + name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1) + "}";
        };
    }
}
