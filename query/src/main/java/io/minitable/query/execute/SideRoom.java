package io.minitable.query.execute;

import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fragment.Broadcast;

/** The memory for the sides of one query's joins, until they have been sent or given to its run. */
final class SideRoom implements AutoCloseable {
    /** A side's bytes must fit in one array while it is sorted. */
    private static final long MAX_SIDE_BYTES = 1 << 30;

    /** Beside two more copies of its bytes. */
    private static final int SORT_BYTES_A_ROW = 16;

    private final long maxSideBytes;
    private final Claim claim;
    private long earlierBytes;

    SideRoom(long maxSideBytes, MemoryAccount memory) {
        this.maxSideBytes = Math.min(maxSideBytes, MAX_SIDE_BYTES);
        this.claim = memory.claim(Use.SPARE);
    }

    /** Whether the side that is being made may have so many bytes, and so many rows that are still to be sorted. */
    boolean fits(long bytes, long rowsToSort) {
        long sortBytes = rowsToSort == 0 ? 0 : 2 * bytes + SORT_BYTES_A_ROW * rowsToSort;
        return bytes <= maxSideBytes && claim.tryResize(earlierBytes + bytes + sortBytes);
    }

    Broadcast keep(Broadcast side) {
        earlierBytes += side.bytes();
        boolean _ = claim.tryResize(earlierBytes);
        return side;
    }

    @Override
    public void close() {
        claim.close();
    }
}
