package io.minitable.sample.store;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Lists;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.engine.RowLayout;
import io.minitable.engine.TableName;
import io.minitable.engine.TableWriter;
import io.minitable.protocol.RowChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The changes to a shard that are not yet in its bases: a queue, and then generations. All the bands share them, because
 * DuckDB takes longer to set up the scan of one more table than to skip the rows of the other bands.
 */
final class SignedRows {
    /** About what a signed row's hidden columns and string headers take in memory. */
    private static final int ROW_OVERHEAD_BYTES = 88;

    private static final long MAX_DRAIN_BYTES = 16L << 20;
    private static final long MIN_PART_BYTES = 2L << 20;

    private final Generations supply;
    private final ShardWriter writer;
    private final Collection<Band> allBands;
    private final Queue<Batch> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final List<Generation> generations = new ArrayList<>();
    private RowFormat format;

    private record Batch(Band band, List<RowChange> changes, long firstTimestamp, long lastTimestamp, long bytes) {}

    /** The collection of bands is the shard's own, and changes. */
    SignedRows(Generations supply, ShardWriter writer, Collection<Band> bands, RowFormat format) {
        this.allBands = bands;
        this.supply = supply;
        this.writer = writer;
        this.format = format;
    }

    /** Queues changes without blocking. */
    void enqueue(Band band, List<RowChange> changes) {
        long first = Long.MAX_VALUE;
        long last = Long.MIN_VALUE;
        long bytes = 0;
        long added = 0;
        for (RowChange change : changes) {
            first = Math.min(first, change.getTimestamp());
            last = Math.max(last, change.getTimestamp());
            added += Boolean.compare(change.hasAfter(), change.hasBefore());
            int rows = (change.hasBefore() ? 1 : 0) + (change.hasAfter() ? 1 : 0);
            bytes += rows * (ROW_OVERHEAD_BYTES + (long) change.getKey().size())
                    + change.getBefore().size()
                    + change.getAfter().size();
        }
        if (!changes.isEmpty()) {
            band.countRows(added);
            queuedBytes.addAndGet(bytes);
            queue.add(new Batch(band, List.copyOf(changes), first, last, bytes));
        }
    }

    synchronized String keyColumns() {
        return format.layout().schema().keyColumns().stream()
                .map(RowLayout::columnName)
                .collect(joining(", "));
    }

    long queuedBytes() {
        return queuedBytes.get();
    }

    /** Drains a bounded part of the queue, so that readers get their turn. Returns whether much more is waiting. */
    synchronized boolean drainSome() {
        if (!queue.isEmpty()) {
            drainFront();
        }
        return queuedBytes() > MAX_DRAIN_BYTES;
    }

    /** Drains all that is queued now. */
    synchronized void drain() {
        for (int batches = queue.size(); batches > 0; ) {
            batches -= drainFront();
        }
    }

    /** The generations, with every queued change to these bands up to {@code timestamp}. The caller releases them. */
    synchronized List<Generation> hold(List<Band> bands, long timestamp) {
        while (queue.stream().anyMatch(batch -> batch.firstTimestamp() <= timestamp && bands.contains(batch.band()))) {
            drainFront();
        }
        generations.forEach(Generation::hold);
        return List.copyOf(generations);
    }

    /** As {@link #hold}, for a fold. No change to the band that is drained afterwards is due at or below the cut. */
    synchronized List<Generation> seal(Band band, long cut) {
        List<Generation> held = hold(List.of(band), cut);
        band.seal(cut);
        return held;
    }

    /** Returns the number of batches that it took from the queue. */
    private int drainFront() {
        List<Batch> taken = new ArrayList<>();
        long bytes = 0;
        for (Batch batch : queue) {
            taken.add(batch);
            bytes += batch.bytes();
            if (bytes > MAX_DRAIN_BYTES) {
                break;
            }
        }
        List<Batch> batches =
                taken.stream().filter(batch -> !batch.band().isDiscarded()).toList();
        if (!batches.isEmpty()) {
            store(batches);
        }
        taken.forEach(_ -> queue.remove());
        queuedBytes.addAndGet(-bytes);
        return taken.size();
    }

    private void store(List<Batch> batches) {
        long last = batches.stream().mapToLong(Batch::lastTimestamp).max().orElseThrow();
        if (generations.isEmpty() || supply.isFull(generations.getLast(), last)) {
            generations.add(supply.create(format, smallBands(), last));
        }
        Generation newest = generations.getLast();
        // Encoding bounds a catch-up, so a long queue is shared among the cores. No reader starts until all are done.
        long bytes = batches.stream().mapToLong(Batch::bytes).sum();
        int partSize = (int) Math.ceilDiv(batches.size(), 1 + bytes / MIN_PART_BYTES);
        Lists.partition(batches, partSize).parallelStream().forEach(part -> append(newest, part));
        for (Batch batch : batches) {
            newest.added(batch.band(), batch.firstTimestamp(), batch.band().due(batch.lastTimestamp()), batch.bytes());
        }
    }

    /** The bands of the samples that are at most half as large as the largest. */
    private Set<Band> smallBands() {
        List<Band> bands = List.copyOf(allBands);
        long half = bands.stream()
                .mapToLong(band -> band.hashes().last() >>> 1)
                .max()
                .orElse(0);
        return bands.stream()
                .filter(band -> Long.compareUnsigned(band.hashes().last(), half) <= 0)
                .collect(toUnmodifiableSet());
    }

    private void append(Generation generation, List<Batch> batches) {
        writer.run(session -> {
            for (TableName name : generation.tables()) {
                List<Batch> stored = batches.stream()
                        .filter(batch -> generation.stores(batch.band(), name))
                        .toList();
                if (!stored.isEmpty()) {
                    session.append(name, table -> stored.forEach(batch -> write(table, batch)));
                }
            }
        });
    }

    private void write(TableWriter table, Batch batch) {
        batch.changes().forEach(change -> write(table, batch.band(), change));
    }

    private void write(TableWriter table, Band band, RowChange change) {
        Key key = Key.from(change.getKey());
        long timestamp = change.getTimestamp();
        if (band.floors().covers(key, timestamp)) {
            return;
        }
        if (change.hasBefore()) {
            RowFormat.beginSigned(table, band, -1, timestamp);
            format.finishRow(
                    table, key, change.getBeforeTimestamp(), change.getBefore().toByteArray());
        }
        if (change.hasAfter()) {
            RowFormat.beginSigned(table, band, 1, timestamp);
            format.finishRow(table, key, timestamp, change.getAfter().toByteArray());
        }
    }

    /** Removes the drained changes to some keys of a band, which is not being folded. */
    synchronized void forget(Band band, KeyRange keys) {
        for (Generation generation : generations) {
            if (generation.mayHold(band, Long.MIN_VALUE, Long.MAX_VALUE)) {
                String where =
                        " WHERE _band = " + band.id() + " AND " + format.keys().within(keys, KeyRange.ALL);
                long unfolded = writer.commit(session -> {
                    long sum =
                            ShardFile.sum(session, "_sign", generation.table() + where + " AND _due > " + band.cut());
                    generation.tables().forEach(table -> session.execute("DELETE FROM " + table + where));
                    return sum;
                });
                band.countRows(-unfolded);
            }
        }
    }

    /** Lets go of the generations in which every change has been folded or discarded. */
    synchronized void retire() {
        generations.removeIf(generation -> {
            boolean spent = generation.isSpent();
            if (spent) {
                generation.release();
            }
            return spent;
        });
    }

    synchronized void widen(RowFormat wider) {
        for (Generation generation : generations) {
            List<String> statements = generation.tables().stream()
                    .flatMap(table -> wider.layout().widen(table, format.layout()).stream())
                    .toList();
            writer.run(session -> statements.forEach(session::execute));
        }
        format = wider;
    }
}
