package io.minitable.sql.function.regex;

import com.google.common.base.Ascii;
import io.minitable.core.Collation;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which characters have classes and cases under a collation, as {@code LC_CTYPE} says in C. */
@SuppressWarnings("ImmutableEnumChecker") // The members are computed once.
public enum Ctype {
    /** The default, which is the C library's locale C.UTF-8. */
    LIBC,
    /** That of "C", in which no character beyond ASCII has a class or cases. */
    ASCII,
    /** That of {@code pg_c_utf8}, which goes by Unicode's properties, and has no digits beyond ASCII. */
    UNICODE;

    private static final Pattern CLASS_OR_OTHER_LETTER = Pattern.compile("\\\\\\w|\\[:|\\P{ASCII}");
    private static final Pattern PUNCTUATION = Pattern.compile("[\\pP\\pS]");
    private static final int NEXT_LINE = 0x85;

    private final Map<NamedClass, String> members = new ConcurrentHashMap<>();

    public static Ctype of(Collation collation) {
        return switch (collation) {
            case DEFAULT -> LIBC;
            case C -> ASCII;
            case PG_C_UTF8 -> UNICODE;
        };
    }

    public Collation collation() {
        return Stream.of(Collation.values())
                .filter(each -> of(each) == this)
                .findFirst()
                .orElseThrow();
    }

    /** Starts a pattern that is to be read so. No valid pattern starts with it. */
    public String mark() {
        return "***" + name().charAt(0);
    }

    public static Optional<Ctype> markedIn(String pattern) {
        return Stream.of(values())
                .filter(ctype -> pattern.startsWith(ctype.mark()))
                .findFirst();
    }

    /** False if a user's pattern means the same without the mark. */
    public boolean mustMark(String pattern) {
        return markedIn(pattern).isPresent()
                || (this != LIBC && CLASS_OR_OTHER_LETTER.matcher(pattern).find());
    }

    public boolean has(NamedClass named, int code) {
        if (code > last()) {
            return false;
        }
        return switch (named) {
            case ALPHA -> code > '9' && has(NamedClass.ALNUM, code);
            case ALNUM -> Character.isAlphabetic(code) || (Character.isDigit(code) && (this == LIBC || code <= '9'));
            case WORD -> code == '_' || has(NamedClass.ALNUM, code);
            case UPPER -> Character.isUpperCase(code) || (this == LIBC && Character.toLowerCase(code) != code);
            case LOWER -> Character.isLowerCase(code) || (this == LIBC && Character.toUpperCase(code) != code);
            case SPACE ->
                (Character.isWhitespace(code) && (code <= '\r' || code >= ' '))
                        || (this == UNICODE && (Character.isSpaceChar(code) || code == NEXT_LINE));
            case CNTRL -> Character.isISOControl(code);
            case PRINT ->
                switch (Character.getType(code)) {
                    case Character.UNASSIGNED, Character.SURROGATE, Character.CONTROL -> false;
                    case Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> false;
                    default -> true;
                };
            case GRAPH -> has(NamedClass.PRINT, code) && !has(NamedClass.SPACE, code);
            case PUNCT ->
                has(NamedClass.GRAPH, code)
                        && !has(NamedClass.ALNUM, code)
                        && (this != UNICODE
                                || PUNCTUATION.matcher(Character.toString(code)).matches());
        };
    }

    private int last() {
        return this == ASCII ? Ascii.MAX : Character.MAX_CODE_POINT;
    }

    /** What stands for a class between RE2's brackets. It ends with a range, so that a hyphen after it starts no other. */
    public String membersOf(NamedClass named) {
        return members.computeIfAbsent(named, this::spell);
    }

    /** Letters make most of the ranges, and have a shorter name. */
    private String spell(NamedClass named) {
        boolean hasLetters = has(named, 'é') && has(named, 'É');
        var rest = new BitSet();
        IntStream.rangeClosed(0, last())
                .filter(code -> has(named, code) && !(hasLetters && Character.isLetter(code)))
                .forEach(rest::set);
        var text = new StringBuilder(hasLetters ? "\\pL" : "");
        for (int first = rest.nextSetBit(0); first >= 0; first = rest.nextSetBit(rest.nextClearBit(first))) {
            text.append(escaped(first)).append('-').append(escaped(rest.nextClearBit(first) - 1));
        }
        return text.toString();
    }

    private String escaped(int code) {
        return code > Ascii.MAX && has(NamedClass.ALNUM, code) ? Character.toString(code) : "\\x{%x}".formatted(code);
    }

    public String inBothCases(String token) {
        return RegexSets.inBothCases(token, last());
    }

    public boolean equalsIgnoreCase(String one, String other) {
        return this == ASCII ? Ascii.equalsIgnoreCase(one, other) : one.equalsIgnoreCase(other);
    }

    /** The tokens that stand for this one. The matchers know the default's word boundaries, so any other becomes lookarounds. */
    public List<String> withOwnBoundary(String token) {
        String options = switch (token) {
            case "\\m" -> "(?<! W ) (?= W )";
            case "\\M" -> "(?<= W ) (?! W )";
            case "\\y" -> "(?: (?<! W ) (?= W ) | (?<= W ) (?! W ) )";
            case "\\Y" -> "(?: (?<! W ) (?! W ) | (?<= W ) (?= W ) )";
            default -> "";
        };
        return this == LIBC || options.isEmpty()
                ? List.of(token)
                : List.of(options.replace("W", "[" + membersOf(NamedClass.WORD) + "]")
                        .split(" "));
    }
}
