package io.minitable.sql.function.regex;

import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.function.regex.RegexShape.Greed;
import io.minitable.sql.function.regex.RegexShape.Piece;
import io.minitable.sql.pattern.Regular;
import io.minitable.sql.pattern.Regular.Anchor;
import io.minitable.sql.pattern.Regular.Either;
import io.minitable.sql.pattern.Regular.Group;
import io.minitable.sql.pattern.Regular.OneOf;
import io.minitable.sql.pattern.Regular.Repeat;
import io.minitable.sql.pattern.Regular.Sequence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Turns the tokens of a translated regular expression into a {@link Regular}. */
public final class RegexTree {
    private static final int MAX_COUNT = 255;
    private static final int MAX_GROUPS = 50;

    private final OneOf word;
    private final UnaryOperator<OneOf> withCases;
    private final Map<String, OneOf> sets = new HashMap<>();
    private int groups;

    private RegexTree(OneOf word, UnaryOperator<OneOf> withCases) {
        this.word = word;
        this.withCases = withCases;
    }

    /** Empty if the pattern is large, or not plainly valid. */
    public static Optional<Regular> of(List<String> tokens) {
        return of(tokens, WordBoundaries.WORD, UnaryOperator.identity());
    }

    static Optional<Regular> of(List<String> tokens, OneOf word, UnaryOperator<OneOf> withCases) {
        long opened = tokens.stream().filter(token -> token.startsWith("(")).count();
        if (tokens.size() > Regular.MAX_SIZE || opened > MAX_GROUPS || opened != Collections.frequency(tokens, ")")) {
            return Optional.empty();
        }
        try {
            return RegexShape.parse(tokens)
                    .map(shape -> new RegexTree(word, withCases).choice(shape, true, true))
                    .filter(tree -> tree.size() <= Regular.MAX_SIZE);
        } catch (Declined unclear) {
            return Optional.empty();
        }
    }

    /** The flags say that nothing of the whole pattern comes before it, or after it. */
    private Regular choice(RegexShape shape, boolean isFirst, boolean isLast) {
        List<Regular> options = shape.alternatives().stream()
                .map(pieces -> sequence(pieces, isFirst, isLast))
                .toList();
        return options.size() == 1 ? options.getFirst() : new Either(options);
    }

    /** A boundary before or after a whole word takes the character beside it: \yab is (^|\W)ab, if only the test matters. */
    private Regular sequence(List<Piece> pieces, boolean isFirst, boolean isLast) {
        boolean startsWord = isFirst && pieces.size() > 1 && isOnce(pieces.getFirst(), "\\y", "\\m");
        boolean endsWord = isLast && pieces.size() > 1 && isOnce(pieces.getLast(), "\\y", "\\M");
        List<Regular> parts = new ArrayList<>();
        for (int i = startsWord ? 1 : 0; i < pieces.size() - (endsWord ? 1 : 0); i++) {
            parts.add(repeated(pieces.get(i), isFirst && i == 0, isLast && i == pieces.size() - 1));
        }
        var inner = new Sequence(List.copyOf(parts));
        if (startsWord) {
            parts.addFirst(boundary(inner, Anchor.START));
        }
        if (endsWord) {
            parts.addLast(boundary(inner, Anchor.END));
        }
        return new Sequence(parts);
    }

    private static boolean isOnce(Piece piece, String... tokens) {
        return piece.least() == 1 && piece.most() == 1 && List.of(tokens).contains(piece.token());
    }

    private Regular boundary(Regular inner, Anchor side) {
        Declined.unless(!inner.canBeEmpty() && hasOnlyAt(side, word, inner));
        return new Either(List.of(side, word.others()));
    }

    /** Whether the first, or the last, character of every match is in a set. */
    private static boolean hasOnlyAt(Anchor side, OneOf set, Regular pattern) {
        return switch (pattern) {
            case OneOf own -> set.codePoints().enclosesAll(own.codePoints());
            case Anchor _ -> false;
            case Either(List<Regular> options) -> options.stream().allMatch(option -> hasOnlyAt(side, set, option));
            case Repeat repeat -> hasOnlyAt(side, set, repeat.body());
            case Group group -> hasOnlyAt(side, set, group.body());
            case Sequence(List<Regular> parts) -> {
                List<Regular> inward = side == Anchor.START ? parts : parts.reversed();
                long optional = inward.stream().takeWhile(Regular::canBeEmpty).count();
                yield inward.stream().limit(optional + 1).allMatch(part -> hasOnlyAt(side, set, part));
            }
        };
    }

    private Regular repeated(Piece piece, boolean isFirst, boolean isLast) {
        if (piece.least() == 1 && piece.most() == 1) {
            return atom(piece, isFirst, isLast);
        }
        boolean isUnbounded = piece.most() == RegexShape.UNBOUNDED;
        Declined.unless(
                Math.max(piece.least(), piece.most()) <= MAX_COUNT && (isUnbounded || piece.least() <= piece.most()));
        return new Repeat(
                atom(piece, false, false),
                piece.least(),
                isUnbounded ? Regular.UNBOUNDED : piece.most(),
                piece.quantifier() != Greed.SHORTEST);
    }

    private Regular atom(Piece piece, boolean isFirst, boolean isLast) {
        return switch (piece.token()) {
            case "(" -> new Group(++groups, choice(piece.group(), isFirst, isLast));
            case "(?:" -> choice(piece.group(), isFirst, isLast);
            case "^", "\\A" -> Anchor.START;
            case "$", "\\z" -> Anchor.END;
            default -> sets.computeIfAbsent(piece.token(), token -> RegexSets.of(token, withCases));
        };
    }
}
