package io.minitable.sql.function.regex;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.pattern.CaseMapping;
import io.minitable.sql.pattern.Regular.OneOf;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the tokens of RE2's syntax that take one character: a letter, an escape, a dot, or a set in brackets. */
public final class RegexSets {
    private static final String CHARACTER = "(\\\\x\\{\\w{1,6}\\}|\\\\?+.)";

    /** A class, which fills no group, or a character, or the two ends of a range. */
    private static final Pattern MEMBER_OR_RANGE = Pattern.compile(
            "\\[:[a-z]+:\\]|\\\\p(?:\\{\\w+\\}|.)|\\\\[dDSW]|" + CHARACTER + "(?:-" + CHARACTER + ")?", Pattern.DOTALL);

    private static final Map<String, String> ASCII_CLASSES = Map.of(
            "\\d", "[0-9]",
            "\\D", "[^0-9]",
            "\\S", "[^\\t\\n\\f\\r ]",
            "\\W", "[^0-9A-Za-z_]",
            "[:digit:]", "[0-9]",
            "[:xdigit:]", "[0-9A-Fa-f]",
            "[:blank:]", "[\\t ]",
            "[:ascii:]", "[\\x{0}-\\x{7f}]");
    private static final Map<String, OneOf> CATEGORIES = new ConcurrentHashMap<>();

    private RegexSets() {}

    /** The characters of a token. Throws {@link Declined} unless it is plainly valid. */
    public static OneOf of(String token) {
        return of(token, UnaryOperator.identity());
    }

    /** As above, with the other cases that a function adds to its members. */
    static OneOf of(String token, UnaryOperator<OneOf> withCases) {
        if (token.equals(".")) {
            return OneOf.ANY;
        }
        boolean isSet = token.startsWith("[") && token.length() > 2;
        Declined.unless(isSet || "*+?{[".indexOf(token.charAt(0)) < 0);
        boolean isNegated = isSet && token.charAt(1) == '^';
        List<MatchResult> members = MEMBER_OR_RANGE
                .matcher(isSet ? token.substring(isNegated ? 2 : 1, token.length() - 1) : token)
                .results()
                .toList();
        Declined.unless(!members.isEmpty());
        RangeSet<Integer> all = TreeRangeSet.create();
        for (MatchResult member : members) {
            String spelled = ASCII_CLASSES.get(member.group());
            if (spelled != null) {
                all.addAll(of(spelled, withCases).codePoints());
            } else if (member.group().startsWith("\\p")) {
                all.addAll(CATEGORIES
                        .computeIfAbsent(member.group(), RegexSets::category)
                        .codePoints());
            } else {
                Declined.unless(member.group(1) != null);
                int first = codePointOf(member.group(1));
                int last = member.group(2) == null ? first : codePointOf(member.group(2));
                Declined.unless(first <= last);
                all.add(OneOf.range(first, last));
            }
        }
        OneOf set = withCases.apply(new OneOf(OneOf.ANY.codePoints().intersection(all)));
        return isNegated ? set.others() : set;
    }

    /**
     * A token as PostgreSQL reads it when case is ignored: a letter stands for its lower and its upper case, and for no other.
     * RE2's own option would also take ſ for s, and ς for Σ. Any other token stays as it is.
     */
    public static String inBothCases(String token) {
        return inBothCases(token, Character.MAX_CODE_POINT);
    }

    /** As above, where no character above {@code lastCased} has cases. */
    static String inBothCases(String token, int lastCased) {
        try {
            if (token.startsWith("[") && token.length() > 2) {
                int start = token.charAt(1) == '^' ? 2 : 1;
                String members = MEMBER_OR_RANGE
                        .matcher(token.substring(start, token.length() - 1))
                        .replaceAll(member -> Matcher.quoteReplacement(inBothCases(member, lastCased)));
                return token.substring(0, start) + members + "]";
            }
            String cases = casesOf(token, lastCased);
            return cases.equals(token) ? token : "[" + cases + "]";
        } catch (Declined malformed) {
            return token;
        }
    }

    private static String inBothCases(MatchResult member, int lastCased) {
        if (member.group(2) == null) {
            return casesOf(member.group(), lastCased);
        }
        int first = codePointOf(member.group(1));
        int last = Math.min(codePointOf(member.group(2)), lastCased);
        return member.group()
                + textOf(
                        IntStream.concat(CaseMapping.LOWER.beyond(first, last), CaseMapping.UPPER.beyond(first, last)));
    }

    private static String casesOf(String member, int lastCased) {
        if (!member.startsWith("\\x{") && member.codePointCount(0, member.length()) > 1) {
            return member;
        }
        int lower = Character.toLowerCase(codePointOf(member));
        int upper = Character.toUpperCase(codePointOf(member));
        return lower == upper || codePointOf(member) > lastCased ? member : textOf(IntStream.of(lower, upper));
    }

    private static String textOf(IntStream letters) {
        return letters.mapToObj(Character::toString).collect(Collectors.joining());
    }

    private static int codePointOf(String member) {
        if (member.startsWith("\\x{")) {
            int code = Integer.parseInt(member, 3, member.length() - 1, 16);
            Declined.unless(code <= Character.MAX_CODE_POINT);
            return code;
        } else if (member.length() == 2 && member.charAt(0) == '\\') {
            int control = "afnrtv".indexOf(member.charAt(1));
            Declined.unless(control >= 0 || !Character.isLetterOrDigit(member.charAt(1)));
            return control >= 0 ? "\007\f\n\r\t\013".charAt(control) : member.charAt(1);
        }
        Declined.unless(member.codePointCount(0, member.length()) == 1 && !member.equals("\\"));
        return member.codePointAt(0);
    }

    /** One of the Unicode categories that named classes are translated to. */
    private static OneOf category(String name) {
        Predicate<String> test = Pattern.compile(name).asMatchPredicate();
        // A category is a union of Java's types of characters, so one character of each type is tested.
        @Nullable Boolean[] hasType = new Boolean[Byte.MAX_VALUE];
        ImmutableRangeSet.Builder<Integer> members = ImmutableRangeSet.builder();
        int first = 0;
        for (int code = 0; code <= Character.MAX_CODE_POINT; code++) {
            int type = Character.getType(code);
            Boolean known = hasType[type];
            boolean isMember = known != null ? known : test.test(Character.toString(code));
            hasType[type] = isMember;
            if (!isMember) {
                if (first < code) {
                    members.add(OneOf.range(first, code - 1));
                }
                first = code + 1;
            }
        }
        return new OneOf(members.build());
    }
}
