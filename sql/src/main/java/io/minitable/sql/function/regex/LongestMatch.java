package io.minitable.sql.function.regex;

import io.minitable.core.MinitableException;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Nesting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Arranges a translated regular expression so that its first match is also its longest, or refuses it. */
public final class LongestMatch {
    /** The checks here compare parts pairwise. */
    private static final int MAX_TOKENS = 1000;

    private static final Pattern QUANTIFIER = Pattern.compile("(?:[*+?]|\\{[0-9,]+\\})\\??");
    private static final Pattern LITERAL = Pattern.compile("[^.^$|()\\[*+?]|\\\\\\W|\\[\\pL{2}\\]", Pattern.DOTALL);
    private static final List<String> PROBES = IntStream.concat(IntStream.range(1, 128), "éÉ例\u2003€".codePoints())
            .mapToObj(Character::toString)
            .toList();

    private static final int MAX_REMEMBERED = 256;

    /** The checks take about a millisecond, and dashboards repeat their patterns. */
    private static final Map<Request, List<String>> ACCEPTED = new ConcurrentHashMap<>();

    private record Request(List<String> tokens, boolean byLine) {}

    private LongestMatch() {}

    public static List<String> arranged(List<String> tokens, boolean byLine) {
        Request request = new Request(List.copyOf(tokens), byLine);
        List<String> arranged = ACCEPTED.get(request);
        if (arranged == null) {
            arranged = arrange(request.tokens());
            verify(arranged, byLine);
            if (ACCEPTED.size() >= MAX_REMEMBERED) {
                ACCEPTED.clear();
            }
            ACCEPTED.put(request, arranged);
        }
        return arranged;
    }

    private static List<String> arrange(List<String> tokens) {
        if (tokens.size() > MAX_TOKENS) {
            throw refusal("has more than " + MAX_TOKENS + " parts", "Test with ~ instead, or shorten it.");
        }
        refuseMixedGreed(tokens);
        refuseStolenStart(tokens);
        refuseUnclearRepeats(tokens);
        Deque<List<List<String>>> open = new ArrayDeque<>();
        open.push(newGroup());
        for (String token : tokens) {
            if (token.equals("|")) {
                open.getFirst().add(new ArrayList<>());
            } else if (token.equals(")") && open.size() > 1) {
                List<String> inside = ordered(open.pop());
                open.getFirst().getLast().addAll(inside);
                open.getFirst().getLast().add(token);
            } else {
                open.getFirst().getLast().add(token);
                if (token.startsWith("(") && open.size() < Nesting.MAX_DEPTH) {
                    open.push(newGroup());
                }
            }
        }
        return open.size() == 1 ? ordered(open.pop()) : tokens;
    }

    /** The rules in {@link #arrange} name the usual causes. This finds any other. */
    private static void verify(List<String> tokens, boolean byLine) {
        if (tokens.stream().filter(token -> token.startsWith("(")).count() > Nesting.MAX_DEPTH) {
            throw refusal("has more than " + Nesting.MAX_DEPTH + " groups", "Test with ~ instead, or shorten it.");
        }
        Map<String, BitSet> classes = RegexAlphabet.classes(tokens, byLine);
        MatchRace race = new MatchRace(token -> classes.getOrDefault(token, new BitSet()), byLine);
        if (!RegexShape.parse(tokens).map(race::agrees).orElse(true)) {
            throw refusal("has optional parts that compete for the same text", "Put fixed text between them.");
        }
    }

    private static List<List<String>> newGroup() {
        return new ArrayList<>(List.of(new ArrayList<>()));
    }

    /** In PostgreSQL the first quantifier makes the whole match greedy or lazy. Ending at {@code $} leaves no choice. */
    private static void refuseMixedGreed(List<String> tokens) {
        List<Boolean> lazy = tokens.stream()
                .filter(token -> QUANTIFIER.matcher(token).matches() && !token.matches("\\{[0-9]+\\}\\??"))
                .map(token -> token.length() > 1 && token.endsWith("?"))
                .toList();
        if (lazy.contains(true)
                && (lazy.contains(false) || tokens.contains("|"))
                && !tokens.getLast().equals("$")) {
            throw refusal("mixes greedy and non-greedy parts", "Use a negated set such as [^/]* in place of .*?");
        }
    }

    /** Plain words go longest first. Other alternatives must be unable to start on the same text. */
    private static List<String> ordered(List<List<String>> alternatives) {
        if (alternatives.stream().flatMap(List::stream).allMatch(LongestMatch::isLiteral)) {
            alternatives.sort(Comparator.<List<String>>comparingInt(List::size).reversed());
        } else {
            for (int later = 1; later < alternatives.size(); later++) {
                for (List<String> earlier : alternatives.subList(0, later)) {
                    if (!firstIsNeverShorter(ungrouped(earlier), ungrouped(alternatives.get(later)))) {
                        throw refusal(
                                "has alternatives that can match at the same place", "Make them start differently.");
                    }
                }
            }
        }
        return alternatives.stream()
                .flatMap(each -> Stream.concat(Stream.of("|"), each.stream()))
                .skip(1)
                .toList();
    }

    /** In {@code a*(ab)?} the repetition takes the start of the group, and RE2 then does without the group. */
    private static void refuseStolenStart(List<String> tokens) {
        for (int open = 2; open + 1 < tokens.size() && !tokens.getLast().equals("$"); open++) {
            if (!tokens.get(open).startsWith("(") || !offersChoice(tokens, open)) {
                continue;
            }
            String repeated = tokens.get(open - 2);
            boolean afterRepetition = QUANTIFIER.matcher(tokens.get(open - 1)).matches()
                    && isRequired(tokens.subList(0, open - 1), open - 2);
            boolean steals = afterRepetition
                    ? starts(tokens, open).anyMatch(start -> overlap(repeated, start))
                    : tokens.get(open - 1).equals(")")
                            && tokens.subList(0, open).contains("|");
            if (steals) {
                throw refusal(
                        "has a part that can take the start of the optional group after it",
                        "Put fixed text between them.");
            }
        }
    }

    /** Rounds of a group of varying length are cut at the same places only if a delimiter starts or ends each. */
    private static void refuseUnclearRepeats(List<String> tokens) {
        Deque<Integer> opens = new ArrayDeque<>();
        for (int index = 0; index + 1 < tokens.size(); index++) {
            if (tokens.get(index).startsWith("(")) {
                opens.push(index);
            } else if (tokens.get(index).equals(")") && !opens.isEmpty()) {
                List<String> inside = tokens.subList(opens.pop() + 1, index);
                boolean repeats = tokens.get(index + 1).matches("[*+].*|\\{[0-9].*");
                if (repeats
                        && inside.stream().anyMatch(token -> token.matches("[|*+?].*|\\{[0-9].*"))
                        && !isDelimiter(inside, 0)
                        && !isDelimiter(inside, inside.size() - 1)) {
                    throw refusal(
                            "repeats a group of varying length",
                            "Start or end the group with a character that it has nowhere else.");
                }
            }
        }
    }

    private static boolean isDelimiter(List<String> group, int place) {
        boolean once = place + 1 >= group.size()
                || !QUANTIFIER.matcher(group.get(place + 1)).matches();
        return once
                && !group.contains("|")
                && isRequired(group, place)
                && isLiteral(group.get(place))
                && IntStream.range(0, group.size())
                        .noneMatch(other -> other != place
                                && isRequired(List.of(group.get(other)), 0)
                                && overlap(group.get(place), group.get(other)));
    }

    /** The first token of each alternative of a group. */
    private static Stream<String> starts(List<String> tokens, int open) {
        return IntStream.range(open, tokens.size() - 1)
                .takeWhile(index -> !tokens.get(index).equals(")"))
                .filter(index -> index == open || tokens.get(index).equals("|"))
                .mapToObj(index -> tokens.get(index + 1));
    }

    private static boolean offersChoice(List<String> tokens, int open) {
        int close = open + tokens.subList(open, tokens.size()).indexOf(")");
        return close > open
                && (tokens.subList(open, close).contains("|")
                        || (close + 1 < tokens.size()
                                && QUANTIFIER.matcher(tokens.get(close + 1)).matches()));
    }

    private static List<String> ungrouped(List<String> tokens) {
        boolean group = !tokens.isEmpty()
                && tokens.getFirst().startsWith("(")
                && tokens.indexOf(")") == tokens.size() - 1
                && !tokens.contains("|");
        return group ? tokens.subList(1, tokens.size() - 1) : tokens;
    }

    private static boolean isLiteral(String token) {
        return LITERAL.matcher(token).matches();
    }

    private static boolean firstIsNeverShorter(List<String> first, List<String> second) {
        if (second.isEmpty()
                || isAnchor(first)
                || isAnchor(second)
                || (!first.isEmpty() && first.getLast().equals("$"))) {
            return true;
        }
        boolean anchored = !first.isEmpty() && first.getFirst().equals("^");
        int left = anchored ? 1 : 0;
        int right = second.getFirst().equals("^") ? 1 : 0;
        for (; isRequired(first, left) && isRequired(second, right); left++, right++) {
            if (!overlap(first.get(left), second.get(right))) {
                return true;
            }
        }
        boolean trimsBothEnds = anchored
                && second.getLast().equals("$")
                && first.subList(1, first.size()).equals(second.subList(0, second.size() - 1));
        return right == second.size() || trimsBothEnds;
    }

    private static boolean isAnchor(List<String> alternative) {
        return alternative.equals(List.of("$")) || alternative.equals(List.of("^"));
    }

    /** Whether this token takes exactly the next character, whatever follows. */
    private static boolean isRequired(List<String> tokens, int index) {
        if (index >= tokens.size()
                || tokens.get(index).matches("[()^$|].*")
                || QUANTIFIER.matcher(tokens.get(index)).matches()) {
            return false;
        }
        return index + 1 == tokens.size() || !tokens.get(index + 1).matches("[*?].*|\\{0.*");
    }

    private static boolean overlap(String first, String second) {
        try {
            Pattern left = Pattern.compile(first, Pattern.DOTALL);
            Pattern right = Pattern.compile(second, Pattern.DOTALL);
            return (first + second).contains("[:")
                    || Stream.concat(
                                    PROBES.stream(),
                                    (first + second).codePoints().mapToObj(Character::toString))
                            .anyMatch(probe -> left.matcher(probe).matches()
                                    && right.matcher(probe).matches());
        } catch (PatternSyntaxException unknownToJava) {
            return true;
        }
    }

    private static MinitableException refusal(String reason, String hint) {
        return Errors.unsupported("using the match of a regular expression that " + reason, hint);
    }
}
