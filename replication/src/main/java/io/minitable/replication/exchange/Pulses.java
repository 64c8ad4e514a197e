package io.minitable.replication.exchange;

import io.minitable.protocol.Empty;
import io.minitable.protocol.GroupPulse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Method;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps a peer from taking this node for dead while a large batch is on its way, with all later beats behind it. Pulses take
 * another connection. They overtake batches, so they say nothing but that the node lives.
 */
final class Pulses {
    private static final int LARGE_BYTES = 256 << 10;

    /** The round in which a batch is sent may end before it has arrived, but the next cannot. */
    private static final int ROUNDS_TO_ARRIVE = 2;

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Environment environment;
    private final Method<GroupPulse, Empty> method;
    private final Rounds rounds;
    private final Map<Long, Underway> underway = new LinkedHashMap<>();

    private record Underway(String address, long round, long sentNanos) {}

    Pulses(Environment environment, Method<GroupPulse, Empty> method, Rounds rounds) {
        this.environment = environment;
        this.method = method;
        this.rounds = rounds;
    }

    void noteSent(long peerId, String address, int bytes) {
        if (bytes >= LARGE_BYTES) {
            underway.put(
                    peerId,
                    new Underway(
                            address, rounds.with(peerId), environment.loop().nanoTime()));
        }
    }

    /** Call it as often as beats are due. */
    void send() {
        long nowNanos = environment.loop().nanoTime();
        underway.entrySet()
                .removeIf(last -> rounds.with(last.getKey()) >= last.getValue().round + ROUNDS_TO_ARRIVE
                        || nowNanos - last.getValue().sentNanos > PATIENCE.toNanos());
        for (Underway batch : underway.values()) {
            environment
                    .rpc()
                    .send(
                            batch.address,
                            method,
                            GroupPulse.newBuilder()
                                    .setSenderId(environment.self().getId())
                                    .build());
        }
    }
}
