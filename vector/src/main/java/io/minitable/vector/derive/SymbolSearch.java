package io.minitable.vector.derive;

import io.minitable.sql.pattern.ByteAutomaton;
import io.minitable.vector.block.SymbolStrings;
import io.minitable.vector.block.Symbols;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Runs a pattern's automaton on a column's {@link Symbols}, a code at a time, so that nothing is decoded. One thread uses it.
 *
 * <p>Each step waits for the one before it. So it takes a run of rows at once, and walks four parts of that side by side.
 *
 * <p>Its states are those of the automaton that it meets first, each with a twin that takes an escaped byte. All others become one
 * state, and a row that ends in that has no verdict. A state is held times 256, as the offset of its steps.
 */
final class SymbolSearch {
    enum Verdict {
        MATCHES,
        FAILS,
        UNKNOWN
    }

    private static final int MAX_STATES = 64;
    private static final int CODES = 256;

    /** Pairs of a state and its twin. The first pair is the start, and the second stands for all the states that have none. */
    private static final int PAIR = 2 * CODES;

    private static final char LOST = PAIR;
    private static final int MAX_RUN_CODES = 128 << 10;

    /** Fewer rows do not pay for the table of steps. */
    private static final int MIN_ROWS = 512;

    /** Rows that lie further apart are quicker to decode one by one. */
    private static final int MAX_GAP = 4;

    private final ByteAutomaton automaton;
    private final SymbolStrings.Cursor cursor;
    private final List<Integer> originals = new ArrayList<>(List.of(ByteAutomaton.START, -1));
    private final char[] renumbered;
    private final Verdict[] verdicts;
    private final char[] steps = new char[MAX_STATES * PAIR];

    /** Before a walk, 0 at each row's first code and all ones elsewhere. After it, the state that each code led to. */
    private char[] states = {};

    private int firstWalked;
    private int endWalked;

    SymbolSearch(ByteAutomaton automaton, SymbolStrings strings) {
        this.automaton = automaton;
        this.cursor = strings.new Cursor();
        this.renumbered = new char[automaton.stateCount()];
        fillSteps(strings.symbols());
        this.verdicts = originals.stream()
                .map(state -> state < 0 ? Verdict.UNKNOWN : automaton.accepts(state) ? Verdict.MATCHES : Verdict.FAILS)
                .toArray(Verdict[]::new);
    }

    /** Whether it is the quicker way for some rising rows. */
    static boolean suits(int[] rows) {
        return rows.length >= MIN_ROWS && rows[rows.length - 1] - rows[0] < MAX_GAP * rows.length;
    }

    /** Symbols are common and escapes rare, so the states that symbols reach are numbered first. */
    private void fillSteps(Symbols symbols) {
        Arrays.fill(steps, LOST, LOST + PAIR, LOST);
        for (int filled = 0, twins = 0; twins < originals.size(); ) {
            boolean isTwin = filled == originals.size();
            int pair = isTwin ? twins++ : filled++;
            int original = originals.get(pair);
            for (int code = 0; original >= 0 && code < CODES; code++) {
                if (isTwin) {
                    steps[pair * PAIR + CODES + code] = numberOf(automaton.step(original, (byte) code));
                } else {
                    steps[pair * PAIR + code] = code == Symbols.ESCAPE
                            ? (char) (pair * PAIR + CODES)
                            : numberOf(after(original, symbols, code));
                }
            }
        }
    }

    private int after(int from, Symbols symbols, int code) {
        int state = from;
        for (int i = 0; i < symbols.length(code); i++) {
            state = automaton.step(state, symbols.byteOf(code, i));
        }
        return state;
    }

    private char numberOf(int original) {
        if (original != ByteAutomaton.START && renumbered[original] == 0) {
            if (originals.size() == MAX_STATES) {
                return LOST;
            }
            renumbered[original] = (char) (originals.size() * PAIR);
            originals.add(original);
        }
        return renumbered[original];
    }

    Verdict verdictOf(int row) {
        if (row < firstWalked || row >= endWalked) {
            cursor.seekRun(row);
            endWalked = 0;
            if (cursor.startOf(cursor.endRow()) - cursor.startOf(row) > MAX_RUN_CODES) {
                return Verdict.UNKNOWN;
            }
            walkRows(row, cursor.endRow());
        }
        int end = cursor.startOf(row + 1);
        return verdicts[end == cursor.startOf(row) ? 0 : states[end - 1] / PAIR];
    }

    private void walkRows(int from, int to) {
        byte[] codes = cursor.load(from, to);
        int end = cursor.startOf(to);
        states = end < states.length ? states : new char[end + end / 2 + 1];
        Arrays.fill(states, cursor.startOf(from), end, Character.MAX_VALUE);
        for (int row = from; row < to; row++) {
            states[cursor.startOf(row)] = 0;
        }
        int quarter = (to - from) / 4;
        int[] parts = {
            cursor.startOf(from),
            cursor.startOf(from + quarter),
            cursor.startOf(from + 2 * quarter),
            cursor.startOf(from + 3 * quarter),
            end
        };
        int common = Math.min(
                Math.min(parts[1] - parts[0], parts[2] - parts[1]), Math.min(parts[3] - parts[2], end - parts[3]));
        walkFour(steps, codes, states, parts[0], parts[1], parts[2], parts[3], common);
        for (int part = 0; part < 4; part++) {
            walk(steps, codes, states, parts[part] + common, parts[part + 1]);
        }
        firstWalked = from;
        endWalked = to;
    }

    private static void walkFour(
            char[] steps, byte[] codes, char[] states, int first, int second, int third, int fourth, int count) {
        int mask = steps.length - 1;
        char inFirst = 0;
        char inSecond = 0;
        char inThird = 0;
        char inFourth = 0;
        for (int i = 0; i < count; i++) {
            inFirst = steps[((inFirst & states[first + i]) | (codes[first + i] & 0xFF)) & mask];
            inSecond = steps[((inSecond & states[second + i]) | (codes[second + i] & 0xFF)) & mask];
            inThird = steps[((inThird & states[third + i]) | (codes[third + i] & 0xFF)) & mask];
            inFourth = steps[((inFourth & states[fourth + i]) | (codes[fourth + i] & 0xFF)) & mask];
            states[first + i] = inFirst;
            states[second + i] = inSecond;
            states[third + i] = inThird;
            states[fourth + i] = inFourth;
        }
    }

    private static void walk(char[] steps, byte[] codes, char[] states, int from, int to) {
        char state = from == 0 ? 0 : states[from - 1];
        for (int at = from; at < to; at++) {
            state = steps[(state & states[at]) | (codes[at] & 0xFF)];
            states[at] = state;
        }
    }
}
