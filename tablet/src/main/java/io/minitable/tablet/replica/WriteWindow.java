package io.minitable.tablet.replica;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.DelayWindow;
import io.minitable.rpc.Loop;

/**
 * Bounds the writes that all of a node's leaders have proposed and not yet applied. A tablet's time cannot pass such an entry, so every
 * analyst waits for it, while a write that is not proposed yet keeps only its writer waiting.
 *
 * <p>The window follows how long entries take, whether they wait for this node's processor or for a follower that they need. Fewer writes
 * would not shorten a sync or the way to the followers, so the time allowed grows with those. On the loop only.
 */
public final class WriteWindow extends DelayWindow {
    private static final int BYTES_A_MUTATION = 16 << 10;
    private static final int LEAST_SIZE = 64;
    private static final int IDLE_SIZE = 512;

    WriteWindow(Loop loop, MeterRegistry meters) {
        super(loop, LEAST_SIZE, IDLE_SIZE);
        Gauge.builder("minitable.tablet.write.window", this::size)
                .description("Mutations that this node's leaders may have in flight")
                .register(meters);
    }

    /** In mutations, of which large ones count as several. */
    static int weightOf(WriteRequest request) {
        return Math.max(1, request.getMutationsCount()) + request.getSerializedSize() / BYTES_A_MUTATION;
    }
}
