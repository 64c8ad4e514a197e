package io.minitable.estimate;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;

/**
 * The outcome of a valid query that this sample cannot answer without misleading, though the source can and a larger sample may.
 * It is known before the query's first row is sent, so the caller is free to ask again elsewhere. A client sees {@code 0A000}, as
 * for unsupported SQL, which is never of this type.
 */
public final class Unsettled extends MinitableException {
    private final Refusal reason;

    Unsettled(Refusal reason, String message, String hint) {
        super(SqlState.FEATURE_NOT_SUPPORTED, message, hint);
        this.reason = reason;
    }

    public Refusal reason() {
        return reason;
    }
}
