package io.minitable.client;

import io.minitable.rpc.Loop;
import io.minitable.rpc.Pace;
import java.time.Duration;

/**
 * Gathers a busy client's requests into turns. The transport writes all that one turn has for a server at once, so it is
 * one message on the wire however many tablets it is for, and yet each tablet answers when it is ready. Turns are a third
 * of a write's round trip apart, so a cluster that slows down gets fewer and larger messages. On the loop only.
 */
final class SendTurns {
    private static final int TURNS_A_ROUND_TRIP = 3;
    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

    /** With fewer requests in flight, a wait would hardly ever find another for the same server. */
    private static final int BUSY_REQUESTS = 4;

    private static final int SMOOTHING_REQUESTS = 64;

    private final Loop loop;
    private final Pace pace;
    private long intervalNanos;
    private int requestsInFlight;

    SendTurns(Loop loop) {
        this.loop = loop;
        this.pace = Pace.spaced(loop, () -> intervalNanos);
    }

    void atNextTurn(Runnable send) {
        if (requestsInFlight >= BUSY_REQUESTS) {
            pace.markBusy();
        }
        pace.atNextTurn(send);
    }

    /** Notes that a write request leaves now. Run the result once it has finished. */
    Runnable timeRequest() {
        long startNanos = loop.nanoTime();
        requestsInFlight++;
        return () -> {
            requestsInFlight--;
            long wanted = Math.min(MAX_INTERVAL_NANOS, (loop.nanoTime() - startNanos) / TURNS_A_ROUND_TRIP);
            intervalNanos += (wanted - intervalNanos) / SMOOTHING_REQUESTS;
        };
    }
}
