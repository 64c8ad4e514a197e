package io.minitable.lab.sim.history;

import io.minitable.protocol.Mutation;

/** One write. Its outcome is unknown until it is answered or refused, or a read shows its value. */
public final class Attempt {
    final KeyHistory key;

    /** Names the client, for one of its lives. */
    final long writer;

    final Mutation.Kind kind;
    final long ifTimestamp;
    final long invokedNanos;
    private final long value;

    long timestamp;

    /** By when some client knew of its outcome. */
    long knownNanos = Long.MAX_VALUE;

    Outcome outcome = Outcome.UNKNOWN;

    enum Outcome {
        UNKNOWN,
        APPLIED,
        CONDITION_FAILED,
        REFUSED
    }

    Attempt(KeyHistory key, long writer, Mutation.Kind kind, long value, long ifTimestamp, long invokedNanos) {
        this.key = key;
        this.writer = writer;
        this.kind = kind;
        this.value = kind == Mutation.Kind.DELETE ? 0 : value;
        this.ifTimestamp = ifTimestamp;
        this.invokedNanos = invokedNanos;
    }

    /** The value to write, which no other write has. */
    public long value() {
        return value;
    }

    /** The client was told that nothing was written. */
    public void refused() {
        outcome = Outcome.REFUSED;
    }

    Version result() {
        return value == 0 ? Version.ABSENT : new Version(value, timestamp);
    }

    boolean appliesTo(Version row) {
        return (ifTimestamp == 0 || row.timestamp() == ifTimestamp)
                && switch (kind) {
                    case INSERT -> !row.exists();
                    case UPDATE, DELETE -> row.exists();
                    default -> true;
                };
    }

    @Override
    public String toString() {
        return "%s of %d if %d, invoked %d, known %d: %s at %d"
                .formatted(kind, value, ifTimestamp, invokedNanos, knownNanos, outcome, timestamp);
    }
}
