package io.minitable.query.execute;

import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fragment.Broadcast;

/** The memory for the sides of one query's joins, until they have been sent or given to its run. */
final class SideRoom implements AutoCloseable {
    private final long maxSideBytes;
    private final Claim claim;
    private long earlierBytes;

    SideRoom(long maxSideBytes, MemoryAccount memory) {
        this.maxSideBytes = maxSideBytes;
        this.claim = memory.claim(Use.SPARE);
    }

    /** Whether the side that is being made may have so many bytes. */
    boolean fits(long bytes) {
        return bytes <= maxSideBytes && claim.tryResize(earlierBytes + bytes);
    }

    Broadcast keep(Broadcast side) {
        earlierBytes += side.bytes();
        return side;
    }

    @Override
    public void close() {
        claim.close();
    }
}
