package io.minitable.rpc.net;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives clients' requests only a slice of each pass of an I/O thread, so that ticks, replication and elections never wait behind all that
 * the clients have sent. The requests that do not fit wait with their connections, which stand in line for the next passes. So do all
 * while the line is held. On that thread only.
 */
final class ClientLine {
    static final Duration SLICE = Duration.ofMillis(4);

    /** A connection's answers share a packet if their requests are begun together. */
    private static final int REQUESTS_A_VISIT = 16;

    /** A connection with this much waiting is not read, so the rest stays with its client. */
    static final int MAX_WAITING_BYTES = 128 << 10;

    private static final int REQUEST_OVERHEAD_BYTES = 512;

    private final LongSupplier nanoTime;
    private final Queue<Place> line = new ArrayDeque<>();
    private long spentNanos;
    private boolean isHeld;
    private long remindedNanos;

    /** Since when each slice has left some requests waiting, or null. */
    private volatile @Nullable Long backloggedNanos;

    private record Waiting(Runnable handler, int bytes) {}

    /** One connection's requests, which are begun in their order. */
    final class Place {
        private final Queue<Waiting> waiting = new ArrayDeque<>(0);
        private final Runnable onChange;
        private long waitingBytes;

        /** The task runs after requests have had to wait, after some of those were begun, and every second meanwhile. */
        Place(Runnable onChange) {
            this.onChange = onChange;
        }

        void begin(Runnable handler, int frameBytes) {
            if (line.isEmpty() && mayBegin()) {
                spend(handler);
                return;
            }
            if (waiting.isEmpty()) {
                line.add(this);
            }
            waiting.add(new Waiting(handler, frameBytes + REQUEST_OVERHEAD_BYTES));
            waitingBytes += frameBytes + REQUEST_OVERHEAD_BYTES;
            onChange.run();
        }

        boolean isFull() {
            return waitingBytes >= MAX_WAITING_BYTES;
        }

        /** Drops what waits, for a connection that has ended. */
        void leave() {
            waiting.clear();
            waitingBytes = 0;
        }

        private void visit() {
            for (int i = 0; i < REQUESTS_A_VISIT && !waiting.isEmpty() && mayBegin(); i++) {
                Waiting next = waiting.remove();
                waitingBytes -= next.bytes;
                spend(next.handler);
            }
            if (!waiting.isEmpty()) {
                line.add(this);
            }
            onChange.run();
        }
    }

    ClientLine(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.remindedNanos = nanoTime.getAsLong();
    }

    /** Spends a new slice on those that wait. */
    void beginPass() {
        spentNanos = 0;
        while (!line.isEmpty() && mayBegin()) {
            line.remove().visit();
        }
        if (line.isEmpty() || !isSpent()) {
            backloggedNanos = null;
        } else if (backloggedNanos == null) {
            backloggedNanos = nanoTime.getAsLong();
        }
        if (!line.isEmpty() && nanoTime.getAsLong() - remindedNanos >= OutboundConnection.CHECK_INTERVAL.toNanos()) {
            remindedNanos = nanoTime.getAsLong();
            line.forEach(place -> place.onChange.run());
        }
    }

    void hold(boolean isHeld) {
        this.isHeld = isHeld;
    }

    /** For how long the slices have been too short. Any thread may ask. */
    long backlogNanos() {
        Long sinceNanos = backloggedNanos;
        return sinceNanos == null ? 0 : nanoTime.getAsLong() - sinceNanos;
    }

    private boolean mayBegin() {
        return !isHeld && !isSpent();
    }

    /** Whether the pass must not sleep, since requests wait for the next or would have to. */
    boolean isSpent() {
        return spentNanos >= SLICE.toNanos();
    }

    private void spend(Runnable handler) {
        long beganNanos = nanoTime.getAsLong();
        handler.run();
        spentNanos += nanoTime.getAsLong() - beganNanos;
    }
}
