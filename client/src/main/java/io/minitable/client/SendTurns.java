package io.minitable.client;

import io.minitable.rpc.Loop;
import io.minitable.rpc.Pace;
import java.time.Duration;

/**
 * Gathers a busy client's requests into turns. The transport writes all that one turn has for a server at once, so it is
 * one message on the wire however many tablets it is for, and yet each tablet answers when it is ready. Turns are apart
 * by a third of what a write's round trip takes over 2 ms, so a cluster that is far or slow gets fewer and larger
 * messages. On the loop only.
 */
final class SendTurns {
    private static final int TURNS_A_ROUND_TRIP = 3;

    /** About what a write waits for its server's own turn. A turn here gathers little that that one would not. */
    private static final long SERVER_TURN_NANOS = Duration.ofMillis(2).toNanos();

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
            long excessNanos = loop.nanoTime() - startNanos - SERVER_TURN_NANOS;
            long wanted = Math.clamp(excessNanos / TURNS_A_ROUND_TRIP, 0, MAX_INTERVAL_NANOS);
            intervalNanos += (wanted - intervalNanos) / SMOOTHING_REQUESTS;
        };
    }
}
