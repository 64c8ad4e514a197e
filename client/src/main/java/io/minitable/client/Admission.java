package io.minitable.client;

import io.minitable.core.SqlState;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Bounds the memory of a client's unfinished writes. */
final class Admission {
    private static final int OVERHEAD_BYTES = 200;

    private final int maxBytes;
    private final Semaphore freeBytes;
    private volatile boolean closed;

    Admission(int maxBytes) {
        this.maxBytes = maxBytes;
        this.freeBytes = new Semaphore(maxBytes);
    }

    boolean tryAdmit(Write write) {
        requireOpen();
        return freeBytes.tryAcquire(cost(write));
    }

    /** Waits for room. Every write ends within the client's timeout, so this does too. */
    void admit(Write write) {
        freeBytes.acquireUninterruptibly(cost(write));
    }

    /** Waits for room for all at once, since none can leave before all are given. Run the result to release it. */
    Runnable admitAll(List<Write> writes) {
        requireOpen();
        int bytes =
                (int) Math.min(maxBytes, writes.stream().mapToLong(this::cost).sum());
        freeBytes.acquireUninterruptibly(bytes);
        return () -> freeBytes.release(bytes);
    }

    void release(Write write) {
        freeBytes.release(cost(write));
    }

    /** Refuses new operations, and waits for the writes that were admitted. */
    void close() {
        closed = true;
        freeBytes.acquireUninterruptibly(maxBytes);
        freeBytes.release(maxBytes);
    }

    void requireOpen() {
        if (closed) {
            throw new SqlState("08003").error("the client is closed");
        }
    }

    private int cost(Write write) {
        return Math.min(maxBytes, write.bytes() + OVERHEAD_BYTES);
    }
}
