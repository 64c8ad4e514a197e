package io.minitable.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Holds bulk work to a number of bytes a second, which is paid after each piece. Idle time earns no burst. */
public final class Throttle {
    private final Loop loop;
    private final double nanosPerByte;
    private long paidUntilNanos;

    public Throttle(Loop loop, long bytesPerSecond) {
        this.loop = loop;
        this.nanosPerByte = 1e9 / (double) Math.max(1, bytesPerSecond);
        this.paidUntilNanos = loop.nanoTime();
    }

    /** How long it is until the next piece may start. */
    public Duration owed() {
        return Duration.ofNanos(Math.max(0, paidUntilNanos - loop.nanoTime()));
    }

    /** Completes when the next piece may start. */
    public CompletableFuture<Void> pay(long bytes) {
        long nowNanos = loop.nanoTime();
        long owedNanos = Math.max(0, paidUntilNanos - nowNanos) + Math.round(nanosPerByte * (double) bytes);
        paidUntilNanos = nowNanos + owedNanos;
        return loop.after(Duration.ofNanos(owedNanos));
    }
}
