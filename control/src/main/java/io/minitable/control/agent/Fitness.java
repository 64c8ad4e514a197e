package io.minitable.control.agent;

import io.minitable.rpc.Loop;
import java.time.Duration;

/** What a node knows against itself, so that no other is told that it may stop on the strength of this one. Any thread may call. */
public final class Fitness {
    public static final String MAY_STOP = "has just been told that it may stop";
    public static final String DISK_FULL = "has a full disk";

    /** How long a yes from {@code /safe-to-stop} holds. */
    private static final Duration LEAVE_TO_STOP = Duration.ofSeconds(30);

    /** What a log keeps in reserve by default, and twice what a shard goes on for without a checkpoint. */
    private static final long LEAST_FREE_BYTES = 128L << 20;

    private final Loop loop;
    private volatile long mayStopUntilNanos;
    private volatile boolean stopping;
    private volatile boolean diskFull;

    Fitness(Loop loop) {
        this.loop = loop;
        this.mayStopUntilNanos = loop.nanoTime();
    }

    void noteLeaveToStop() {
        mayStopUntilNanos = loop.nanoTime() + LEAVE_TO_STOP.toNanos();
    }

    public void noteStopping() {
        stopping = true;
    }

    public void noteFreeBytes(long freeBytes) {
        diskFull = freeBytes < LEAST_FREE_BYTES;
    }

    /** What follows the node's name in a sentence, or the empty string if it is fit. */
    String flaw() {
        if (stopping) {
            return "is stopping";
        }
        if (loop.nanoTime() - mayStopUntilNanos < 0) {
            return MAY_STOP;
        }
        return diskFull ? DISK_FULL : "";
    }
}
