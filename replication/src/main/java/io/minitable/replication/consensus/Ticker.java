package io.minitable.replication.consensus;

/**
 * A host's time, counted in ticks. A stalled loop misses ticks, and so does not mistake its own pause for the silence of
 * others. Safety never rests on time.
 */
public final class Ticker {
    private long now = 1_000;

    public long now() {
        return now;
    }

    /** The ticks that have passed since one. */
    public long since(long tick) {
        return now - tick;
    }

    public void advance() {
        now++;
    }
}
