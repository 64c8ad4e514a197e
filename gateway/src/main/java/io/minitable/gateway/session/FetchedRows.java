package io.minitable.gateway.session;

import io.minitable.gateway.statement.InParallel;
import io.minitable.gateway.statement.Rows;
import io.minitable.rpc.memory.Claim;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one FETCH or MOVE. They are taken from the cursor as they are read, so that a driver can page through any number.
 * All of them belong to this statement from its start, so those that are left are set aside before anything else uses the cursor.
 */
final class FetchedRows implements Rows {
    private static final long HEAP_BYTES_FOR_A_BYTE = 2;
    private static final long ROW_BYTES = 32;

    private final Rows cursor;
    private final Claim claim;
    private final Queue<@Nullable Object[]> aside = new ArrayDeque<>();
    private long asideBytes;
    private long remaining;
    private boolean closed;

    FetchedRows(Rows cursor, long count, Claim claim) {
        this.cursor = cursor;
        this.remaining = count;
        this.claim = claim;
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        return aside.isEmpty() ? take() : aside.remove();
    }

    /** Moves the cursor past the last of these rows. If they find no memory, it fails with 53200 and none is lost. */
    void setAside() {
        for (@Nullable Object[] row = take(); row != null; row = take()) {
            if (!closed) {
                aside.add(row);
                asideBytes += ROW_BYTES + HEAP_BYTES_FOR_A_BYTE * InParallel.sizeBytes(row);
                claim.require(asideBytes, "the unread rows of an earlier FETCH");
            }
        }
    }

    /** Whether a reader may still ask for more. */
    boolean isOpen() {
        return !closed;
    }

    private @Nullable Object @Nullable [] take() {
        if (remaining <= 0) {
            return null;
        }
        @Nullable Object[] row = cursor.next();
        remaining = row == null ? 0 : remaining - 1;
        return row;
    }

    @Override
    public void close() {
        closed = true;
        aside.clear();
        claim.close();
    }
}
