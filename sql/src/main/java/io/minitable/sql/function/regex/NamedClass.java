package io.minitable.sql.function.regex;

import com.google.common.base.Enums;
import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The classes such as {@code [:alpha:]} that reach beyond ASCII, as PostgreSQL has them in the locale C.UTF-8. RE2's own do not. */
@SuppressWarnings("ImmutableEnumChecker") // The members are computed once.
public enum NamedClass {
    ALPHA,
    ALNUM,
    WORD,
    UPPER,
    LOWER,
    SPACE,
    CNTRL,
    PRINT,
    GRAPH,
    PUNCT;

    private final Supplier<String> members = Suppliers.memoize(this::spell);

    public static Optional<NamedClass> of(String name, boolean ignoreCase) {
        return Enums.getIfPresent(NamedClass.class, name.toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .map(found -> ignoreCase && (found == UPPER || found == LOWER) ? ALPHA : found);
    }

    public boolean has(int code) {
        return switch (this) {
            case ALPHA -> code > '9' && ALNUM.has(code);
            case ALNUM -> Character.isAlphabetic(code) || Character.isDigit(code);
            case WORD -> code == '_' || ALNUM.has(code);
            case UPPER -> Character.isUpperCase(code) || Character.toLowerCase(code) != code;
            case LOWER -> Character.isLowerCase(code) || Character.toUpperCase(code) != code;
            case SPACE -> Character.isWhitespace(code) && (code <= '\r' || code >= ' ');
            case CNTRL -> Character.isISOControl(code);
            case PRINT ->
                switch (Character.getType(code)) {
                    case Character.UNASSIGNED, Character.SURROGATE, Character.CONTROL -> false;
                    case Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> false;
                    default -> true;
                };
            case GRAPH -> PRINT.has(code) && !SPACE.has(code);
            case PUNCT -> GRAPH.has(code) && !ALNUM.has(code);
        };
    }

    /** What stands for it between RE2's brackets. */
    public String members() {
        return members.get();
    }

    /** Letters make most of the ranges, and have a shorter name. */
    private String spell() {
        boolean hasLetters = has('a') && has('A');
        var rest = new BitSet();
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(code -> has(code) && !(hasLetters && Character.isLetter(code)))
                .forEach(rest::set);
        var text = new StringBuilder(hasLetters ? "\\pL" : "");
        for (int first = rest.nextSetBit(0); first >= 0; first = rest.nextSetBit(rest.nextClearBit(first))) {
            text.append(escaped(first)).append('-').append(escaped(rest.nextClearBit(first) - 1));
        }
        return text.toString();
    }

    private static String escaped(int code) {
        return code > 0x7f && ALNUM.has(code) ? Character.toString(code) : "\\x{%x}".formatted(code);
    }
}
