package io.minitable.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Whoever gives writes one after another: a thread, or a gateway's session.
 *
 * <p>A busy server holds writes for a few milliseconds, so that more share each sync. That is free for callers who keep their own
 * schedule, but slows one who gives each write as soon as the last is answered. A server cannot tell the two apart, so each write says.
 */
public final class Caller {
    private final AtomicInteger unanswered = new AtomicInteger();
    private volatile long givenNanos;
    private volatile long answeredNanos;

    /** Notes a write, and says whether it came after the answers to all earlier ones, by less than half the time that the last took. */
    boolean givesPromptly(long nowNanos) {
        boolean isPrompt =
                unanswered.getAndIncrement() == 0 && 2 * (nowNanos - answeredNanos) < answeredNanos - givenNanos;
        givenNanos = nowNanos;
        return isPrompt;
    }

    void noteAnswer(long nowNanos) {
        answeredNanos = nowNanos;
        unanswered.decrementAndGet();
    }
}
