package io.minitable.control.group;

import io.minitable.protocol.HeartbeatRequest;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The heartbeats that have just reached this controller, though it does not lead. */
public final class Callers {
    private static final Duration KEPT = Duration.ofSeconds(5);

    private record Heard(HeartbeatRequest heartbeat, long nanos) {}

    private final Loop loop;
    private final SequencedMap<Long, Heard> byNodeId = new LinkedHashMap<>();

    public Callers(Loop loop) {
        this.loop = loop;
    }

    public void note(HeartbeatRequest heartbeat) {
        forgetOld();
        byNodeId.putLast(heartbeat.getNode().getNode().getId(), new Heard(heartbeat, loop.nanoTime()));
    }

    /** The latest of each node. */
    List<HeartbeatRequest> heartbeats() {
        forgetOld();
        return byNodeId.values().stream().map(Heard::heartbeat).toList();
    }

    private void forgetOld() {
        while (!byNodeId.isEmpty()
                && loop.nanoTime() - byNodeId.firstEntry().getValue().nanos() > KEPT.toNanos()) {
            byNodeId.pollFirstEntry();
        }
    }
}
