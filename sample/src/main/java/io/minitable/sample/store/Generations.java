package io.minitable.sample.store;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.engine.Folders;
import io.minitable.engine.Sql;
import io.minitable.engine.TableName;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes and drops the generations of all a server's shards. While those in memory are over their budget, as when the
 * watermark is stuck and nothing can be folded, new ones go to a scratch file.
 */
final class Generations {
    private static final String OVERFLOW = "overflow";
    /** A refresh that spans two generations costs more, but a long one keeps folded changes in memory for longer. */
    private static final long SPAN_MICROS = 4 * 60_000_000L;

    private static final long MAX_BYTES = 256L << 20;

    private final Workshop workshop;
    private final long budgetBytes;
    private final Set<Generation> live = ConcurrentHashMap.newKeySet();
    private final AtomicLong names = new AtomicLong();

    Generations(Workshop workshop, long budgetBytes, MeterRegistry meters) {
        this.workshop = workshop;
        this.budgetBytes = budgetBytes;
        Path scratchFolder = workshop.engine().directory().resolve(OVERFLOW);
        Folders.delete(scratchFolder);
        String file = Folders.create(scratchFolder).resolve("changes.db").toString();
        workshop.run(session ->
                session.execute("ATTACH %s AS %s (RECOVERY_MODE 'no_wal_writes')".formatted(Sql.text(file), OVERFLOW)));
        gauge("memory", () -> bytes(false), meters);
        gauge("disk", () -> bytes(true), meters);
    }

    static void gauge(String place, Supplier<Number> bytes, MeterRegistry meters) {
        Gauge.builder("minitable.sample.changes.bytes", bytes)
                .tag("place", place)
                .description("Changes kept beside the bases: in the queue, in memory and on disk")
                .register(meters);
    }

    /** Whether changes up to {@code timestamp} belong in a newer generation than this one. */
    boolean isFull(Generation generation, long timestamp) {
        return timestamp - generation.openedAt() > SPAN_MICROS
                || generation.bytes() > Math.min(MAX_BYTES, budgetBytes / 4);
    }

    Generation create(RowFormat format, Set<Band> extracted, long timestamp) {
        String name = "changes_" + names.incrementAndGet();
        boolean onDisk = bytes(false) > budgetBytes;
        if (onDisk) {
            // Rows leave memory at a checkpoint.
            workshop.checkpoint(OVERFLOW);
        }
        TableName table = onDisk ? new TableName(OVERFLOW, name) : TableName.inMemory(name);
        var generation = new Generation(table, extracted, timestamp);
        forEachTable(generation, each -> "CREATE TABLE " + each + " (" + format.signedColumns() + ")");
        live.add(generation);
        return generation;
    }

    /** Drops the generations that nobody holds. */
    synchronized void collect() {
        for (Generation generation : List.copyOf(live)) {
            if (!generation.isHeld()) {
                forEachTable(generation, each -> "DROP TABLE " + each);
                live.remove(generation);
                if (isOnDisk(generation) && bytes(true) == 0) {
                    workshop.checkpoint(OVERFLOW);
                }
            }
        }
    }

    private void forEachTable(Generation generation, Function<TableName, String> statement) {
        workshop.commit(session -> generation.tables().stream()
                .map(statement)
                .map(session::execute)
                .toList());
    }

    private long bytes(boolean onDisk) {
        return live.stream()
                .filter(generation -> isOnDisk(generation) == onDisk)
                .mapToLong(Generation::bytes)
                .sum();
    }

    private static boolean isOnDisk(Generation generation) {
        return generation.table().database().equals(OVERFLOW);
    }
}
