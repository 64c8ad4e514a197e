package io.minitable.vector.scan;

/** A kept result cannot be brought up to date quickly and exactly, so the query is scanned. */
public final class Rescan extends RuntimeException {
    /** These label a metric. */
    public enum Reason {
        /** Nothing was kept. */
        NEW,
        /** The changes since are gone, or a dictionary that it used is. */
        HISTORY,
        /** Its parameters have moved in a way that affects most rows. */
        PARAMETERS,
        /** An expression failed, perhaps on a row that a scan would not meet. */
        ERROR,
        /** Most of its groups are empty, or its spare rows are used up. */
        WORN
    }

    private final Reason reason;

    Rescan(Reason reason) {
        super(reason.name(), null, false, false);
        this.reason = reason;
    }

    Reason reason() {
        return reason;
    }
}
