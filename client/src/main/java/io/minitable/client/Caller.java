package io.minitable.client;

/**
 * Whoever gives writes one after another: a thread, or a gateway's session.
 *
 * <p>A busy server holds writes for a few milliseconds, so that more share each sync. That is free for callers who keep their own
 * schedule, but slows one who gives each write as soon as the last is answered. A server cannot tell the two apart, so each write says.
 */
public final class Caller {
    private volatile long givenNanos;
    private volatile long answeredNanos;

    /** Notes a lone write, and says whether it came after the last one's answer, by less than half the time that one took. */
    boolean givesPromptly(long nowNanos) {
        boolean isPrompt = 2 * (nowNanos - answeredNanos) < answeredNanos - givenNanos;
        givenNanos = nowNanos;
        return isPrompt;
    }

    void noteAnswer(long nowNanos) {
        answeredNanos = nowNanos;
    }
}
