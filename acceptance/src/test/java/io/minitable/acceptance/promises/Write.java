package io.minitable.acceptance.promises;

import io.minitable.acceptance.promises.Ledger.Row;

/**
 * What a client asked for one row, and what it was told.
 *
 * @param timestamp the commit timestamp, if it was applied
 * @param hits the counter that came back, or {@link #NOT_RETURNED}
 */
record Write(Request request, Outcome outcome, long timestamp, long hits, Span span) {
    static final long NOT_RETURNED = -1;

    enum Kind {
        PUT,
        INSERT,
        RETAG,
        INCREMENT,
        INSERT_OR_INCREMENT,
        PUT_IF_UNCHANGED,
        DELETE,
        /** Only the Java client has it. */
        ERASE;

        boolean removes() {
            return this == DELETE || this == ERASE;
        }
    }

    enum Outcome {
        APPLIED,
        /** Its condition did not hold. */
        SKIPPED,
        /** An error that promises that nothing was written. */
        REFUSED,
        /** 40003, or a broken connection. */
        UNKNOWN
    }

    record Request(Kind kind, long tag, long expectedTimestamp) {
        boolean appliesTo(Row before) {
            return switch (kind) {
                case PUT, INSERT_OR_INCREMENT, ERASE -> true;
                case INSERT -> !before.exists();
                case RETAG, INCREMENT, DELETE -> before.exists();
                case PUT_IF_UNCHANGED -> before.timestamp() == expectedTimestamp;
            };
        }

        Row applyTo(Row before, long timestamp) {
            return switch (kind) {
                case PUT, INSERT, PUT_IF_UNCHANGED -> new Row(tag, 0, timestamp);
                case RETAG -> new Row(tag, before.hits(), timestamp);
                case INCREMENT, INSERT_OR_INCREMENT -> new Row(tag, before.exists() ? before.hits() + 1 : 0, timestamp);
                case DELETE, ERASE -> Row.ABSENT;
            };
        }
    }

    static Write withoutTimestamp(Request request, Outcome outcome, Span span) {
        return new Write(request, outcome, 0, NOT_RETURNED, span);
    }
}
