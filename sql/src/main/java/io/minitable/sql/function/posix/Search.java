package io.minitable.sql.function.posix;

import io.minitable.sql.function.posix.Part.BackReference;
import io.minitable.sql.function.posix.Part.Choice;
import io.minitable.sql.function.posix.Part.Group;
import io.minitable.sql.function.posix.Part.Preference;
import io.minitable.sql.function.posix.Part.Repeat;
import io.minitable.sql.function.posix.Part.Sequence;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the matches of a pattern in one text, one after another. Places count code points from 0, and group 0 is the whole match. */
public final class Search {
    private static final int UNSET = -1;

    private final PosixPattern pattern;
    private final int[] text;
    private final Places places;
    private final BigInteger starts;

    /** The start and the end of each group. */
    private int[] spans = {};

    private int next;

    /** No match starts before {@code from}, but a lookbehind sees what is there. */
    public Search(PosixPattern pattern, String text, int from) {
        this.pattern = pattern;
        this.text = text.codePoints().toArray();
        this.places = new Places(this.text);
        this.starts = places.starts(pattern.whole);
        this.next = from;
    }

    public boolean find() {
        spans = new int[2 * (pattern.groups() + 1)];
        Arrays.fill(spans, UNSET);
        for (; next <= text.length; next++) {
            if (starts.testBit(next)
                    && anyOf(
                            endsOf(pattern.whole, next),
                            pattern.whole,
                            end -> cut(pattern.whole, next, end) && set(0, next, end))) {
                next = Math.max(end(0), next + 1);
                return true;
            }
        }
        return false;
    }

    /** Negative if the group took no part in the match. */
    public int start(int group) {
        return spans[2 * group];
    }

    public int end(int group) {
        return spans[2 * group + 1];
    }

    public @Nullable String group(int group) {
        return start(group) == UNSET ? null : text(start(group), end(group));
    }

    public String text(int from, int to) {
        return new String(text, from, to - from);
    }

    public int length() {
        return text.length;
    }

    private boolean set(int group, int start, int end) {
        spans[2 * group] = start;
        spans[2 * group + 1] = end;
        return true;
    }

    private BigInteger endsOf(Part part, int start) {
        return places.across(part.form(), Places.only(start), true);
    }

    private static int preferred(BigInteger ends, Part part) {
        return part.preference() == Preference.SHORTEST ? ends.getLowestSetBit() : ends.bitLength() - 1;
    }

    /** Tries the ends in the order that the part prefers. Only a back reference can make the first fail. */
    private boolean anyOf(BigInteger ends, Part part, IntPredicate fits) {
        for (BigInteger left = ends; left.signum() != 0; left = left.clearBit(preferred(left, part))) {
            int[] before = spans.clone();
            places.spend();
            if (fits.test(preferred(left, part))) {
                return true;
            }
            spans = before;
        }
        return false;
    }

    /** Sets the groups of a part that can match from the start to the end. Returns whether its back references hold. */
    private boolean cut(Part part, int start, int end) {
        return !part.needsCuts()
                || switch (part.form()) {
                    case Group group -> cut(group.body(), start, end) && set(group.number(), start, end);
                    case Sequence(List<Part> parts) -> cut(parts, start, end);
                    case Repeat repeat -> cut(repeat, start, end);
                    case Choice(List<Part> options) ->
                        options.stream()
                                .anyMatch(option -> anyOf(
                                        endsOf(option, start).and(Places.only(end)),
                                        option,
                                        _ -> cut(option, start, end)));
                    case BackReference(int number) ->
                        start(number) != UNSET
                                && end - start == end(number) - start(number)
                                && pattern.isRepeat.test(text(start, end), group(number));
                    default -> true;
                };
    }

    private boolean cut(List<Part> parts, int start, int end) {
        if (parts.stream().noneMatch(Part::needsCuts)) {
            return true;
        }
        Part first = parts.getFirst();
        List<Part> rest = parts.subList(1, parts.size());
        BigInteger meetings = endsOf(first, start).and(places.across(new Sequence(rest), Places.only(end), false));
        return anyOf(meetings, first, middle -> cut(first, start, middle) && cut(rest, middle, end));
    }

    /** A round that is being tried, with the lengths that are left for it. */
    private record Round(int start, BigInteger lengths) {}

    /** Each round takes what its body prefers, but not nothing. The groups are the last one's. */
    private boolean cut(Repeat repeat, int start, int end) {
        Part body = repeat.body();
        if (start == end) {
            return (repeat.least() == 0 && body.preference() == Preference.SHORTEST)
                    || anyOf(endsOf(body, start).and(Places.only(end)), body, _ -> cut(body, start, end))
                    || repeat.least() == 0;
        }
        int[] before = spans;
        Map<Integer, BigInteger> startsOfRest = new HashMap<>();
        Deque<Round> rounds = new ArrayDeque<>();
        IntConsumer begin = place -> {
            Repeat rest = repeat.after(rounds.size() + 1);
            BigInteger allowed = startsOfRest.computeIfAbsent(
                    rest.most() == Part.UNBOUNDED ? rest.least() : rest.most(),
                    _ -> places.across(rest, Places.only(end), false));
            rounds.push(new Round(
                    place, endsOf(body, place).and(allowed).clearBit(place).shiftRight(place)));
        };
        begin.accept(start);
        while (!rounds.isEmpty()) {
            Round round = rounds.pop();
            if (round.lengths.signum() != 0) {
                int length = preferred(round.lengths, body);
                rounds.push(new Round(round.start, round.lengths.clearBit(length)));
                spans = before.clone();
                places.spend();
                if (cut(body, round.start, round.start + length)) {
                    if (round.start + length == end) {
                        return true;
                    }
                    begin.accept(round.start + length);
                }
            }
        }
        return false;
    }
}
