package io.minitable.sql.function.regex;

import io.minitable.sql.pattern.CaseMapping;
import io.minitable.sql.pattern.Regular;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Classes and cases as release 0.4 read them. Its generated columns are defined by that, and samples are drawn by their values. */
public final class FormerPatterns {
    /** Starts a pattern that is to be read so. No user's text has it. */
    public static final String MARK = "\0";

    private FormerPatterns() {}

    public static String membersOf(NamedClass named) {
        return switch (named) {
            case ALPHA -> "\\pL";
            case ALNUM -> "\\pL\\p{Nd}";
            case WORD -> "\\pL\\p{Nd}_";
            case UPPER -> "\\p{Lu}";
            case LOWER -> "\\p{Ll}";
            case PUNCT -> "\\pP\\pS";
            case SPACE -> Ctype.LIBC.membersOf(named);
            case CNTRL, PRINT, GRAPH -> "[:" + named.name().toLowerCase(Locale.ROOT) + ":]";
        };
    }

    public static Optional<Regular> tree(List<String> tokens, boolean ignoreCase) {
        if (tokens.stream().anyMatch(token -> token.matches("(?s)\\[.*(?<!\\\\)\\[(?!:).*"))) {
            // A node of that release could not compute a set with a bare bracket.
            return Optional.empty();
        }
        return RegexTree.of(
                tokens,
                RegexSets.of("[" + membersOf(NamedClass.WORD) + "]"),
                ignoreCase ? CaseMapping::inAnyCase : UnaryOperator.identity());
    }
}
