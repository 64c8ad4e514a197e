package io.minitable.vector.heap;

import io.minitable.rpc.memory.CacheBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Grants claims while the heap has room. Only a full collection can tell garbage from what is alive, so it asks for one when the heap may
 * be too full, as the JDK does for direct buffers. If that leaves no room, the caches give way, and only then is a claim refused.
 *
 * <p>Its lock guards only the counts. Nobody waits or collects with it, so a claim that fits is granted while others wait.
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

    /** Caches may share objects with running queries, so an eviction can free less than it counts. The last of these empties them. */
    private static final int MAX_EVICTIONS = 3;

    private final HeapGauge heap;
    private final HeapCollector collector;
    private volatile CacheBudget caches = CacheBudget.unlimited();

    /** Granted, and perhaps not on the heap yet. */
    private final AtomicLong promisedBytes = new AtomicLong();

    /** Of the running claimants that are not small. */
    private final Map<Claimant, Standing> standings = new ConcurrentHashMap<>();

    private long seenCollections;

    private static final class Standing {
        /** Claimed since the last collection of any kind. Guarded by the room. */
        long youngBytes;

        /** So its other threads cause no more collections. */
        volatile boolean isRefused;
    }

    HeapRoom(HeapGauge heap) {
        this.heap = heap;
        this.collector = new HeapCollector(heap, bytes -> caches.release(bytes));
    }

    void reclaimFrom(CacheBudget budget) {
        caches = budget;
    }

    @Override
    public boolean grants(Claimant claimant, long bytes, long totalBytes) {
        long steps = totalBytes / STEP_BYTES - (totalBytes - bytes) / STEP_BYTES;
        if (totalBytes <= SMALL_BYTES || steps == 0) {
            promisedBytes.addAndGet(bytes);
            return true;
        }
        Standing standing = standings.computeIfAbsent(claimant, _ -> new Standing());
        double limit = totalBytes > HEAVY * heap.maxBytes() ? LIMIT_FOR_HEAVY : LIMIT;
        if (standing.isRefused || !reserve(standing, bytes, steps * STEP_BYTES, (long) (limit * heap.maxBytes()))) {
            standing.isRefused = true;
            return false;
        }
        return true;
    }

    private boolean reserve(Standing standing, long bytes, long youngBytes, long limitBytes) {
        long slackBytes = (long) (SLACK * heap.maxBytes());
        if (bytes > limitBytes) {
            return false;
        } else if (tryReserve(standing, bytes, youngBytes, limitBytes + slackBytes) <= 0) {
            return true;
        }
        collector.collect(0);
        for (int evictions = 1; ; evictions++) {
            long lackingBytes = tryReserve(standing, bytes, youngBytes, limitBytes);
            if (lackingBytes <= 0) {
                return true;
            } else if (evictions > MAX_EVICTIONS || lackingBytes > caches.usedBytes() || standing.isRefused) {
                return false;
            }
            collector.collect(evictions == MAX_EVICTIONS ? caches.usedBytes() : lackingBytes + slackBytes / 2);
        }
    }

    /** Gives how many bytes are lacking within a limit. Unless that is above 0, the claim is granted. */
    private synchronized long tryReserve(Standing standing, long bytes, long youngBytes, long limitBytes) {
        long lackingBytes = promisedBytes.get() + mostAliveBytes() + bytes - limitBytes;
        if (lackingBytes <= 0) {
            standing.youngBytes += youngBytes;
            promisedBytes.addAndGet(bytes);
        }
        return lackingBytes;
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

    @Override
    public void taken(long bytes) {
        promisedBytes.addAndGet(-bytes);
    }

    @Override
    public void ended(Claimant claimant) {
        standings.remove(claimant);
    }
}
