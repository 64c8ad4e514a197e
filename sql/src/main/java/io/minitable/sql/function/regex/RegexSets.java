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
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the tokens of RE2's syntax that take one character: a letter, an escape, a dot, or a set in brackets. */
public final class RegexSets {
    private static final Pattern MEMBER =
            Pattern.compile("\\[:[a-z]+:\\]|\\\\[px]\\{\\w{1,6}\\}|\\\\p?.|.", Pattern.DOTALL);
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
    public static OneOf of(String token, boolean ignoreCase) {
        if (token.equals(".")) {
            return OneOf.ANY;
        }
        boolean isSet = token.startsWith("[") && token.length() > 2;
        Declined.unless(isSet || "*+?{[".indexOf(token.charAt(0)) < 0);
        boolean isNegated = isSet && token.charAt(1) == '^';
        List<String> members = MEMBER.matcher(isSet ? token.substring(isNegated ? 2 : 1, token.length() - 1) : token)
                .results()
                .map(MatchResult::group)
                .toList();
        Declined.unless(!members.isEmpty());
        RangeSet<Integer> all = TreeRangeSet.create();
        for (int i = 0; i < members.size(); i++) {
            String member = members.get(i);
            String spelled = ASCII_CLASSES.get(member);
            if (spelled != null) {
                all.addAll(of(spelled, ignoreCase).codePoints());
            } else if (member.startsWith("\\p")) {
                all.addAll(
                        CATEGORIES.computeIfAbsent(member, RegexSets::category).codePoints());
            } else {
                int first = codePointOf(member);
                if (i + 2 < members.size() && members.get(i + 1).equals("-")) {
                    i += 2;
                }
                int last = codePointOf(members.get(i));
                Declined.unless(first <= last);
                all.add(OneOf.range(first, last));
            }
        }
        var set = new OneOf(OneOf.ANY.codePoints().intersection(all));
        OneOf cased = ignoreCase ? CaseMapping.inAnyCase(set) : set;
        return isNegated ? cased.others() : cased;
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
        Declined.unless(member.codePointCount(0, member.length()) == 1 && !member.equals("\\") && !member.equals("["));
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
