package io.minitable.sql.function.regex;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The tokens of a pattern as its user wrote it, and those of its mistakes that RE2 would let pass. */
public final class PatternSyntax {
    private static final String ESCAPE = "\\\\(?:u\\p{XDigit}{4}|x\\p{XDigit}{1,6}|.)";
    private static final Pattern COUNT = Pattern.compile("(?:[*+?]|\\{[0-9]+(?:,[0-9]*)?\\})\\??");

    public static final Pattern TOKEN = Pattern.compile(
            "(?<escape>" + ESCAPE + ")|(?<boundary>\\[\\[:[<>]:\\]\\])"
                    + "|(?<set>\\[\\^?\\]?(?:\\[:[a-z]+:\\]|\\\\.|[^\\]])*+\\])"
                    + "|(?<open>\\((?:\\?<?.)?)|(?<count>" + COUNT + ")|(?<brace>\\{(?=[0-9]))|.",
            Pattern.DOTALL);

    private static final String CLASS = "\\[:[a-z]+:\\]|\\\\[dswDSW]";
    private static final String CHARACTER = "(?!" + CLASS + ")(?:" + ESCAPE + "|.)";

    /** A hyphen is a member only at either end, and a bracket before a colon starts a class. */
    private static final Pattern MEMBER = Pattern.compile(
            CLASS + "|(?<stray>(?<!^)(?=-.)|(?=\\[:))?" + CHARACTER + "(?:-" + CHARACTER + ")?", Pattern.DOTALL);

    private static final Pattern CONSTRAINT = Pattern.compile("[$^]|\\\\[AZymM]");

    private PatternSyntax() {}

    /**
     * The pattern itself, unless it has a mistake such as {@code [a-c-e]} or {@code ^*}. Then it is a valid one with the meaning that
     * release 0.4 gave it.
     */
    public static String corrected(String pattern) {
        return TOKEN.matcher(pattern).replaceAll(token -> Matcher.quoteReplacement(corrected(token, pattern)));
    }

    private static String corrected(MatchResult token, String pattern) {
        if (token.group("set") != null) {
            return correctedSet(token.group());
        } else if (CONSTRAINT.matcher(token.group()).matches()
                && COUNT.matcher(pattern).region(token.end(), pattern.length()).lookingAt()) {
            return "(?:" + token.group() + ")";
        }
        return token.group("brace") == null ? token.group() : "\\{";
    }

    private static String correctedSet(String set) {
        Matcher member = MEMBER.matcher(set).region(set.startsWith("[^") ? 2 : 1, set.length() - 1);
        var corrected = new StringBuilder(set.substring(0, member.regionStart()));
        for (String previous = ""; member.find(); previous = member.group()) {
            if (member.group("stray") != null) {
                // That release's \w ended with the underscore, from which a hyphen then made a range.
                corrected.append(previous.equals("\\w") && member.group().equals("-") ? '_' : '\\');
            }
            corrected.append(member.group());
        }
        return corrected.append(']').toString();
    }
}
