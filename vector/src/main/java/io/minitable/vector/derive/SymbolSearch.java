package io.minitable.vector.derive;

import io.minitable.sql.pattern.ByteAutomaton;
import io.minitable.vector.block.SymbolStrings;
import io.minitable.vector.block.Symbols;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;

/**
 * Runs an automaton on a column's {@link Symbols}, a code at a time, so that nothing is decoded. One thread uses it.
 *
 * <p>Each step waits for the one before it. So it copies the codes of the next wanted rows together, and walks four parts of that side by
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
    private static final int BATCH_ROWS = 256;
    private static final int BATCH_CODES = 8 << 10;

    /** Codes are read by whole words. */
    private static final int SPARE_CODES = 3 * Long.BYTES;

    private final ByteAutomaton automaton;
    private final Symbols symbols;
    private final SymbolStrings.Cursor cursor;
    private final int[] rows;

    /** For each pair of states, the automaton's. The first is the start, and the second is {@link #LOST}. */
    private final int[] originals = new int[MAX_PAIRS];

    private final char[] renumbered;
    private int pairCount = 2;

    /** Its length is a power of two. */
    private char[] steps = new char[2 * PAIR];

    /** For each code, the state that it led to. Before a batch is walked, 0 at each row's first code and {@link #NUMBER} elsewhere. */
    private char[] states = {};

    /** Where the codes of each row of the batch start, and where the last one's end. */
    private final int[] starts = new int[BATCH_ROWS + 1];

    /** Places among the rows: that of the last one, and those of the batch's first and of the next batch's. */
    private int position;

    private int batchStart;
    private int batchEnd;

    /** The last row's codes lie from {@link #start} to {@link #end}. */
    byte[] codes = {};

    int start;
    int end;

    /** It will be asked about some of these rows, in order. */
    SymbolSearch(ByteAutomaton automaton, SymbolStrings strings, int[] rows) {
        this.automaton = automaton;
        this.symbols = strings.symbols();
        this.cursor = strings.new Cursor();
        this.rows = rows;
        this.renumbered = Heap.chars(automaton.stateCount());
        Arrays.fill(steps, LOST);
    }

    /** Walks a row, and returns the finding at its end. */
    int search(int row) {
        while (rows[position] < row) {
            position++;
        }
        if (position >= batchEnd) {
            loadBatch();
            walkBatch(batchEnd - batchStart);
        }
        start = starts[position - batchStart];
        end = starts[position - batchStart + 1];
        return start == end || states[end - 1] == LOST ? walkAlone() : findingAfter(end - 1);
    }

    int findingAfter(int code) {
        return states[code] & ~NUMBER;
    }

    /** The number of the state in which a code of the last row was met. */
    int stateBefore(int code) {
        return code == start ? 0 : states[code - 1] >>> Byte.SIZE;
    }

    /** Neighbours are copied at once. */
    private void loadBatch() {
        int count = 0;
        int most = Math.min(BATCH_ROWS, rows.length - position);
        while (count < most && starts[count] < BATCH_CODES) {
            int first = rows[position + count];
            int at = starts[count];
            cursor.seekRun(first);
            int next = first;
            do {
                starts[++count] = at + cursor.startOf(++next) - cursor.startOf(first);
            } while (count < most
                    && rows[position + count] == next
                    && next < cursor.endRow()
                    && starts[count] < BATCH_CODES);
            if (starts[count] + SPARE_CODES > codes.length) {
                codes = Heap.copyOf(codes, 2 * starts[count] + SPARE_CODES);
                states = Heap.chars(codes.length);
            }
            cursor.copy(first, next, codes, at);
        }
        batchStart = position;
        batchEnd = position + count;
    }

    private int walkAlone() {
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
                steps = Heap.copyOf(steps, 2 * steps.length);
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

    private void walkBatch(int count) {
        Arrays.fill(states, 0, starts[count], NUMBER);
        for (int i = 0; i < count; i++) {
            states[starts[i]] = 0;
        }
        int[] parts = new int[5];
        int common = Integer.MAX_VALUE;
        for (int part = 0; part <= 4; part++) {
            parts[part] = starts[count * part / 4];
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
