package io.minitable.client;

import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Holds a client to the messages a second that {@link Congestion} allows. Servers stand in line, and all that comes for one meanwhile
 * leaves with it. So the queue is here, where it makes packets fuller, and not in the network, where it would delay the cluster's
 * ticks. On the loop only.
 */
final class ServerLine {
    private static final Duration INTERVAL = Duration.ofMillis(2);

    /** A pause of the loop earns no burst. */
    private static final long MAX_SAVED_NANOS = 4 * INTERVAL.toNanos();

    private final Loop loop;
    private final Congestion congestion;
    private final SequencedMap<String, Message> byAddress = new LinkedHashMap<>();
    private long releasedNanos;
    private boolean isScheduled;

    private record Message(long sinceNanos, List<Runnable> sends) {}

    ServerLine(Loop loop, Congestion congestion) {
        this.loop = loop;
        this.congestion = congestion;
    }

    void add(String address, Runnable send) {
        if (!isScheduled) {
            isScheduled = true;
            releasedNanos = loop.nanoTime();
            loop.schedule(INTERVAL, this::release);
        }
        byAddress
                .computeIfAbsent(address, _ -> new Message(loop.nanoTime(), new ArrayList<>()))
                .sends
                .add(send);
    }

    private void release() {
        long nowNanos = loop.nanoTime();
        double allowed = congestion.isLimiting()
                ? congestion.messagesASecond() * Math.min(nowNanos - releasedNanos, MAX_SAVED_NANOS) / 1e9
                : Double.POSITIVE_INFINITY;
        releasedNanos = nowNanos;
        for (long count = Math.min(byAddress.size(), Math.round(allowed)); count > 0; count--) {
            Message first = byAddress.pollFirstEntry().getValue();
            congestion.noteHold(nowNanos - first.sinceNanos);
            first.sends.forEach(Runnable::run);
        }
        isScheduled = !byAddress.isEmpty();
        if (isScheduled) {
            loop.schedule(INTERVAL, this::release);
        }
    }
}
