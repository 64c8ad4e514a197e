package io.minitable.gateway.copy;

import io.minitable.core.RowValue;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;

/** Counts the buffers in which a COPY reads its lines, which grow to the longest and stay so. */
final class LineMemory implements AutoCloseable {
    /** A line is held as it was sent, as it is meant, and as fields, in arrays that grow by doubling. */
    private static final int HEAP_BYTES_FOR_A_BYTE = 5;

    /** A claim that has waited covers a row of the largest size, so that it seldom has to grow. */
    private static final int USUAL_LONGEST_BYTES = RowValue.MAX_BYTES + (256 << 10);

    private final Claim spare;
    private final Claim awaited;
    private final Cancellation cancellation;
    private long lineBytes;
    private long longestBytes;
    private boolean hasWaited;

    LineMemory(MemoryAccount memory, Cancellation cancellation) {
        this.spare = memory.claim(Use.SPARE);
        this.awaited = memory.claim(Use.LINES);
        this.cancellation = cancellation;
    }

    /** Notes a piece of the input before it is read. It waits only once, since afterwards it holds what others wait for. */
    void add(int pieceBytes) {
        boolean spansPieces = lineBytes > 0;
        lineBytes += pieceBytes;
        if (spansPieces && lineBytes > longestBytes) {
            longestBytes = lineBytes;
            long coveredBytes = HEAP_BYTES_FOR_A_BYTE * Math.max(lineBytes, USUAL_LONGEST_BYTES);
            if (hasWaited) {
                awaited.require(coveredBytes, "the long lines of this COPY");
            } else if (!spare.tryResizeLeavingRoom(HEAP_BYTES_FOR_A_BYTE * lineBytes)) {
                cancellation.obtain(awaited, coveredBytes);
                spare.close();
                hasWaited = true;
            }
        }
    }

    void endLine() {
        lineBytes = 0;
    }

    @Override
    public void close() {
        spare.close();
        awaited.close();
    }
}
