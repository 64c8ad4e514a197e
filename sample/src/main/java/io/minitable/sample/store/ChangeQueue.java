package io.minitable.sample.store;

import io.minitable.protocol.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A band's changes from their arrival until its blocks have them. Adding never waits. One thread at a time takes them, and
 * removes them only once they are applied, so a reader that finds none knows that the blocks are complete.
 */
final class ChangeQueue {
    static final long FULL_BATCH_BYTES = 16 << 20;

    /** About what the objects of a change take. */
    private static final int CHANGE_OVERHEAD_BYTES = 150;

    private final Queue<Item> items = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();

    sealed interface Item {}

    record Changes(List<RowChange> changes, long earliest, long bytes) implements Item {}

    /** Asks for the state that has all the changes ahead of it, and none of those behind. */
    record Marker(CompletableFuture<BandState> state) implements Item {}

    void add(List<RowChange> changes) {
        long earliest = Long.MAX_VALUE;
        long size = 0;
        for (RowChange change : changes) {
            earliest = Math.min(earliest, change.getTimestamp());
            size += CHANGE_OVERHEAD_BYTES
                    + (long) change.getKey().size()
                    + change.getAfter().size();
        }
        bytes.addAndGet(size);
        items.add(new Changes(changes, earliest, size));
    }

    CompletableFuture<BandState> mark() {
        var marker = new Marker(new CompletableFuture<>());
        items.add(marker);
        return marker.state;
    }

    boolean hasChangesUpTo(long timestamp) {
        for (Item item : items) {
            if (item instanceof Changes changes && changes.earliest <= timestamp) {
                return true;
            }
        }
        return false;
    }

    /** The oldest items, which stay queued. Only the last of them can be a marker. */
    List<Item> nextBatch() {
        List<Item> batch = new ArrayList<>();
        long size = 0;
        for (Item item : items) {
            batch.add(item);
            size += item instanceof Changes changes ? changes.bytes : FULL_BATCH_BYTES;
            if (size >= FULL_BATCH_BYTES) {
                break;
            }
        }
        return batch;
    }

    void removeBatch(int count) {
        for (int i = 0; i < count; i++) {
            if (items.remove() instanceof Changes changes) {
                bytes.addAndGet(-changes.bytes);
            }
        }
    }

    boolean isEmpty() {
        return items.isEmpty();
    }

    long bytes() {
        return bytes.get();
    }
}
