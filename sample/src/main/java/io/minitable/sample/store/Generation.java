package io.minitable.sample.store;

import io.minitable.engine.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A table of signed rows that arrived together. It is dropped when its shard and every reader have let go of it.
 *
 * <p>The rows of the small bands are also in a second table, the <em>extract</em>, so that a read of a small sample need
 * not skip those of the largest, and yet every read needs only one table.
 */
final class Generation {
    private final TableName table;
    private final TableName extract;
    private final Set<Band> extracted;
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
    Generation(TableName table, Set<Band> extracted, long openedAt) {
        this.table = table;
        this.extract = new TableName(table.database(), table.name() + "_extract");
        this.extracted = extracted;
        this.openedAt = openedAt;
    }

    TableName table() {
        return table;
    }

    List<TableName> tables() {
        return extracted.isEmpty() ? List.of(table) : List.of(table, extract);
    }

    /** Whether the band's rows belong in this one of its tables. */
    boolean stores(Band band, TableName in) {
        return in.equals(table) || extracted.contains(band);
    }

    /** The smaller of the tables that have all the rows of these bands. */
    TableName tableFor(List<Band> bands) {
        return extracted.containsAll(bands) ? extract : table;
    }

    long openedAt() {
        return openedAt;
    }

    long bytes() {
        return bytes.get();
    }

    void added(Band band, long firstCommitted, long lastDue, long addedBytes) {
        contents.merge(band, new Times(firstCommitted, lastDue), Times::including);
        bytes.addAndGet(extracted.contains(band) ? 2 * addedBytes : addedBytes);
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
