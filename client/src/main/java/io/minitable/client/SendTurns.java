package io.minitable.client;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Pace;
import io.minitable.rpc.ReadTurns;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a busy client's requests into turns. The transport writes all that one turn has for a server at once, so it is
 * one message on the wire however many tablets it is for, and yet each tablet answers when it is ready. Turns are apart
 * by a third of what a write's round trip takes over 2 ms, so a cluster that is far or slow gets fewer and larger
 * messages.
 *
 * <p>A client with thousands of writes a second takes {@link ReadTurns} instead: its loop wakes once a turn, takes the new work and
 * the answers, and sends. Under {@link Congestion} requests wait in the {@link ServerLine}. On the loop only, but for {@link #submit}.
 */
final class SendTurns {
    private static final int TURNS_A_ROUND_TRIP = 3;

    /** About what a write waits for its server's own turn. A turn here gathers little that that one would not. */
    private static final long SERVER_TURN_NANOS = Duration.ofMillis(2).toNanos();

    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

    /** With fewer requests in flight, a wait would hardly ever find another for the same server. */
    private static final int BUSY_REQUESTS = 4;

    private static final int SMOOTHING_REQUESTS = 64;

    private static final long READ_TURN_NANOS = Duration.ofMillis(2).toNanos();
    private static final int LEAST_WRITES_A_READ_TURN = 4;

    private final Loop loop;
    private final Pace pace;
    private final ReadTurns readTurns;
    private final Congestion congestion;
    private final ServerLine line;
    private long intervalNanos;
    private int requestsInFlight;

    SendTurns(Environment environment, Congestion congestion) {
        this.loop = environment.loop();
        this.congestion = congestion;
        this.line = new ServerLine(loop, congestion);
        this.readTurns = new ReadTurns(
                environment, READ_TURN_NANOS, LEAST_WRITES_A_READ_TURN, Pace.spaced(loop, () -> READ_TURN_NANOS));
        this.pace = Pace.spaced(loop, () -> intervalNanos);
    }

    /** Gives the loop a task, in order with all others, without waking it if a turn will. Any thread may call. */
    void submit(Runnable task) {
        if (!readTurns.isOn()) {
            loop.execute(task);
            return;
        }
        loop.executeLazily(task);
        if (!readTurns.isOn()) {
            // The last turn may have come before the task.
            loop.execute(() -> {});
        }
    }

    /** Where the request will go is looked up only under a limit. */
    void atNextTurn(Supplier<Routes.@Nullable Route> destination, Runnable send) {
        Routes.Route route = congestion.isLimiting() ? destination.get() : null;
        if (route != null) {
            line.add(route.target().getAddress(), send);
        } else if (readTurns.isOn()) {
            readTurns.afterNextReading(send);
        } else {
            if (requestsInFlight >= BUSY_REQUESTS) {
                pace.markBusy();
            }
            pace.atNextTurn(send);
        }
    }

    /** Notes that a write request leaves now. Run the result once it has finished. */
    Runnable timeRequest(boolean isAwaited) {
        if (!isAwaited) {
            readTurns.noteRequest();
        }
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
