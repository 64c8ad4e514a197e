package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;

/** A transaction has had to let go of its locks, and a rival may have used that. It has written nothing, and cannot go on. */
public final class LocksLostException extends MinitableException {
    LocksLostException(SqlState state, String message) {
        super(state, message, "Nothing was written. Run the transaction again.");
    }
}
