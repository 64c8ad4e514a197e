package io.minitable.vector.heap;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Grants claims while the heap has room. Only a full collection can tell garbage from what is alive, so it asks for one when the heap may
 * be too full, as the JDK does for direct buffers, and refuses only by what that leaves.
 */
final class HeapRoom implements Claimant.Room {
    static final HeapRoom OF_PROCESS = new HeapRoom(new HeapGauge.OfProcess());

    /** A claimant may take so much without waiting, whatever the others hold. */
    private static final long SMALL_BYTES = 4 << 20;

    /** The heap is looked at once for so many bytes of a claimant. */
    private static final long STEP_BYTES = 1 << 20;

    /** A claimant that has taken over this part of the heap is heavy. It is refused first, which makes room for the others. */
    private static final double HEAVY = 1.0 / 32;

    /** The part of the heap that may be alive with a claim. */
    private static final double LIMIT = 0.75;

    private static final double LIMIT_FOR_HEAVY = 0.65;

    /** So much of the heap may fill beyond a limit before it is collected, so that one collection serves many claims. */
    private static final double SLACK = 0.08;

    /** Between two collections the node runs for at least so many times as long as the first took. */
    private static final int REST_TO_PAUSE = 3;

    private final HeapGauge heap;

    /** Granted, and perhaps not on the heap yet. */
    private final AtomicLong promisedBytes = new AtomicLong();

    /** Of the running claimants that are not small. */
    private final Map<Claimant, Standing> standings = new ConcurrentHashMap<>();

    private long seenCollections;
    private long nextCollectionNanos = System.nanoTime();

    /** Guarded by the room. */
    private static final class Standing {
        /** Claimed since the last collection of any kind. */
        long youngBytes;

        /** So its other threads, which wait in line, cause no more collections. */
        boolean isRefused;
    }

    HeapRoom(HeapGauge heap) {
        this.heap = heap;
    }

    @Override
    public boolean grants(Claimant claimant, long bytes, long totalBytes) {
        long steps = totalBytes / STEP_BYTES - (totalBytes - bytes) / STEP_BYTES;
        if (totalBytes <= SMALL_BYTES || steps == 0) {
            promisedBytes.addAndGet(bytes);
            return true;
        }
        Standing standing = standings.computeIfAbsent(claimant, _ -> new Standing());
        synchronized (this) {
            standing.isRefused =
                    standing.isRefused || !fits(bytes, totalBytes > HEAVY * heap.maxBytes() ? LIMIT_FOR_HEAVY : LIMIT);
            if (!standing.isRefused) {
                standing.youngBytes += steps * STEP_BYTES;
                promisedBytes.addAndGet(bytes);
            }
            return !standing.isRefused;
        }
    }

    private boolean fits(long bytes, double limit) {
        double roomBytes = limit * heap.maxBytes() - bytes;
        if (roomBytes < 0) {
            return false;
        } else if (promisedBytes.get() + mostAliveBytes() <= roomBytes + SLACK * heap.maxBytes()) {
            return true;
        }
        collect();
        return promisedBytes.get() + heap.usedBytes() <= roomBytes;
    }

    /** New objects are taken for garbage unless a running claimant has made them. Others count once they have grown old. */
    private long mostAliveBytes() {
        long collections = heap.collections();
        if (collections != seenCollections) {
            seenCollections = collections;
            standings.values().forEach(standing -> standing.youngBytes = 0);
        }
        long youngBytes = standings.values().stream()
                .mapToLong(standing -> standing.youngBytes)
                .sum();
        return Math.min(heap.usedBytes(), heap.oldBytes() + youngBytes);
    }

    private void collect() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(nextCollectionNanos - System.nanoTime()));
        long startNanos = System.nanoTime();
        heap.collect();
        long endNanos = System.nanoTime();
        nextCollectionNanos = endNanos + REST_TO_PAUSE * (endNanos - startNanos);
    }

    @Override
    public void taken(long bytes) {
        promisedBytes.addAndGet(-bytes);
    }

    @Override
    public void ended(Claimant claimant) {
        standings.remove(claimant);
    }
}
