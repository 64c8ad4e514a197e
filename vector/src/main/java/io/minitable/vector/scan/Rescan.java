package io.minitable.vector.scan;

import io.minitable.core.MinitableException;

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

    /**
     * Why work on changes has failed, so that a scan must be tried. It throws a failure that no scan would avoid, such as a cancel. An
     * error in a value is left to the scan to find, as it may come from a row that the scan would not meet.
     */
    static Reason reasonOf(RuntimeException failure) {
        if (failure instanceof MinitableException error && !error.state().isDataException()) {
            throw failure;
        }
        return failure instanceof Rescan rescan ? rescan.reason : Reason.ERROR;
    }
}
