package io.minitable.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Whoever gives writes one after another: a thread, or a gateway's session.
 *
 * <p>A busy server holds writes for a few milliseconds, so that more share each sync. That is free for callers who keep their own
 * schedule, but slows one who gives each write as soon as the last is answered. A server cannot tell the two apart, so each write says.
 */
public final class Caller {
    /** Writes are one batch while the gaps between them are so many times shorter than the wait before the batch was. */
    private static final int GAPS_A_WAIT = 16;

    /** What goes on for longer is a stream, which nobody waits for as a whole. */
    private static final long MAX_BATCH_NANOS = 1_000_000_000;

    private final AtomicInteger unanswered = new AtomicInteger();
    private volatile long givenNanos;
    private volatile long answeredNanos;

    /** 0 unless the last write was prompt. */
    private volatile long maxGapNanos;

    private volatile long batchSinceNanos;

    /**
     * Notes a write, and says whether it came after the answers to all earlier ones, by less than half the time that the last took.
     * The rest of a batch, such as a list or a driver's pipeline, counts as its first write does.
     */
    boolean givesPromptly(long nowNanos) {
        long waitedNanos = answeredNanos - givenNanos;
        if (unanswered.getAndIncrement() == 0 && 2 * (nowNanos - answeredNanos) < waitedNanos) {
            maxGapNanos = Math.max(1, waitedNanos / GAPS_A_WAIT);
            batchSinceNanos = nowNanos;
        } else if (nowNanos - givenNanos >= maxGapNanos || nowNanos - batchSinceNanos > MAX_BATCH_NANOS) {
            maxGapNanos = 0;
        }
        givenNanos = nowNanos;
        return maxGapNanos > 0;
    }

    void noteAnswer(long nowNanos) {
        answeredNanos = nowNanos;
        unanswered.decrementAndGet();
    }
}
