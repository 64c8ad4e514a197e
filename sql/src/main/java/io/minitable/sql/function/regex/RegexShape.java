package io.minitable.sql.function.regex;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The structure of a translated regular expression: alternatives, each a sequence of quantified pieces. */
public record RegexShape(List<List<Piece>> alternatives) {
    static final int UNBOUNDED = -1;

    private static final Pattern QUANTIFIER = Pattern.compile("(?:[*+?]|\\{([0-9]{1,4})(,([0-9]{0,4}))?\\})(\\?)?");

    enum Greed {
        NONE,
        LONGEST,
        SHORTEST
    }

    /** A token that takes one character, an anchor, or the opening of {@code group}, with its quantifier. */
    record Piece(String token, RegexShape group, int least, int most, Greed quantifier) {
        boolean isGroup() {
            return token.startsWith("(");
        }

        /** Whether it is an anchor or a word boundary, which take no character. */
        boolean isConstraint() {
            return token.matches("[$^]|\\\\[AzymM]");
        }

        boolean captures() {
            return token.equals("(") || group.pieces().anyMatch(Piece::captures);
        }

        Greed greed() {
            return quantifier == Greed.NONE ? group.greed() : quantifier;
        }

        /** With a non-greedy part, the two differ on whether such a group took empty text or no part at all. */
        boolean isUnclearWhenEmpty() {
            return least == 0 && captures() && group.canBeEmpty() && greeds().anyMatch(Greed.SHORTEST::equals);
        }

        /** PostgreSQL gives such a group the shortest text that fits, where RE2 lets its greedy parts decide. */
        boolean isLazyAroundGreedy() {
            return quantifier == Greed.SHORTEST && greeds().anyMatch(Greed.LONGEST::equals);
        }

        /** The preferences of this piece and of all inside it. */
        Stream<Greed> greeds() {
            return Stream.concat(Stream.of(greed()), group.pieces().flatMap(Piece::greeds))
                    .filter(greed -> greed != Greed.NONE);
        }
    }

    /** Empty if the pattern is malformed, which the engine reports. */
    public static Optional<RegexShape> parse(List<String> tokens) {
        List<String> rest = new ArrayList<>(tokens.reversed());
        RegexShape shape = alternatives(rest);
        return rest.isEmpty() ? Optional.of(shape) : Optional.empty();
    }

    static RegexShape of(List<Piece> sequence) {
        return new RegexShape(List.of(sequence));
    }

    Stream<Piece> pieces() {
        return alternatives.stream().flatMap(List::stream);
    }

    /** How many sets of all letters, or of hundreds of ranges, it has once its counted repeats are written out. */
    public double wideSets() {
        return pieces().mapToDouble(piece -> Math.max(1, Math.max(piece.least(), piece.most()))
                        * (piece.token().contains("\\pL") || piece.token().length() > 500
                                ? 1
                                : piece.group().wideSets()))
                .sum();
    }

    /** Some runs of plain characters that every match contains, if case matters. */
    public List<String> requiredWords() {
        if (alternatives.size() > 1) {
            return List.of();
        }
        String spaced = pieces().map(piece ->
                        piece.least() == 1 && piece.most() == 1 && piece.token().matches("[\\w/=-]")
                                ? piece.token()
                                : " ")
                .collect(Collectors.joining());
        return Splitter.on(' ').omitEmptyStrings().splitToList(spaced);
    }

    public boolean canBeEmpty() {
        return alternatives.stream()
                .anyMatch(sequence -> sequence.stream()
                        .allMatch(piece -> piece.least() == 0
                                || piece.isConstraint()
                                || piece.group().canBeEmpty()));
    }

    /** In PostgreSQL a choice prefers the longest match, and a sequence what its first piece with a preference does. */
    Greed greed() {
        return alternatives.size() > 1
                ? Greed.LONGEST
                : pieces().map(Piece::greed)
                        .filter(greed -> greed != Greed.NONE)
                        .findFirst()
                        .orElse(Greed.NONE);
    }

    /** Takes tokens from the end of {@code rest}, up to a closing parenthesis. */
    private static RegexShape alternatives(List<String> rest) {
        List<List<Piece>> alternatives = new ArrayList<>(List.of(new ArrayList<>()));
        while (!rest.isEmpty() && !rest.getLast().equals(")")) {
            String token = rest.removeLast();
            if (token.equals("|")) {
                alternatives.add(new ArrayList<>());
            } else {
                RegexShape group = token.startsWith("(") ? alternatives(rest) : new RegexShape(List.of());
                if (token.startsWith("(") && !rest.isEmpty()) {
                    rest.removeLast();
                }
                alternatives.getLast().add(quantified(token, group, rest));
            }
        }
        return new RegexShape(alternatives);
    }

    private static Piece quantified(String token, RegexShape group, List<String> rest) {
        Matcher count = QUANTIFIER.matcher(rest.isEmpty() ? "" : rest.getLast());
        if (!count.matches()) {
            return new Piece(token, group, 1, 1, Greed.NONE);
        }
        char sign = rest.removeLast().charAt(0);
        Greed greed = count.group(4) == null ? Greed.LONGEST : Greed.SHORTEST;
        if (sign != '{') {
            return new Piece(token, group, sign == '+' ? 1 : 0, sign == '?' ? 1 : UNBOUNDED, greed);
        }
        int least = Integer.parseInt(count.group(1));
        return count.group(2) == null
                ? new Piece(token, group, least, least, Greed.NONE)
                : new Piece(
                        token,
                        group,
                        least,
                        count.group(3).isEmpty() ? UNBOUNDED : Integer.parseInt(count.group(3)),
                        greed);
    }
}
