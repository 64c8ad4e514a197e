package io.minitable.tablet.server;

import io.minitable.core.RecentPeak;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * By how much the tablets that are led here are overdue for a tick. It is the second best of a few, since one that is overloaded or has lost
 * its majority says nothing of this server. The least lag of late is left out, since that is the way to the followers and back.
 */
final class TabletLag {
    private static final int SAMPLED_TABLETS = 5;
    private static final int LEAST_TABLETS = 3;
    private static final Duration LEAST_PERIOD = Duration.ofSeconds(10);

    private final Loop loop;
    private final ClusterClock clock;
    private final Replicas replicas;
    private final TickTimer timer;
    private final RecentPeak least = new RecentPeak(LEAST_PERIOD);
    private final long[] times = new long[SAMPLED_TABLETS];
    private long changedNanos;

    TabletLag(Loop loop, ClusterClock clock, Replicas replicas, TickTimer timer) {
        this.loop = loop;
        this.clock = clock;
        this.replicas = replicas;
        this.timer = timer;
        this.changedNanos = loop.nanoTime();
        replicas.onChange(() -> changedNanos = loop.nanoTime());
    }

    long overdueNanos() {
        List<Replica> leading = replicas.leading();
        int count = 0;
        for (int i = 0; i < leading.size(); i += Math.ceilDiv(leading.size(), SAMPLED_TABLETS)) {
            Replica replica = leading.get(i);
            if (!replica.isSealed() && !replica.isFrozen()) {
                times[count++] = replica.last();
            }
        }
        if (count < LEAST_TABLETS) {
            return 0;
        }
        Arrays.sort(times, 0, count);
        long nowNanos = loop.nanoTime();
        long lagMicros = Math.max(0, clock.lowerBoundMicros() - times[count - 2]);
        long overdueMicros = lagMicros + least.note(-lagMicros, nowNanos) - timer.intervalMicros();
        // A new leader inherits the lag of the last.
        return Math.clamp(TimeUnit.MICROSECONDS.toNanos(overdueMicros), 0, nowNanos - changedNanos);
    }
}
