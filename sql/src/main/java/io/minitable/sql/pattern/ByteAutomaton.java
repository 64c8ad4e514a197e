package io.minitable.sql.pattern;

import java.util.Optional;

/** Tells whether a text has a match of a pattern, with one look-up for each byte of its UTF-8. Any thread may use it. */
public final class ByteAutomaton {
    public static final int START = 0;

    /** No byte leads out of these two. */
    static final int MATCHED = 1;

    static final int FAILED = 2;

    private final char[] steps;
    private final boolean[] accepting;

    /** The steps are 256 for each state. */
    ByteAutomaton(char[] steps, boolean[] accepting) {
        this.steps = steps;
        this.accepting = accepting;
    }

    /** Empty if it would have too many states. */
    public static Optional<ByteAutomaton> of(Regular pattern) {
        return AutomatonBuilder.build(pattern);
    }

    public int stateCount() {
        return accepting.length;
    }

    public int step(int state, byte next) {
        return steps[(state << Byte.SIZE) | (next & 0xFF)];
    }

    /** Whether a text that ends in this state has a match. */
    public boolean accepts(int state) {
        return accepting[state];
    }

    public boolean matches(byte[] text, int from, int to) {
        int state = START;
        for (int at = from; at < to && state != MATCHED && state != FAILED; at++) {
            state = step(state, text[at]);
        }
        return accepting[state];
    }

    public int sizeBytes() {
        return Character.BYTES * steps.length;
    }
}
