package io.minitable.client;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/** Bounds the memory of a client's unfinished writes, and lets each call in either wholly before the client closes or not at all. */
final class Admission {
    private static final int OVERHEAD_BYTES = 200;
    private static final long CHECK_INTERVAL_MILLIS = 50;

    private final int maxBytes;
    private final Semaphore freeBytes;

    /** Each call shares it while it gives its work. */
    private final ReadWriteLock door = new ReentrantReadWriteLock();

    private final Set<CompletableFuture<?>> reads = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    Admission(int maxBytes) {
        this.maxBytes = maxBytes;
        this.freeBytes = new Semaphore(maxBytes);
    }

    /** Runs a call that gives work, or throws 08003. Only such a call may admit writes. */
    <T> T whileOpen(Supplier<T> call) {
        if (!door.readLock().tryLock()) {
            throw closedError();
        }
        try {
            if (closed) {
                throw closedError();
            }
            return call.get();
        } finally {
            door.readLock().unlock();
        }
    }

    /** Starts a read, which fails if it has no answer when the client closes. */
    @SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
    <T> CompletableFuture<T> read(Supplier<CompletableFuture<T>> start) {
        return whileOpen(() -> {
            CompletableFuture<T> result = start.get();
            reads.add(result);
            result.whenComplete((_, _) -> reads.remove(result));
            return result;
        });
    }

    boolean tryAdmit(Write write) {
        return freeBytes.tryAcquire(cost(write));
    }

    /** Waits for room, or until the check throws. Every write ends within the client's timeout, so this does too. */
    void admit(Write write, Runnable check) {
        acquire(cost(write), check);
    }

    /** Waits for room for all at once, since none can leave before all are given. Run the result to release it. */
    Runnable admitAll(List<Write> writes, Runnable check) {
        int bytes =
                (int) Math.min(maxBytes, writes.stream().mapToLong(this::cost).sum());
        acquire(bytes, check);
        return () -> freeBytes.release(bytes);
    }

    private void acquire(int bytes, Runnable check) {
        boolean wasInterrupted = false;
        try {
            while (true) {
                try {
                    if (freeBytes.tryAcquire(bytes, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                        return;
                    }
                } catch (InterruptedException _) {
                    wasInterrupted = true;
                }
                check.run();
            }
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    void release(Write write) {
        freeBytes.release(cost(write));
    }

    /** Refuses new calls, waits for the writes of those that have begun, and fails the reads that are left. */
    void close() {
        closed = true;
        door.writeLock().lock();
        try {
            freeBytes.acquireUninterruptibly(maxBytes);
            freeBytes.release(maxBytes);
        } finally {
            door.writeLock().unlock();
        }
        reads.forEach(read -> read.completeExceptionally(closedError()));
    }

    private static MinitableException closedError() {
        return new SqlState("08003").error("the client is closed");
    }

    private int cost(Write write) {
        return Math.min(maxBytes, write.bytes() + OVERHEAD_BYTES);
    }
}
