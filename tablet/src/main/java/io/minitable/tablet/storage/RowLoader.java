package io.minitable.tablet.storage;

import com.google.common.collect.Lists;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Pace;
import io.minitable.rpc.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings rows into memory on other threads, so that the loop can then get them from the store without waiting. Waking a
 * thread costs more than a read does, so the loop itself looks for a lone row in the store's cache, and a busy node
 * hands over the other reads of all its tablets together. For use on the loop.
 */
public final class RowLoader {
    private static final int THREADS = 16;

    /** One turn takes no more threads than this, so that a large request leaves some for the others. */
    private static final int TASKS_A_TURN = 4;

    private static final int MIN_ROWS_A_TASK = 4;
    private static final int MIN_ITEMS_A_TASK = 64;

    /** More rows at once are worth the wake-up of a thread, and would hold up the loop. */
    private static final int MAX_ROWS_ON_LOOP = 2;

    private static final int MAX_HIT_LEAD = 32;
    private static final int ROWS_BETWEEN_TRIES = 32;

    private final Loop loop;
    private final BufferedStore store;
    private final HeldRows held;
    private final Worker readers;
    private final long intervalNanos;
    private final Pace pace;
    private List<HeldRows.Row> wanted = new ArrayList<>();
    private long lastWantedNanos;

    /** By how many the latest looks into the store's cache that found their row outnumber the others. */
    private int hitLead = MAX_HIT_LEAD;

    private int untriedRows;

    /**
     * Rows that stay in memory, and up to date, until they are released, which must happen once.
     *
     * @param loaded never fails: a row that could not be read fails again for whoever gets it
     */
    public record Hold(CompletableFuture<Void> loaded, Runnable release) {
        public static final Hold NONE = new Hold(Futures.done(), () -> {});
    }

    public RowLoader(Environment environment, BufferedStore store, Duration interval) {
        this.loop = environment.loop();
        this.store = store;
        this.held = store.held();
        this.readers = environment.newWorker("tablet-load", THREADS);
        this.intervalNanos = interval.toNanos();
        this.pace = Pace.spaced(loop, () -> intervalNanos);
        this.lastWantedNanos = loop.nanoTime();
    }

    /** Takes keys of {@link Space#ROWS}. The caller bounds how many it holds. */
    public Hold hold(List<byte[]> keys) {
        if (keys.isEmpty()) {
            return Hold.NONE;
        }
        List<HeldRows.Row> rows = new ArrayList<>(keys.size());
        var loads = new CompletableFuture<?>[keys.size()];
        for (byte[] key : keys) {
            HeldRows.Row row = held.hold(key);
            if (row.isNew()) {
                load(row, keys.size() <= MAX_ROWS_ON_LOOP);
            }
            loads[rows.size()] = row.loaded;
            rows.add(row);
        }
        return new Hold(CompletableFuture.allOf(loads), () -> rows.forEach(held::release));
    }

    /**
     * For rows that nothing writes meanwhile, and so need not be kept up to date: has its threads read them, each for some of the items.
     * That spares the loop all work on each row.
     */
    public <T> Hold readAside(List<T> items, BiConsumer<StoreReader, List<T>> reading) {
        int itemsATask = Math.max(MIN_ITEMS_A_TASK, Math.ceilDiv(items.size(), TASKS_A_TURN));
        return new Hold(
                CompletableFuture.allOf(Lists.partition(items, itemsATask).stream()
                        .map(some -> readers.run(() -> reading.accept(store.forAnyThread(), some))
                                .handle((_, _) -> true))
                        .toArray(CompletableFuture<?>[]::new)),
                () -> {});
    }

    /** As {@link Pace#hurryWhile}. */
    public void hurryWhile(BooleanSupplier condition) {
        pace.hurryWhile(condition);
    }

    public boolean isInMemory(byte[] key) {
        return held.find(key) != null;
    }

    private void load(HeldRows.Row row, boolean mayLookOnLoop) {
        if (store.awaitsFile(row.key)) {
            held.finishRead(row, null);
            Futures.complete(row.loaded);
            return;
        }
        PackedEdits.Edit buffered = store.findBuffered(Space.ROWS, row.key);
        buffered = buffered == null && mayLookOnLoop ? findCached(row.key) : buffered;
        if (buffered != null) {
            held.finishRead(row, held.reserve(buffered.value()));
            Futures.complete(row.loaded);
            return;
        }
        wanted.add(row);
        if (wanted.size() == 1) {
            long now = loop.nanoTime();
            if (now - lastWantedNanos < 2 * intervalNanos) {
                pace.markBusy();
            }
            lastWantedNanos = now;
            pace.atNextTurn(this::handOver);
        }
    }

    /** A look that misses is work done twice, so a store that is far larger than its cache gets only an occasional one. */
    private PackedEdits.@Nullable Edit findCached(byte[] key) {
        if (hitLead == 0 && ++untriedRows < ROWS_BETWEEN_TRIES) {
            return null;
        }
        untriedRows = 0;
        Optional<Store.Found> found = store.getPassedOnFromMemory(key);
        hitLead = Math.clamp(hitLead + (found.isPresent() ? 1L : -1L), 0, MAX_HIT_LEAD);
        return found.map(row -> new PackedEdits.Edit(row.value())).orElse(null);
    }

    /** Starts the reads that have been waiting for others to join them. */
    public void handOver() {
        if (wanted.isEmpty()) {
            return;
        }
        List<HeldRows.Row> turn = wanted;
        wanted = new ArrayList<>();
        int rowsATask = Math.max(MIN_ROWS_A_TASK, Math.ceilDiv(turn.size(), TASKS_A_TURN));
        for (List<HeldRows.Row> rows : Lists.partition(turn, rowsATask)) {
            var found = new PackedEdits.@Nullable Edit[rows.size()];
            readers.run(() -> {
                        for (int i = 0; i < found.length; i++) {
                            found[i] = held.reserve(store.getPassedOn(rows.get(i).key));
                        }
                    })
                    .whenComplete((_, _) -> {
                        for (int i = 0; i < found.length; i++) {
                            held.finishRead(rows.get(i), found[i]);
                        }
                        rows.forEach(row -> Futures.complete(row.loaded));
                    });
        }
    }
}
