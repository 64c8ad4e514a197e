package io.minitable.tablet.storage;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import org.jspecify.annotations.Nullable;

/** A failure of the store. Nothing of the batch that met it was written. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** What the node can do about a failure depends on its kind. */
    public enum Kind {
        /** A file fails its checksum, stays unreadable or is missing. */
        CORRUPT,
        /** A read failed, which may pass. */
        UNREADABLE,
        DISK_FULL,
        /** The store was closed or reset under a reader. */
        CLOSED,
        OTHER
    }

    private final Kind kind;

    public StoreException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }

    /** What a reader is told, so that it asks another replica. */
    public MinitableException forReader() {
        return SqlState.UNAVAILABLE.error("this replica cannot be read: " + getMessage());
    }
}
