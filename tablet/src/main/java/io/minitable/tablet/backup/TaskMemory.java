package io.minitable.tablet.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** The memory for the files of one task, which it obtains before it reads any. */
final class TaskMemory implements AutoCloseable {
    /** Folders and buckets each have one for restores, and one for the work that goes at a pace. */
    private static final int LANES = 4;

    private static final int PERMITS_A_LANE = 1 << 10;
    private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);

    private final MemoryAccount account;
    private final Lane lane;
    private final Cancellation cancellation;
    private final Claim claim;
    private int permits;

    /** Tasks that may be slow or hang together. They hold no more than their share of the memory, unless one alone needs more. */
    static final class Lane {
        private final Semaphore room = new Semaphore(PERMITS_A_LANE, true);
    }

    TaskMemory(MemoryAccount account, Lane lane, Cancellation cancellation) {
        this.account = account;
        this.lane = lane;
        this.cancellation = cancellation;
        this.claim = account.claim(Use.BACKUPS);
    }

    /** The most that a task can obtain. */
    long maxBytes() {
        return account.limitBytes(Use.BACKUPS);
    }

    /** What a task keeps within if it has the choice. */
    long laneBytes() {
        return maxBytes() / LANES;
    }

    /** Fails with 53200 if no task could ever obtain so many bytes. */
    void requireRoomFor(long bytes) {
        if (bytes > maxBytes()) {
            throw SqlState.OUT_OF_MEMORY.error(
                    "a tablet server needs %d MB for the files of a backup, and may take %d"
                            .formatted(bytes >> 20, maxBytes() >> 20),
                    "Give the tablet servers a larger heap with -Xmx.");
        }
    }

    /** Blocks until it holds so many bytes in place of those that it had. Fails with 53200 if it never could. */
    void obtain(long bytes) {
        close();
        requireRoomFor(bytes);
        int needed = (int) Math.min(PERMITS_A_LANE, bytes * PERMITS_A_LANE / laneBytes());
        while (!Uninterruptibles.tryAcquireUninterruptibly(lane.room, needed, BETWEEN_CHECKS)) {
            cancellation.check();
        }
        permits = needed;
        boolean _ = cancellation.await(claim.requestInFull(bytes));
    }

    @Override
    public void close() {
        claim.close();
        lane.room.release(permits);
        permits = 0;
    }
}
