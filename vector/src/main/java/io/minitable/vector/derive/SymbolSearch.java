package io.minitable.vector.derive;

import io.minitable.sql.pattern.ByteAutomaton;
import io.minitable.vector.block.SymbolStrings;
import io.minitable.vector.block.Symbols;
import java.util.Arrays;

/**
 * Runs an automaton on a column's {@link Symbols}, a code at a time, so that nothing is decoded. One thread uses it.
 *
 * <p>Each step waits for the one before it. So if most rows are wanted it takes a run of them at once, and walks four parts of that side by
 * side. A step is worked out when a row first needs it. Until then it leads to {@link #LOST}, and such a row is walked again by itself.
 *
 * <p>A state's high byte is its number, which says where its steps are, and its low byte is its finding. Each even state has an odd
 * twin that takes an escaped byte.
 */
final class SymbolSearch {
    /** The findings, in the order in which they follow each other within a row. */
    static final int NOTHING = 0;

    static final int BEGUN = 1;
    static final int FOUND = 2;
    static final int UNKNOWN = 3;

    private static final int CODES = 256;
    private static final int PAIR = 2 * CODES;
    private static final int MAX_PAIRS = 128;
    private static final char NUMBER = 0xFF00;
    private static final char LOST = PAIR | UNKNOWN;
    private static final int MAX_RUN_CODES = 128 << 10;

    /** Rows that lie further apart are quicker to walk one by one. */
    private static final int MAX_GAP = 4;

    private final ByteAutomaton automaton;
    private final Symbols symbols;
    private final SymbolStrings.Cursor cursor;
    private final boolean walksRuns;

    /** For each pair of states, the automaton's. The first is the start, and the second is {@link #LOST}. */
    private final int[] originals = new int[MAX_PAIRS];

    private final char[] renumbered;
    private int pairCount = 2;

    /** Its length is a power of two. */
    private char[] steps = new char[2 * PAIR];

    /** For each code, the state that it led to. Before a run is walked, 0 at each row's first code and {@link #NUMBER} elsewhere. */
    private char[] states = {};

    private int firstWalked;
    private int endWalked;

    /** The last row's codes lie from {@link #start} to {@link #end}. */
    byte[] codes = {};

    int start;
    int end;

    /** It will be asked about these rows, which rise. */
    SymbolSearch(ByteAutomaton automaton, SymbolStrings strings, int[] rows) {
        this.automaton = automaton;
        this.symbols = strings.symbols();
        this.cursor = strings.new Cursor();
        this.walksRuns = rows.length > MAX_GAP && rows[rows.length - 1] - rows[0] < MAX_GAP * rows.length;
        this.renumbered = new char[automaton.stateCount()];
        Arrays.fill(steps, LOST);
    }

    /** Walks a row, and returns the finding at its end. */
    int search(int row) {
        if ((row < firstWalked || row >= endWalked) && !load(row)) {
            return walkAlone(row);
        }
        start = cursor.startOf(row);
        end = cursor.startOf(row + 1);
        return start == end || states[end - 1] == LOST ? walkAlone(row) : findingAfter(end - 1);
    }

    int findingAfter(int code) {
        return states[code] & ~NUMBER;
    }

    /** The number of the state in which a code of the last row was met. */
    int stateBefore(int code) {
        return code == start ? 0 : states[code - 1] >>> Byte.SIZE;
    }

    /** Returns whether the row was walked with the rest of its run. */
    private boolean load(int row) {
        cursor.seekRun(row);
        boolean takesRun = walksRuns && cursor.startOf(cursor.endRow()) - cursor.startOf(row) <= MAX_RUN_CODES;
        int endRow = takesRun ? cursor.endRow() : row + 1;
        codes = cursor.load(row, endRow);
        states = codes.length <= states.length ? states : new char[codes.length];
        firstWalked = row;
        endWalked = takesRun ? endRow : row;
        if (takesRun) {
            walkRun(row, endRow);
        }
        return takesRun;
    }

    private int walkAlone(int row) {
        start = cursor.startOf(row);
        end = cursor.startOf(row + 1);
        char state = stateOf(ByteAutomaton.START);
        for (int at = start; at < end; at++) {
            int step = (state & NUMBER) | (codes[at] & 0xFF);
            state = steps[step] == LOST && state != LOST ? learn(step) : steps[step];
            states[at] = state;
        }
        return state & ~NUMBER;
    }

    private char learn(int step) {
        int original = originals[step / PAIR];
        int code = step % CODES;
        char target;
        if (step % PAIR >= CODES) {
            target = stateOf(automaton.step(original, (byte) code));
        } else if (code == Symbols.ESCAPE) {
            target = (char) (stateOf(original) + CODES);
        } else {
            for (int i = 0; i < symbols.length(code); i++) {
                original = automaton.step(original, symbols.byteOf(code, i));
            }
            target = stateOf(original);
        }
        steps[step] = target;
        return target;
    }

    /** It is {@link #LOST} if there is no room for another. */
    private char stateOf(int original) {
        if (original != ByteAutomaton.START && renumbered[original] == 0) {
            if (pairCount == MAX_PAIRS) {
                return LOST;
            } else if (pairCount * PAIR == steps.length) {
                steps = Arrays.copyOf(steps, 2 * steps.length);
                Arrays.fill(steps, steps.length / 2, steps.length, LOST);
            }
            originals[pairCount] = original;
            renumbered[original] = (char) (pairCount++ * PAIR);
        }
        int finding = switch (automaton.findingOf(original)) {
            case NOTHING -> NOTHING;
            case BEGUN -> BEGUN;
            case FOUND -> FOUND;
            case UNKNOWN -> UNKNOWN;
        };
        return (char) (renumbered[original] | finding);
    }

    private void walkRun(int from, int to) {
        Arrays.fill(states, cursor.startOf(from), cursor.startOf(to), NUMBER);
        for (int row = from; row < to; row++) {
            states[cursor.startOf(row)] = 0;
        }
        int[] parts = new int[5];
        int common = Integer.MAX_VALUE;
        for (int part = 0; part <= 4; part++) {
            parts[part] = cursor.startOf(from + (to - from) * part / 4);
            common = part == 0 ? common : Math.min(common, parts[part] - parts[part - 1]);
        }
        walkFour(steps, codes, states, parts, common);
        for (int part = 0; part < 4; part++) {
            walkOn(steps, codes, states, parts[part] + common, parts[part + 1]);
        }
    }

    private static void walkFour(char[] steps, byte[] codes, char[] states, int[] parts, int count) {
        int mask = steps.length - 1;
        int first = parts[0];
        int second = parts[1];
        int third = parts[2];
        int fourth = parts[3];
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

    private static void walkOn(char[] steps, byte[] codes, char[] states, int from, int to) {
        char state = from == 0 ? 0 : states[from - 1];
        for (int at = from; at < to; at++) {
            state = steps[(state & states[at]) | (codes[at] & 0xFF)];
            states[at] = state;
        }
    }
}
