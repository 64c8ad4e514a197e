package io.minitable.sql.pattern;

import com.google.common.collect.Range;
import io.minitable.sql.pattern.Regular.Anchor;
import io.minitable.sql.pattern.Regular.Either;
import io.minitable.sql.pattern.Regular.Group;
import io.minitable.sql.pattern.Regular.OneOf;
import io.minitable.sql.pattern.Regular.Repeat;
import io.minitable.sql.pattern.Regular.Sequence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;

/**
 * Makes a {@link ByteAutomaton} from Lucene's deterministic automaton over characters.
 *
 * <p>An anchor takes a surrogate, which no text has. The states at the two ends of a text are found by feeding those.
 *
 * <p>A character's state is entered at the first byte that decides it, and its remaining bytes change nothing. So only a set that
 * tells non-ASCII characters apart adds states: one for é, and a few hundred for all letters.
 */
final class AutomatonBuilder {
    private static final int MAX_STATES = 4096;
    private static final int BYTE_VALUES = 256;
    private static final int CONTINUATIONS = 64;

    private final Automaton characters;

    /** The characters at which some state's step changes, in order. */
    private final int[] boundaries;

    private final int maxAnchors;
    private final List<char[]> rows = new ArrayList<>();
    private final BitSet accepting = new BitSet();
    private final Map<Integer, Integer> numbers = new HashMap<>();
    private final Deque<Integer> unfilled = new ArrayDeque<>();

    /** The states within a character, by their steps. */
    private final Map<String, Integer> partial = new HashMap<>();

    private AutomatonBuilder(Automaton characters, int maxAnchors) {
        this.characters = characters;
        this.boundaries = characters.getStartPoints();
        this.maxAnchors = maxAnchors;
    }

    static Optional<ByteAutomaton> build(Regular pattern) {
        if (pattern.size() > Regular.MAX_SIZE) {
            return Optional.empty();
        }
        try {
            Automaton search = Operations.concatenate(List.of(Automata.makeAnyString(), automatonOf(pattern)));
            // Lucene counts states as its work, but each costs as much as the sets have ranges.
            int work = Operations.DEFAULT_DETERMINIZE_WORK_LIMIT * 16 / Math.max(64, search.getStartPoints().length);
            Automaton characters = Operations.determinize(search, work);
            // Only the empty text can have its end before its start, as in $^.
            return new AutomatonBuilder(characters, pattern.size())
                    .overBytes()
                    .filter(built -> built.matches(new byte[0], 0, 0) == pattern.canBeEmpty());
        } catch (TooComplexToDeterminizeException tooMany) {
            return Optional.empty();
        }
    }

    private static int markOf(Anchor anchor) {
        return anchor == Anchor.START ? Character.MIN_SURROGATE : Character.MAX_SURROGATE;
    }

    private static Automaton automatonOf(Regular pattern) {
        return switch (pattern) {
            // Lucene's repeat of nothing lacks the empty text, so an empty set takes a surrogate that is never fed.
            case OneOf set when set.codePoints().isEmpty() -> Automata.makeChar(Character.MIN_SURROGATE + 1);
            case OneOf set ->
                Automata.makeCharClass(
                        set.codePoints().asRanges().stream()
                                .mapToInt(Range::lowerEndpoint)
                                .toArray(),
                        set.codePoints().asRanges().stream()
                                .mapToInt(range -> range.upperEndpoint() - 1)
                                .toArray());
            case Anchor anchor -> Automata.makeChar(markOf(anchor));
            case Sequence(List<Regular> parts) ->
                parts.isEmpty() ? Automata.makeEmptyString() : Operations.concatenate(automataOf(parts));
            case Either(List<Regular> options) -> Operations.union(automataOf(options));
            case Repeat(Regular body, int least, int most, var _) -> {
                Automaton once = automatonOf(body);
                yield most == Regular.UNBOUNDED ? Operations.repeat(once, least) : Operations.repeat(once, least, most);
            }
            case Group group -> automatonOf(group.body());
        };
    }

    private static List<Automaton> automataOf(List<Regular> patterns) {
        return patterns.stream().map(AutomatonBuilder::automatonOf).toList();
    }

    private Optional<ByteAutomaton> overBytes() {
        IntStream.rangeClosed(ByteAutomaton.START, ByteAutomaton.FAILED).forEach(_ -> newState());
        accepting.set(ByteAutomaton.MATCHED);
        fill(ByteAutomaton.START, after(Anchor.START, 0));
        while (!unfilled.isEmpty() && rows.size() <= MAX_STATES) {
            int state = unfilled.remove();
            fill(numberOf(state), state);
        }
        if (rows.size() > MAX_STATES) {
            return Optional.empty();
        }
        return Optional.of(new ByteAutomaton(
                rows, state -> accepting.get(state) ? ByteAutomaton.Finding.FOUND : ByteAutomaton.Finding.NOTHING));
    }

    /** Once there is a match, nothing undoes it. */
    private int step(int state, int character) {
        return characters.isAccept(state) ? state : characters.step(state, character);
    }

    /** Several anchors may hold at one place, as in ^(^a). */
    private int after(Anchor anchor, int from) {
        int state = from;
        for (int i = 0; i < maxAnchors; i++) {
            state = step(state, markOf(anchor));
        }
        return state;
    }

    /** A state that no byte leaves yet. */
    private int newState() {
        char[] row = new char[BYTE_VALUES];
        Arrays.fill(row, (char) rows.size());
        rows.add(row);
        return rows.size() - 1;
    }

    private int numberOf(int state) {
        return characters.isAccept(state)
                ? ByteAutomaton.MATCHED
                : numbers.computeIfAbsent(state, _ -> {
                    if (isHopeless(state)) {
                        return ByteAutomaton.FAILED;
                    }
                    unfilled.add(state);
                    return newState();
                });
    }

    private boolean isHopeless(int state) {
        return !characters.isAccept(after(Anchor.END, state))
                && OneOf.ANY.codePoints().asRanges().stream()
                        .allMatch(
                                range -> commonStep(state, range.lowerEndpoint(), range.upperEndpoint() - 1) == state);
    }

    /** The state to which all the characters of a range lead, or -1. */
    private int commonStep(int state, int first, int last) {
        int common = step(state, first);
        int found = Arrays.binarySearch(boundaries, first);
        for (int i = found < 0 ? ~found : found + 1; i < boundaries.length && boundaries[i] <= last; i++) {
            if (step(state, boundaries[i]) != common) {
                return -1;
            }
        }
        return common;
    }

    private void fill(int number, int state) {
        accepting.set(number, characters.isAccept(after(Anchor.END, state)));
        char[] row = rows.get(number);
        for (int ascii = 0; ascii < 0x80; ascii++) {
            row[ascii] = (char) numberOf(step(state, ascii));
        }
        for (int lead = 0xC2; lead <= 0xF4; lead++) {
            int missingBytes = lead < 0xE0 ? 1 : lead < 0xF0 ? 2 : 3;
            row[lead] = (char) within(state, lead & (0x3F >> missingBytes), missingBytes);
        }
    }

    /** The state after the first bytes of a character, which have given these bits of it. */
    private int within(int state, int bits, int missingBytes) {
        int first = bits << (6 * missingBytes);
        int last = Math.min(first + (1 << (6 * missingBytes)) - 1, Character.MAX_CODE_POINT);
        // What valid UTF-8 cannot spell with these bytes must not make them undecided.
        int low = missingBytes == 3 ? Math.max(first, Character.MIN_SUPPLEMENTARY_CODE_POINT) : first;
        int high = last == Character.MAX_SURROGATE ? Character.MIN_SURROGATE - 1 : last;
        if (low > high) {
            return ByteAutomaton.FAILED;
        }
        int common = commonStep(state, low, high);
        if (common >= 0) {
            return numberOf(common);
        }
        char[] steps = new char[CONTINUATIONS];
        for (int next = 0; next < CONTINUATIONS; next++) {
            int start = (bits * CONTINUATIONS + next) << (6 * (missingBytes - 1));
            steps[next] = (char)
                    (start < low || start > high
                            ? ByteAutomaton.FAILED
                            : within(state, bits * CONTINUATIONS + next, missingBytes - 1));
        }
        return partial.computeIfAbsent(new String(steps), _ -> {
            int added = newState();
            System.arraycopy(steps, 0, rows.get(added), 0x80, CONTINUATIONS);
            return added;
        });
    }
}
