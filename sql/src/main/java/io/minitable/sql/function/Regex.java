package io.minitable.sql.function;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.posix.PosixPattern;
import io.minitable.sql.function.regex.LongestMatch;
import io.minitable.sql.function.regex.RegexShape;
import io.minitable.sql.function.regex.RegexTree;
import io.minitable.sql.pattern.Regular;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A PostgreSQL regular expression, translated for DuckDB's RE2.
 *
 * <p>The two agree on whether text matches, but not always on which part: PostgreSQL takes the longest match, and RE2
 * the first that its alternatives find. So a pattern is refused here if that can differ, or RE2 lacks a part of it. It is then
 * matched as a {@link PosixPattern}.
 */
public final class Regex {
    private static final int MAX_PATTERN_CHARACTERS = 32_768;
    private static final int MIN_WORD_CHARACTERS = 3;
    private static final int MAX_QUICK_TESTS = 3;
    private static final Pattern COLUMN = Pattern.compile("[\\w.\"]+");
    private static final String WORD = "\\pL\\p{Nd}_";
    private static final String SPACE =
            "\\t-\\r \\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200a}\\x{2028}\\x{2029}\\x{205f}\\x{3000}";
    private static final Map<String, String> CLASSES = Map.ofEntries(
            Map.entry("alpha", "\\pL"),
            Map.entry("alnum", "\\pL\\p{Nd}"),
            Map.entry("upper", "\\p{Lu}"),
            Map.entry("lower", "\\p{Ll}"),
            Map.entry("word", WORD),
            Map.entry("space", SPACE),
            Map.entry("punct", "\\pP\\pS"));
    private static final Pattern OPTIONS = Pattern.compile("\\(\\?([a-z]+)\\)");
    private static final Pattern TOKEN = Pattern.compile(
            "(?<escape>\\\\(?:u\\p{XDigit}{4}|x\\p{XDigit}{1,6}|.))|(?<set>\\[\\^?\\]?(?:\\[:[a-z]+:\\]|\\\\.|[^\\]])*+\\])"
                    + "|(?<open>\\((?:\\?<?.)?)|(?<count>(?:[*+?]|\\{[0-9]+(?:,[0-9]*)?\\})\\??)|.",
            Pattern.DOTALL);
    private static final Pattern BEYOND_RE2 = Pattern.compile("\\(\\?<?[=!]|\\\\[1-9Y]");
    private static final Pattern SET_PART = Pattern.compile(
            "\\[:([a-z]+):\\]|\\\\(?:u\\p{XDigit}{4}|x\\p{XDigit}{1,6}|.)|(?<!^)\\[[.=]", Pattern.DOTALL);
    private static final Pattern REPLACEMENT_ESCAPE = Pattern.compile("\\\\([1-9&\\\\]?)");

    private final String source;
    private final List<String> tokens = new ArrayList<>();
    private boolean ignoreCase;
    /** Whether the anchors match at each line. */
    private boolean byLine;
    /** Whether a dot and a negated set take no end of a line. */
    private boolean stopsAtLines;

    private int groups;

    private Regex(String source) {
        this.source = source;
    }

    static Regex of(String pattern, String flags) {
        Regex regex = read(pattern, flags);
        if (regex.byLine != regex.stopsAtLines || regex.tokens.stream().anyMatch(BEYOND_RE2.asMatchPredicate())) {
            throw Errors.unsupported("a lookaround or a back reference here");
        }
        return regex;
    }

    static PosixPattern posix(String pattern, String flags) {
        Regex regex = read(pattern, flags);
        regex.tokens.replaceAll(token -> regex.stopsAtLines && token.equals(".") ? "[^\\n]" : token);
        return new PosixPattern(regex.tokens, regex.ignoreCase, regex.byLine);
    }

    private static Regex read(String pattern, String flags) {
        if (pattern.length() > MAX_PATTERN_CHARACTERS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "regular expression is longer than " + MAX_PATTERN_CHARACTERS + " characters");
        }
        Matcher options = OPTIONS.matcher(pattern);
        boolean embedded = options.lookingAt();
        Regex regex = new Regex(embedded ? pattern.substring(options.end()) : pattern);
        (flags + (embedded ? options.group(1) : "")).chars().forEach(regex::setFlag);
        regex.translate();
        return regex;
    }

    /** The pattern for matching in Java. It is empty where only DuckDB can match, or will say what is wrong. */
    public static Optional<Regular> tree(String pattern, String flags, boolean forExtraction) {
        try {
            Regex regex = of(pattern, flags);
            if (regex.byLine || (forExtraction && regex.tokens.stream().anyMatch(Regex::isBoundary))) {
                return Optional.empty();
            }
            return RegexTree.of(
                    forExtraction ? LongestMatch.arranged(regex.tokens, regex.ignoreCase, false) : regex.tokens,
                    regex.ignoreCase);
        } catch (MinitableException refused) {
            return Optional.empty();
        }
    }

    private void setFlag(int flag) {
        switch (flag) {
            case 'i', 'c' -> ignoreCase = flag == 'i';
            case 'n', 'm', 's', 'p', 'w' -> {
                byLine = flag != 's' && flag != 'p';
                stopsAtLines = flag != 's' && flag != 'w';
            }
            case 'g' -> {}
            default -> throw Errors.unsupported("the regular expression option \"" + Character.toString(flag) + "\"");
        }
    }

    private void translate() {
        for (Matcher token = TOKEN.matcher(source); token.find(); ) {
            String text = token.group();
            if (token.group("open") != null
                    && !text.equals("(")
                    && !text.equals("(?:")
                    && !BEYOND_RE2.matcher(text).matches()) {
                throw Errors.unsupported("a comment, a name or an inner option in a regular expression");
            }
            if (token.group("escape") != null
                    && source.substring(token.start(), Math.min(source.length(), token.end() + 1))
                            .matches("\\\\\\d\\d")) {
                throw Errors.unsupported("an octal escape, or a back reference above 9, in a regular expression");
            }
            groups += text.equals("(") ? 1 : 0;
            tokens.add(
                    token.group("escape") != null && !BEYOND_RE2.matcher(text).matches()
                            ? escape(text, false)
                            : token.group("set") != null ? set(text) : text);
        }
    }

    private String set(String text) {
        String members = SET_PART.matcher(text).replaceAll(part -> {
            if (part.group().length() == 2 && part.group().startsWith("[")) {
                throw Errors.unsupported("a collating element in a regular expression");
            }
            return Matcher.quoteReplacement(
                    part.group(1) == null
                            ? escape(part.group(), true)
                            : CLASSES.getOrDefault(part.group(1), part.group()));
        });
        if (stopsAtLines && text.startsWith("[^")) {
            return "[^"
                    + (members.startsWith("[^]")
                            ? "]\\n" + members.substring(3)
                            : "\\n" + members.substring(2).replaceFirst("^-", "\\\\-"));
        }
        return members;
    }

    private String escape(String text, boolean inSet) {
        char letter = text.charAt(1);
        if (text.length() > 2 && (letter == 'u' || letter == 'x')) {
            return "\\x{" + text.substring(2) + "}";
        }
        return switch (letter) {
            case 'w', 's' -> (inSet ? "%s" : "[%s]").formatted(letter == 'w' ? WORD : SPACE);
            case 'W', 'S' -> inSet ? negatedInSet(text) : "[^" + (letter == 'W' ? WORD : SPACE) + "]";
            case 'b' -> "\\x08";
            case 'B' -> "\\\\";
            case 'e' -> "\\x1b";
            case 'Z' -> "\\z";
            case 'y', 'm', 'M' -> "\\" + letter;
            case 'd', 'D', 'A', 'a', 'f', 'n', 'r', 't', 'v' -> text;
            default -> {
                if (letter < 0x80 && Character.isLetterOrDigit(letter)) {
                    throw Character.isDigit(letter) || "YcU".indexOf(letter) >= 0
                            ? Errors.unsupported("the escape " + text + " in a regular expression")
                            : new SqlState("2201B").error("invalid regular expression: invalid escape \\ sequence");
                }
                yield letter < 0x80 && letter > ' ' ? text : text.substring(1);
            }
        };
    }

    /** RE2's own are for ASCII only, which is harmless just where the set has the opposite class too. */
    private String negatedInSet(String text) {
        if (!source.contains(text.toLowerCase(Locale.ROOT) + text)
                && !source.contains(text + text.toLowerCase(Locale.ROOT))) {
            throw Errors.unsupported(text + " inside brackets in a regular expression");
        }
        return text;
    }

    int groups() {
        return groups;
    }

    private static boolean isBoundary(String token) {
        return token.equals("\\y") || token.equals("\\m") || token.equals("\\M");
    }

    private String literal(List<String> parts) {
        return Template.text((ignoreCase ? "(?i)" : "")
                + (byLine ? "(?m)" : parts.contains(".") ? "(?s)" : "")
                + String.join("", parts));
    }

    /** Searching a column for the words that every match has costs less than matching, and rules most rows out. */
    private String afterQuickTests(Invocation call, String test) {
        if (ignoreCase || source.startsWith("^") || !(call.argument(0) instanceof Variable)) {
            return test;
        }
        String quick = RegexShape.parse(tokens).map(RegexShape::requiredWords).orElse(List.of()).stream()
                .filter(word -> word.length() >= MIN_WORD_CHARACTERS && word.length() < source.length())
                .limit(MAX_QUICK_TESTS)
                .map(word -> "contains({0}, " + Template.text(word) + ") AND ")
                .collect(Collectors.joining());
        return quick.isEmpty() || !COLUMN.matcher(call.sql().getFirst()).matches() ? test : "(" + quick + test + ")";
    }

    /** RE2's word boundary knows only ASCII, so for the test every other letter of the text becomes an underscore. */
    String matches(Invocation call) {
        if (tokens.stream().noneMatch(Regex::isBoundary)) {
            return call.fill(afterQuickTests(call, "regexp_matches({0}, " + literal(tokens) + ")"));
        }
        if (!source.matches("(?s)[\\x01-\\x7f&&[^_]]*")
                || source.matches("(?s).*(\\[:|\\\\[ux]|\\\\m[^\\w(]|[^\\w)]\\\\M|\\\\m$).*")) {
            throw Errors.unsupported("this use of a word boundary in a regular expression");
        }
        return call.fill("regexp_matches(regexp_replace({0}, '[^\\PL\\x00-\\x7f]', '_', 'g'), "
                + literal(tokens.stream()
                        .map(token -> isBoundary(token) ? "\\b" : token)
                        .toList()) + ")");
    }

    String forExtraction() {
        if (tokens.stream().anyMatch(Regex::isBoundary)) {
            throw Errors.unsupported("a word boundary in a regular expression whose match is used");
        }
        return literal(LongestMatch.arranged(tokens, ignoreCase, byLine));
    }

    /** A template for the list of what one group took in each match. */
    String all(int group) {
        return "regexp_extract_all({0}, " + forExtraction() + ", " + group + ")";
    }

    /** A template for what one group took in the first match. The quick function gives empty text for no match too. */
    String first(int group) {
        return "coalesce(invoke(lambda found: nullif(found, ''), regexp_extract({0}, " + forExtraction() + ", " + group
                + ")), " + all(group) + "[1])";
    }

    /** A template for a list, with the list of the groups of each match. */
    String allGroups() {
        List<Integer> wanted = groups == 0
                ? List.of(0)
                : IntStream.rangeClosed(1, groups).boxed().toList();
        return "list_transform(list_zip(" + wanted.stream().map(this::all).collect(joining(", ")) + "), lambda found: "
                + IntStream.rangeClosed(1, wanted.size())
                        .mapToObj(index -> "found[" + index + "]")
                        .collect(joining(", ", "[", "]"))
                + ")";
    }

    String split() {
        return "regexp_split_to_array({0}, " + repeatedly().forExtraction() + ")";
    }

    String replacement(String text) {
        return REPLACEMENT_ESCAPE
                .matcher(text)
                .replaceAll(escape -> Matcher.quoteReplacement(
                        switch (escape.group(1)) {
                            case "&" -> "\\0";
                            case "", "\\" -> "\\\\";
                            case String digit -> Integer.parseInt(digit) <= groups ? escape.group() : "";
                        }));
    }

    /** How often a replacement repeats the group that it repeats most. */
    static long mostCopies(String replacement) {
        return REPLACEMENT_ESCAPE
                .matcher(replacement)
                .results()
                .map(escape -> escape.group(1))
                .filter(group -> group.matches("[1-9&]"))
                .collect(groupingBy(group -> group, counting()))
                .values()
                .stream()
                .max(Long::compare)
                .orElse(0L);
    }

    /** After a match, PostgreSQL finds an empty one at the same place and RE2 does not. */
    Regex repeatedly() {
        if (tokens.stream().anyMatch(token -> token.matches("[*?].*|\\{0.*"))
                && !tokens.getFirst().equals("^")
                && matchesEmptyText()) {
            throw Errors.unsupported(
                    "finding every match of a regular expression that can match nothing", "Use + in place of *.");
        }
        return this;
    }

    /** Only the shape matters, so each part that takes a character is replaced by one that Java knows. */
    private boolean matchesEmptyText() {
        try {
            return Pattern.matches(
                    tokens.stream()
                            .map(token -> token.matches("[()|^$*+?{].*") ? token : "x")
                            .collect(joining()),
                    "");
        } catch (PatternSyntaxException invalid) {
            return false;
        }
    }
}
