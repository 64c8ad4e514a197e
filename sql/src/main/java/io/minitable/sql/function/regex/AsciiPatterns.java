package io.minitable.sql.function.regex;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Patterns under a collation such as "C", where only the characters of ASCII have classes and cases. */
public final class AsciiPatterns {
    /** Starts a pattern that is to be read so. No valid pattern starts with it. */
    public static final String MARK = "***C";

    static final int LAST = 0x7f;

    private static final Pattern CLASS_OR_OTHER_LETTER = Pattern.compile("\\\\\\w|\\[:|\\P{ASCII}");

    private AsciiPatterns() {}

    /** False if the pattern means the same without the mark. */
    public static boolean mayDiffer(String pattern) {
        return CLASS_OR_OTHER_LETTER.matcher(pattern).find();
    }

    /** Each is written as a range, so that a hyphen after the last starts no other. */
    public static String membersOf(NamedClass named) {
        return IntStream.rangeClosed(0, LAST)
                .filter(named::has)
                .mapToObj("\\x{%x}-\\x{%<x}"::formatted)
                .collect(Collectors.joining());
    }

    public static String inBothCases(String token) {
        return RegexSets.inBothCases(token, LAST);
    }

    /** The tokens that stand for this one. A word boundary becomes lookarounds. */
    public static List<String> withoutBoundary(String token) {
        String options = switch (token) {
            case "\\m" -> "(?<! W ) (?= W )";
            case "\\M" -> "(?<= W ) (?! W )";
            case "\\y" -> "(?: (?<! W ) (?= W ) | (?<= W ) (?! W ) )";
            case "\\Y" -> "(?: (?<! W ) (?! W ) | (?<= W ) (?= W ) )";
            default -> "";
        };
        return options.isEmpty()
                ? List.of(token)
                : List.of(options.replace("W", "[0-9A-Z_a-z]").split(" "));
    }
}
