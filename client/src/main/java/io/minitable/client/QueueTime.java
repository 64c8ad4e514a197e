package io.minitable.client;

import io.minitable.rpc.Loop;
import java.util.OptionalLong;

/**
 * Decides how long the writes of one key range may wait in their queue, and how much time a request has once it leaves. No request
 * leaves with its time nearly up. It would be given up while the tablet works on it, which makes room for another like it, so a
 * queue that has once grown as long as the timeout would never again get a write through. On the loop only.
 */
final class QueueTime {
    private final Loop loop;
    private final Writer writer;
    private OptionalLong servedNanos = OptionalLong.empty();

    QueueTime(Loop loop, Writer writer) {
        this.loop = loop;
        this.writer = writer;
    }

    long nowNanos() {
        return loop.nanoTime();
    }

    /** Notes that the tablet has answered some writes. */
    void noteServed() {
        servedNanos = OptionalLong.of(loop.nanoTime());
    }

    /** For a range that takes over keys from another. */
    void follow(QueueTime earlier) {
        if (!isTabletAtWork()) {
            servedNanos = earlier.servedNanos;
        }
    }

    /**
     * Whether the write is to be refused unsent. While the tablet is at work a gateway's rows wait as long as it takes: one that
     * was refused would leave its statement half written, and sessions have time limits of their own.
     */
    boolean hasWaitedTooLong(PendingWrite write) {
        long leftNanos = write.deadlineNanos - loop.nanoTime();
        return isTabletAtWork() ? leftNanos <= 0 && !writer.servesSessions() : leftNanos < timeoutNanos() / 2;
    }

    /** The deadline of a request that leaves now. The wait behind other writes counts only if the tablet may be down. */
    long deadlineNanos(PendingWrite first) {
        return isTabletAtWork() ? loop.nanoTime() + timeoutNanos() : first.deadlineNanos;
    }

    private boolean isTabletAtWork() {
        return servedNanos.isPresent() && loop.nanoTime() - servedNanos.getAsLong() < timeoutNanos() / 2;
    }

    private long timeoutNanos() {
        return writer.timeout().toNanos();
    }
}
