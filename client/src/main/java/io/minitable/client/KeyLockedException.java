package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.time.Duration;

/** For gateways: a write or a commit that was to wait only briefly for a lock has given up, and has written nothing. */
public final class KeyLockedException extends MinitableException {
    /** Stands for no limit but the client's timeout. */
    public static final Duration NEVER = Duration.ofNanos(Long.MAX_VALUE);

    KeyLockedException(Key key) {
        super(SqlState.OVERLOADED, "row (" + key + ") is locked by another commit", "Nothing was written. Try again.");
    }
}
