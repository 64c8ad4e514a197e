package io.minitable.sql.pattern;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.function.UnaryOperator;

/** A pattern that may match anywhere in a text. {@code LIKE 'a%'} is the sequence of {@link Anchor#START} and the set of a. */
public sealed interface Regular {
    int UNBOUNDED = -1;

    /** The most characters and anchors that a pattern may have once its counts are written out. */
    int MAX_SIZE = 1000;

    /** One character of a set. */
    record OneOf(ImmutableRangeSet<Integer> codePoints) implements Regular {
        /** Surrogates are no characters. */
        public static final OneOf ANY = new OneOf(ImmutableRangeSet.unionOf(List.of(
                range(0, Character.MIN_SURROGATE - 1), range(Character.MAX_SURROGATE + 1, Character.MAX_CODE_POINT))));

        public static OneOf of(int codePoint) {
            return new OneOf(ImmutableRangeSet.of(range(codePoint, codePoint)));
        }

        /** Every range is open at its end, so that neighbours merge. */
        public static Range<Integer> range(int first, int last) {
            return Range.closedOpen(first, last + 1);
        }

        public OneOf others() {
            return new OneOf(ANY.codePoints.difference(codePoints));
        }
    }

    record Sequence(List<Regular> parts) implements Regular {}

    /** An earlier option is preferred. */
    record Either(List<Regular> options) implements Regular {}

    record Repeat(Regular body, int least, int most, boolean isGreedy) implements Regular {}

    /** Groups are numbered from 1. */
    record Group(int number, Regular body) implements Regular {}

    enum Anchor implements Regular {
        START,
        END
    }

    /** Any size over {@link #MAX_SIZE} is given as one more than that. */
    default int size() {
        return Math.min(
                MAX_SIZE + 1,
                switch (this) {
                    case OneOf _, Anchor _ -> 1;
                    case Sequence(List<Regular> parts) ->
                        Math.max(1, parts.stream().mapToInt(Regular::size).sum());
                    case Either(List<Regular> options) ->
                        options.stream().mapToInt(Regular::size).sum();
                    case Repeat repeat -> repeat.body.size() * Math.max(repeat.least + 1, repeat.most);
                    case Group group -> group.body.size();
                });
    }

    /** Whether it can match without taking a character. */
    default boolean canBeEmpty() {
        return switch (this) {
            case OneOf _ -> false;
            case Anchor _ -> true;
            case Sequence(List<Regular> parts) -> parts.stream().allMatch(Regular::canBeEmpty);
            case Either(List<Regular> options) -> options.stream().anyMatch(Regular::canBeEmpty);
            case Repeat repeat -> repeat.least == 0 || repeat.body.canBeEmpty();
            case Group group -> group.body.canBeEmpty();
        };
    }

    default Regular withSets(UnaryOperator<OneOf> mapper) {
        return switch (this) {
            case OneOf set -> mapper.apply(set);
            case Anchor anchor -> anchor;
            case Sequence(List<Regular> parts) ->
                new Sequence(parts.stream().map(part -> part.withSets(mapper)).toList());
            case Either(List<Regular> options) ->
                new Either(
                        options.stream().map(option -> option.withSets(mapper)).toList());
            case Repeat(Regular body, int least, int most, boolean isGreedy) ->
                new Repeat(body.withSets(mapper), least, most, isGreedy);
            case Group(int number, Regular body) -> new Group(number, body.withSets(mapper));
        };
    }

    /** A {@code LIKE} pattern, unless it is too long or ends in the middle of an escape. */
    static Optional<Regular> ofLike(String pattern) {
        if (pattern.length() > MAX_SIZE) {
            return Optional.empty();
        }
        Regular anyText = new Repeat(OneOf.ANY, 0, UNBOUNDED, true);
        List<Regular> parts = new ArrayList<>(List.of(Anchor.START));
        for (PrimitiveIterator.OfInt rest = pattern.codePoints().iterator(); rest.hasNext(); ) {
            int next = rest.nextInt();
            if (next == '\\' && !rest.hasNext()) {
                return Optional.empty();
            }
            parts.add(next == '%' ? anyText : next == '_' ? OneOf.ANY : OneOf.of(next == '\\' ? rest.nextInt() : next));
        }
        // Without its last wildcard, the automaton stops at the match.
        if (parts.getLast().equals(anyText)) {
            parts.removeLast();
        } else {
            parts.add(Anchor.END);
        }
        return Optional.of(new Sequence(parts));
    }
}
