package io.minitable.tablet.replica;

import io.minitable.protocol.CommitId;
import io.minitable.rpc.Loop;
import io.minitable.tablet.state.CommitPart;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps room on a node's disk for the drains of its parts, which cannot be refused. A drain writes a row anew before the staged one has freed
 * its space. So a large commit is staged and held only while that fits above the reserve, and from its hold on no other write gets that room.
 *
 * <p>Deletes need none. What they put in the change log is cut again, and their drain waits for that. On the loop only.
 */
public final class DrainRoom {
    /** A commit that will write no more here counts as any write does, so that one large commit does not fail the small ones beside it. */
    private static final long SMALL_BYTES = 1 << 20;

    /** A count visits every replica. */
    private static final long COUNT_LIFE_NANOS = Duration.ofMillis(100).toNanos();

    /** More than parts can grow by in that time. */
    private static final long GROWTH_BYTES = 256 << 20;

    private final Loop loop;
    private final StoreKeeper keeper;
    private final Supplier<Stream<CommitPart>> parts;
    private final Map<CommitId, Long> bytesByCommit = new HashMap<>();
    private long allBytes;
    private long promisedBytes;
    private long countedNanos;

    DrainRoom(Loop loop, StoreKeeper keeper, Supplier<Stream<CommitPart>> parts) {
        this.loop = loop;
        this.keeper = keeper;
        this.parts = parts;
        this.countedNanos = loop.nanoTime() - COUNT_LIFE_NANOS;
    }

    /** Whether all the room above the reserve is kept for parts that are held or committed. */
    public boolean isTaken() {
        countIfStale();
        return promisedBytes > 0 && !keeper.hasRoomFor(promisedBytes);
    }

    /** Whether the commit is large, and there is no room to drain it beside all others. */
    public boolean isLackingFor(CommitId commit) {
        countIfStale();
        if (keeper.hasRoomFor(allBytes + GROWTH_BYTES)) {
            return false;
        }
        count();
        return bytesByCommit.getOrDefault(commit, 0L) > SMALL_BYTES && !keeper.hasRoomFor(allBytes);
    }

    private void countIfStale() {
        if (loop.nanoTime() - countedNanos >= COUNT_LIFE_NANOS) {
            count();
        }
    }

    private void count() {
        countedNanos = loop.nanoTime();
        bytesByCommit.clear();
        allBytes = 0;
        promisedBytes = 0;
        parts.get().forEach(part -> {
            long bytes = part.drainBytes();
            bytesByCommit.merge(part.id(), bytes, Long::sum);
            allBytes += bytes;
            promisedBytes += part.state() == CommitPart.State.STAGED ? 0 : bytes;
        });
    }
}
