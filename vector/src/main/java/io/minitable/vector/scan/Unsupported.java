package io.minitable.vector.scan;

/** The executor cannot run a query, which is then left to DuckDB. */
public final class Unsupported extends RuntimeException {
    private final String reason;

    /** The reason labels a metric, so it is one of a few fixed phrases. */
    public Unsupported(String reason) {
        super(reason, null, false, false);
        this.reason = reason;
    }

    public String reason() {
        return reason;
    }
}
