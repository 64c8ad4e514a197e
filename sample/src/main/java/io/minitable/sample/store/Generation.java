package io.minitable.sample.store;

import io.minitable.engine.TableName;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A table of signed rows that arrived together. It is dropped when its shard and every reader have let go of it. */
final class Generation {
    private final TableName table;
    private final long openedAt;
    private final AtomicInteger holders = new AtomicInteger(1);
    private final AtomicLong bytes = new AtomicLong();
    private final Map<Band, Times> contents = new ConcurrentHashMap<>();

    private record Times(long firstCommitted, long lastDue) {
        Times including(Times other) {
            return new Times(Math.min(firstCommitted, other.firstCommitted), Math.max(lastDue, other.lastDue));
        }
    }

    /** Makes a generation, held by its shard, whose first changes reach up to {@code openedAt}. */
    Generation(TableName table, long openedAt) {
        this.table = table;
        this.openedAt = openedAt;
    }

    TableName table() {
        return table;
    }

    long openedAt() {
        return openedAt;
    }

    long bytes() {
        return bytes.get();
    }

    void added(Band band, long firstCommitted, long lastDue, long addedBytes) {
        contents.merge(band, new Times(firstCommitted, lastDue), Times::including);
        bytes.addAndGet(addedBytes);
    }

    /** False if it surely has no change to the band that committed, or is due, after {@code from} and up to {@code to}. */
    boolean mayHold(Band band, long from, long to) {
        Times times = contents.get(band);
        return times != null && times.lastDue() > from && times.firstCommitted() <= to;
    }

    boolean mayHold(List<Band> bands, long from, long to) {
        return bands.stream().anyMatch(band -> mayHold(band, from, to));
    }

    boolean isSpent() {
        return contents.keySet().stream()
                .allMatch(band -> band.isDiscarded() || !mayHold(band, band.cut(), Long.MAX_VALUE));
    }

    void hold() {
        holders.incrementAndGet();
    }

    void release() {
        holders.decrementAndGet();
    }

    boolean isHeld() {
        return holders.get() > 0;
    }
}
