package io.minitable.gateway.copy;

import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fetch.Cancellation;

/** Counts the buffers in which a COPY reads its lines, which grow to the longest and stay so. */
final class LineMemory implements AutoCloseable {
    /** A line is held as it was sent, as it is meant, and as fields, in arrays that grow by doubling. */
    private static final int HEAP_BYTES_FOR_A_BYTE = 5;

    private final Claim claim;
    private final Cancellation cancellation;
    private long lineBytes;
    private long longestBytes;

    LineMemory(MemoryAccount memory, Cancellation cancellation) {
        this.claim = memory.claim(Use.STATEMENTS);
        this.cancellation = cancellation;
    }

    /** Notes a piece of the input before it is read. Only the first claim waits, since later ones have bytes to hold. */
    void add(int pieceBytes) {
        boolean spansPieces = lineBytes > 0;
        lineBytes += pieceBytes;
        if (spansPieces && lineBytes > longestBytes) {
            if (longestBytes == 0) {
                cancellation.obtain(claim, HEAP_BYTES_FOR_A_BYTE * lineBytes);
            } else {
                claim.require(HEAP_BYTES_FOR_A_BYTE * lineBytes, "the long lines of this COPY");
            }
            longestBytes = lineBytes;
        }
    }

    void endLine() {
        lineBytes = 0;
    }

    @Override
    public void close() {
        claim.close();
    }
}
