package io.minitable.sql.function;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.posix.PosixPattern;
import io.minitable.sql.function.regex.Ctype;
import io.minitable.sql.function.regex.FormerPatterns;
import io.minitable.sql.function.regex.LongestMatch;
import io.minitable.sql.function.regex.NamedClass;
import io.minitable.sql.function.regex.PatternSyntax;
import io.minitable.sql.function.regex.RegexShape;
import io.minitable.sql.function.regex.RegexTree;
import io.minitable.sql.function.regex.WordBoundaries;
import io.minitable.sql.pattern.Regular;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

    /** Each takes over a thousand of RE2's instructions, and a few hundred fill its memory. */
    private static final int MAX_WIDE_SETS = 150;

    private static final Pattern COLUMN = Pattern.compile("[\\w.\"]+");
    private static final Pattern OPTIONS = Pattern.compile("\\(\\?([a-z]+)\\)");
    private static final Pattern BEYOND_RE2 = Pattern.compile("\\(\\?<?[=!]|\\\\[1-9Y]");
    private static final Pattern SET_PART = Pattern.compile(
            "\\[:([a-z]+):\\]|\\\\(?:u\\p{XDigit}{4}|x\\p{XDigit}{1,6}|.)|(?<!^)\\[[.=]", Pattern.DOTALL);
    private static final Pattern REPLACEMENT_ESCAPE = Pattern.compile("\\\\([1-9&\\\\]?)");

    private final String source;
    private final boolean isFormer;
    private final Ctype ctype;
    private final List<String> tokens = new ArrayList<>();
    private boolean ignoreCase;
    /** Whether the anchors match at each line. */
    private boolean byLine;
    /** Whether a dot and a negated set take no end of a line. */
    private boolean stopsAtLines;

    private int groups;

    private Regex(String source, boolean isFormer, Ctype ctype) {
        this.ctype = ctype;
        this.isFormer = isFormer;
        this.source = source;
    }

    static Regex of(String pattern, String flags) {
        Regex regex = read(pattern, flags);
        if (regex.byLine != regex.stopsAtLines || regex.tokens.stream().anyMatch(BEYOND_RE2.asMatchPredicate())) {
            throw Errors.unsupported("a lookaround or a back reference here");
        }
        return regex;
    }

    /** A call's flags without {@code g}, which is no option of the pattern, if its function takes that. */
    public static String optionsIn(String function, String flags) {
        return function.matches(".*_(replace|matches)") ? flags.replace("g", "") : flags;
    }

    static PosixPattern posix(String pattern, String flags) {
        Regex regex = read(pattern, flags);
        regex.tokens.replaceAll(token -> regex.stopsAtLines && token.equals(".") ? "[^\\n]" : token);
        return new PosixPattern(
                regex.tokens, regex.ignoreCase ? regex.ctype::equalsIgnoreCase : String::equals, regex.byLine);
    }

    private static Regex read(String marked, String flags) {
        boolean isFormer = marked.startsWith(FormerPatterns.MARK);
        Optional<Ctype> named = Ctype.markedIn(marked);
        String pattern = marked.substring(named.map(Ctype::mark)
                .orElse(isFormer ? FormerPatterns.MARK : "")
                .length());
        if (pattern.length() > MAX_PATTERN_CHARACTERS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "regular expression is longer than " + MAX_PATTERN_CHARACTERS + " characters");
        } else if (pattern.startsWith("***:") || pattern.startsWith("***=")) {
            throw Errors.unsupported("a regular expression that starts with " + pattern.substring(0, 4));
        } else if (!isFormer && !PatternSyntax.corrected(pattern).equals(pattern)) {
            throw new SqlState("2201B")
                    .error(
                            "invalid regular expression: a range, a class or a quantifier is malformed",
                            "Put a backslash before a hyphen, a bracket or a brace that stands for itself.");
        }
        Matcher options = OPTIONS.matcher(pattern);
        boolean embedded = options.lookingAt();
        Regex regex =
                new Regex(embedded ? pattern.substring(options.end()) : pattern, isFormer, named.orElse(Ctype.LIBC));
        (flags + (embedded ? options.group(1) : ""))
                .chars()
                .filter(flag -> !isFormer || flag != 'g')
                .forEach(regex::setFlag);
        regex.translate();
        if (regex.ignoreCase && !isFormer) {
            regex.tokens.replaceAll(regex.ctype::inBothCases);
        }
        List<String> written = List.copyOf(regex.tokens);
        regex.tokens.clear();
        written.forEach(token -> regex.tokens.addAll(regex.ctype.withOwnBoundary(token)));
        return regex;
    }

    /** The pattern for matching in Java. It is empty where only DuckDB can match, or will say what is wrong. */
    public static Optional<Regular> tree(String pattern, String flags, boolean forExtraction) {
        try {
            Regex regex = of(pattern, flags);
            if (regex.byLine || (forExtraction && regex.tokens.stream().anyMatch(WordBoundaries::isBoundary))) {
                return Optional.empty();
            }
            List<String> tokens = forExtraction ? LongestMatch.arranged(regex.tokens, false) : regex.tokens;
            return regex.isFormer ? FormerPatterns.tree(tokens, regex.ignoreCase) : RegexTree.of(tokens);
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
            default -> throw Errors.unsupported("the regular expression option \"" + Character.toString(flag) + "\"");
        }
    }

    private void translate() {
        for (Matcher token = PatternSyntax.TOKEN.matcher(source); token.find(); ) {
            String text = token.group();
            if (token.group("boundary") != null) {
                text = text.contains("<") ? "\\m" : "\\M";
            }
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
            } else if (part.group().matches("\\\\[WS]")) {
                return Matcher.quoteReplacement(negatedIn(isFormer ? source : text, part.group()));
            }
            return Matcher.quoteReplacement(
                    part.group(1) == null
                            ? escape(part.group(), true)
                            : NamedClass.of(part.group(1), ignoreCase && !isFormer)
                                    .map(this::membersOf)
                                    .orElse(part.group()));
        });
        if (stopsAtLines && text.startsWith("[^")) {
            return "[^"
                    + (members.startsWith("[^]")
                            ? "]\\n" + members.substring(3)
                            : "\\n" + members.substring(2).replaceFirst("^-", "\\\\-"));
        }
        return members;
    }

    private String membersOf(NamedClass named) {
        return isFormer ? FormerPatterns.membersOf(named) : ctype.membersOf(named);
    }

    private String escape(String text, boolean inSet) {
        char letter = text.charAt(1);
        if (text.length() > 2 && (letter == 'u' || letter == 'x')) {
            return "\\x{" + text.substring(2) + "}";
        }
        return switch (letter) {
            case 'w', 's' ->
                (inSet ? "%s" : "[%s]").formatted(membersOf(letter == 'w' ? NamedClass.WORD : NamedClass.SPACE));
            case 'W', 'S' -> "[^" + membersOf(letter == 'W' ? NamedClass.WORD : NamedClass.SPACE) + "]";
            // Without braces they make no tree, so a column that release 0.4 could not compute is refused.
            case 'b' -> isFormer ? "\\x08" : "\\x{8}";
            case 'e' -> isFormer ? "\\x1b" : "\\x{1b}";
            case 'B' -> "\\\\";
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
    private static String negatedIn(String set, String text) {
        if (!set.contains(text.toLowerCase(Locale.ROOT) + text)
                && !set.contains(text + text.toLowerCase(Locale.ROOT))) {
            throw Errors.unsupported(text + " inside brackets in a regular expression");
        }
        return text;
    }

    int groups() {
        return groups;
    }

    /** RE2 would take a set of just k and K for k in any case, the Kelvin sign included. No text has the NUL that keeps it from that. */
    private String literal(List<String> parts) {
        if (RegexShape.parse(parts)
                .filter(shape -> shape.wideSets() > MAX_WIDE_SETS)
                .isPresent()) {
            throw Errors.unsupported("so many classes of characters in this regular expression");
        }
        return Template.text((byLine ? "(?m)" : parts.contains(".") ? "(?s)" : "")
                + parts.stream()
                        .map(part -> part.matches("\\[[kKsS]+\\]") ? "[\\x00" + part.substring(1) : part)
                        .collect(joining()));
    }

    /** Searching a column for the words that every match has costs less than matching, and rules most rows out. */
    private String afterQuickTests(Invocation call, String test) {
        if (source.startsWith("^") || !(call.argument(0) instanceof Variable)) {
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
        if (tokens.stream().noneMatch(WordBoundaries::isBoundary)) {
            return call.fill(afterQuickTests(call, "regexp_matches({0}, " + literal(tokens) + ")"));
        }
        if (!WordBoundaries.workInAscii(tokens)) {
            throw Errors.unsupported("this use of a word boundary in a regular expression");
        }
        return call.fill("regexp_matches(regexp_replace({0}, " + Template.text(WordBoundaries.BEYOND_ASCII)
                + ", '_', 'g'), "
                + literal(tokens.stream()
                        .map(token -> WordBoundaries.isBoundary(token) ? "\\b" : token)
                        .toList()) + ")");
    }

    String forExtraction() {
        if (tokens.stream().anyMatch(WordBoundaries::isBoundary)) {
            throw Errors.unsupported("a word boundary in a regular expression whose match is used");
        }
        return literal(LongestMatch.arranged(tokens, byLine));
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

    /** PostgreSQL and RE2 differ on empty matches: after another match, and at the ends of a text that is split. */
    Regex repeatedly() {
        if (RegexShape.parse(tokens).filter(RegexShape::canBeEmpty).isPresent()) {
            throw Errors.unsupported("finding every match of a regular expression that can match nothing");
        }
        return this;
    }
}
