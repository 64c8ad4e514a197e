package io.minitable.sql.pattern;

import com.google.common.primitives.Chars;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Finds a match, or a part, of a text with one look-up for each byte of its UTF-8. Any thread may use it. */
public final class ByteAutomaton {
    public static final int START = 0;

    /** In the automaton of a pattern, no byte leads out of these two. */
    static final int MATCHED = 1;

    static final int FAILED = 2;

    /** What a state says of a text that ends in it. */
    public enum Finding {
        NOTHING,
        /** The part has begun. */
        BEGUN,
        /** There is a match, or the part has ended. */
        FOUND,
        /** The automaton has given up. */
        UNKNOWN
    }

    /** A state, which equals any other that behaves like it. */
    public interface State {
        State after(byte next);

        Finding finding();
    }

    private final char[] steps;
    private final Finding[] findings;

    /** Each state has a row of 256 steps. */
    ByteAutomaton(List<char[]> rows, IntFunction<Finding> findings) {
        this.steps = Chars.concat(rows.toArray(char[][]::new));
        this.findings = IntStream.range(0, rows.size()).mapToObj(findings).toArray(Finding[]::new);
    }

    /** Empty if it would have too many states. */
    public static Optional<ByteAutomaton> of(Regular pattern) {
        return AutomatonBuilder.build(pattern);
    }

    /** The table of all the states that follow from one. They must be few. */
    public static ByteAutomaton from(State start) {
        List<State> states = new ArrayList<>(List.of(start));
        Map<State, Integer> numbers = new HashMap<>(Map.of(start, START));
        List<char[]> rows = new ArrayList<>();
        while (rows.size() < states.size()) {
            char[] row = new char[1 << Byte.SIZE];
            for (int next = 0; next < row.length; next++) {
                State target = states.get(rows.size()).after((byte) next);
                row[next] = (char) (int) numbers.computeIfAbsent(target, _ -> states.size());
                if (row[next] == states.size()) {
                    states.add(target);
                }
            }
            rows.add(row);
        }
        return new ByteAutomaton(rows, state -> states.get(state).finding());
    }

    public int stateCount() {
        return findings.length;
    }

    public int step(int state, byte next) {
        return steps[(state << Byte.SIZE) | (next & 0xFF)];
    }

    public Finding findingOf(int state) {
        return findings[state];
    }

    /** Runs the automaton of a pattern. */
    public boolean matches(byte[] text, int from, int to) {
        int state = START;
        for (int at = from; at < to && state != MATCHED && state != FAILED; at++) {
            state = step(state, text[at]);
        }
        return findings[state] == Finding.FOUND;
    }

    public int sizeBytes() {
        return Character.BYTES * steps.length;
    }
}
