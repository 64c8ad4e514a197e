package io.minitable.lab.sim.history;

/** A row as it was read: the value that one write gave it, and that write's commit timestamp. */
public record Version(long value, long timestamp) {
    public static final Version ABSENT = new Version(0, 0);

    /** The value of a row whose column is NULL. No write gives it. */
    public static final long LEFT_OUT = Long.MIN_VALUE;

    /** The row as a shard has it that leaves the column out. */
    Version withoutValue() {
        return exists() ? new Version(LEFT_OUT, timestamp) : this;
    }

    boolean exists() {
        return value != 0;
    }
}
