package io.minitable.gateway.write;

/**
 * Ends one run of a statement, since a rival has changed a row that it was computed from. The run has written nothing, and the statement is
 * run again from its start.
 */
final class Overtaken extends RuntimeException {
    /** The revision of changes that were computed from their rows. */
    static final Sender.Revision START_OVER = (_, _) -> {
        throw new Overtaken(1);
    };

    /** How many rows the run would have changed, if it was held. */
    final long rows;

    Overtaken(long rows) {
        super("a row has changed since the statement read it", null, false, false);
        this.rows = rows;
    }
}
