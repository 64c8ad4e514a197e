package io.minitable.sql.function.posix;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.posix.Part.BackReference;
import io.minitable.sql.function.posix.Part.Choice;
import io.minitable.sql.function.posix.Part.Constraint;
import io.minitable.sql.function.posix.Part.Form;
import io.minitable.sql.function.posix.Part.Group;
import io.minitable.sql.function.posix.Part.Lookaround;
import io.minitable.sql.function.posix.Part.OneOf;
import io.minitable.sql.function.posix.Part.Preference;
import io.minitable.sql.function.posix.Part.Repeat;
import io.minitable.sql.function.posix.Part.Sequence;
import io.minitable.sql.function.regex.RegexSets;
import io.minitable.sql.syntax.Errors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes the {@link Part parts} of a pattern from its tokens, whose sets and escapes are in RE2's syntax. */
final class PartParser {
    private static final int MAX_TOKENS = 2_000;
    private static final int MAX_GROUPS = 100;
    private static final int MAX_COUNT = 255;
    private static final Pattern QUANTIFIER = Pattern.compile("(?:([*+?])|\\{([0-9]+)(,([0-9]*))?\\})(\\?)?");

    private final Deque<String> tokens;
    private final boolean byLine;
    private final Set<Integer> closedGroups = new HashSet<>();
    private int groups;
    private int lookarounds;

    PartParser(List<String> tokens, boolean byLine) {
        if (tokens.size() > MAX_TOKENS || Collections.frequency(tokens, ")") > MAX_GROUPS) {
            throw SqlState.LIMIT_EXCEEDED.error("regular expression is too complex");
        } else if (tokens.stream().filter(token -> token.startsWith("(")).count()
                != Collections.frequency(tokens, ")")) {
            throw unbalanced();
        }
        this.tokens = new ArrayDeque<>(tokens);
        this.byLine = byLine;
    }

    Part whole() {
        Part whole = choice();
        if (!tokens.isEmpty()) {
            throw unbalanced();
        }
        return whole;
    }

    int groups() {
        return groups;
    }

    private Part choice() {
        List<Part> options = new ArrayList<>(List.of(branch()));
        while ("|".equals(tokens.peek())) {
            tokens.remove();
            options.add(branch());
        }
        return options.size() == 1 ? options.getFirst() : Part.of(new Choice(options), Preference.LONGEST, options);
    }

    /** Neighbours that have no groups and agree in their preference take their text as one: in {@code a*(?:ab)?(.*)}, as much as both can. */
    private Part branch() {
        List<Part> parts = new ArrayList<>();
        List<Part> run = new ArrayList<>();
        while (!tokens.isEmpty() && !tokens.element().matches("[|)]")) {
            Part next = quantified(atom(tokens.remove()));
            run.add(next);
            if (next.needsCuts() || Part.sequence(run).isMixed()) {
                parts.addAll(List.of(Part.sequence(run.subList(0, run.size() - 1)), next));
                run.clear();
            }
        }
        parts.add(Part.sequence(run));
        parts.removeIf(Part.sequence(List.of())::equals);
        return Part.sequence(parts);
    }

    private Part atom(String token) {
        if (token.startsWith("(")) {
            return parenthesized(token);
        } else if (token.matches("[$^]|\\\\[AzymMY]")) {
            return unquantified(
                    new Constraint(byLine ? token : token.replace("^", "\\A").replace("$", "\\z")));
        } else if (token.matches("\\\\[1-9]")) {
            int number = token.charAt(1) - '0';
            if (!closedGroups.contains(number) || lookarounds > 0) {
                throw invalid("invalid backreference number");
            }
            return Part.of(new BackReference(number));
        } else if (QUANTIFIER.matcher(token).matches()) {
            throw invalid("quantifier operand invalid");
        }
        try {
            String set = token.equals("{") ? "\\{" : token;
            return Part.of(new OneOf(RegexSets.of(set).codePoints()));
        } catch (JavaBody.Declined _) {
            throw token.contains("[:")
                    ? Errors.unsupported("this class of characters in this regular expression")
                    : invalid("brackets or a range in them are malformed");
        }
    }

    private Part unquantified(Form form) {
        if (!tokens.isEmpty() && QUANTIFIER.matcher(tokens.element()).matches()) {
            throw invalid("quantifier operand invalid");
        }
        return Part.of(form);
    }

    /** Parentheses inside a lookaround make no group. */
    private Part parenthesized(String opening) {
        boolean looks = opening.matches(".*[=!]");
        int number = opening.equals("(") && lookarounds == 0 ? ++groups : 0;
        lookarounds += looks ? 1 : 0;
        Part body = choice();
        lookarounds -= looks ? 1 : 0;
        tokens.poll();
        if (looks) {
            return unquantified(new Lookaround(body, !opening.contains("<"), opening.endsWith("!")));
        }
        closedGroups.add(number);
        return number == 0 ? body : Part.of(new Group(number, body), body);
    }

    private Part quantified(Part atom) {
        Matcher count = QUANTIFIER.matcher(tokens.isEmpty() ? "" : tokens.element());
        if (!count.matches()) {
            return atom;
        }
        tokens.remove();
        String sign = count.group(1);
        boolean isExact = sign == null && count.group(3) == null;
        int least = sign == null ? countOf(count.group(2)) : sign.equals("+") ? 1 : 0;
        int most = isExact ? least : sign == null ? countOf(count.group(4)) : sign.equals("?") ? 1 : Part.UNBOUNDED;
        if (least > most) {
            throw invalid("invalid repetition count(s)");
        } else if (most == 0) {
            return Part.sequence(List.of());
        }
        var repeat = new Repeat(atom, least, most);
        Part whole = Part.of(
                repeat,
                isExact ? Preference.NONE : count.group(5) == null ? Preference.LONGEST : Preference.SHORTEST,
                List.of(atom));
        if (least == 0 || !atom.needsCuts() || refersBack(atom)) {
            return whole;
        }
        // Only the last round fills the groups, and it gets what the others leave: (a+)+ gives the group one letter.
        var earlier = new Part(repeat.after(1), whole.preference(), false, false);
        return new Part(new Sequence(List.of(earlier, atom)), whole.preference(), whole.isMixed(), true);
    }

    private static boolean refersBack(Part part) {
        return part.needsCuts()
                && switch (part.form()) {
                    case Sequence(List<Part> parts) -> parts.stream().anyMatch(PartParser::refersBack);
                    case Choice(List<Part> options) -> options.stream().anyMatch(PartParser::refersBack);
                    case Repeat repeat -> refersBack(repeat.body());
                    case Group group -> refersBack(group.body());
                    default -> true;
                };
    }

    private static int countOf(String digits) {
        if (digits.isEmpty()) {
            return Part.UNBOUNDED;
        } else if (digits.length() > 3 || Integer.parseInt(digits) > MAX_COUNT) {
            throw invalid("invalid repetition count(s)");
        }
        return Integer.parseInt(digits);
    }

    private static MinitableException unbalanced() {
        return invalid("parentheses () not balanced");
    }

    private static MinitableException invalid(String cause) {
        return new SqlState("2201B").error("invalid regular expression: " + cause);
    }
}
