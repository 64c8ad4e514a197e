package io.minitable.replication.exchange;

import io.minitable.protocol.GroupBeat;
import io.minitable.rpc.Loop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How late this node is with its own work, as its beats say. A delay that lasts is in every beat, and one that has ended is in the next
 * beat to each peer. For example, a sync of 80 ms may appear as 20, 45, 70 and 80 ms, and then as nothing.
 */
public final class OwnDelays {
    /** Every peer has had a beat by then. */
    private static final long TOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

    private final Loop loop;
    private @Nullable LongSupplier lastingNanos;
    private long endedNanos;
    private long endedAtNanos;

    OwnDelays(Loop loop) {
        this.loop = loop;
        this.endedAtNanos = loop.nanoTime();
    }

    /** From now on the beats tell of delays. The supplier gives the longest that is under way, and is asked for each beat. */
    public void reportWith(LongSupplier lastingNanos) {
        this.lastingNanos = lastingNanos;
    }

    public boolean areReported() {
        return lastingNanos != null;
    }

    /** Takes a delay that has just ended. */
    public void note(long nanos) {
        long nowNanos = loop.nanoTime();
        if (nanos > endedNanos || nowNanos - endedAtNanos > TOLD_NANOS) {
            endedNanos = nanos;
            endedAtNanos = nowNanos;
        }
    }

    /** The longest delay that lasts, or has ended since an instant. */
    public long longestSince(long sinceNanos) {
        return Math.max(
                lastingNanos == null ? 0 : lastingNanos.getAsLong(), endedAtNanos - sinceNanos >= 0 ? endedNanos : 0);
    }

    void stamp(GroupBeat.Builder beat, long lastBeatNanos) {
        if (areReported()) {
            beat.setSentMicros((int) TimeUnit.NANOSECONDS.toMicros(loop.nanoTime()) | 1)
                    .setDelayMillis(Math.clamp(
                            TimeUnit.NANOSECONDS.toMillis(longestSince(lastBeatNanos)), 0, Integer.MAX_VALUE));
        }
    }
}
