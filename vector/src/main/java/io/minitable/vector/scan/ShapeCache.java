package io.minitable.vector.scan;

import io.minitable.protocol.RowBatch;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.heap.Claimant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is kept for the {@linkplain Shape shapes} of recent queries, within a bound on its memory. Any thread may use it.
 *
 * <p>Entries differ a million times in size, and hardly in what they save. So those go first that save least for each byte.
 */
public final class ShapeCache<V> {
    /** Above the 15 minutes that are a common refresh of dashboards. */
    public static final Duration IDLE_LIMIT = Duration.ofMinutes(17);
    /** Most shapes never come a second time. */
    private static final Duration FIRST_IDLE_LIMIT = Duration.ofMinutes(6);

    /** The windows that one form is kept for: the last hour, the last day, each with every side of a join, and so on. */
    private static final int MAX_WINDOWS = 256;

    private static final int ENTRY_BYTES = 2048;
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

    /** A use this soon after another is taken for a further round of the same query. */
    private static final long ROUND_NANOS = Duration.ofSeconds(2).toNanos();

    /** This part goes first to the entries that were just used, whatever their worth: their queries may have more rounds, or run again to be younger. */
    private static final double ROUND_SHARE = 0.4;

    private final long maxBytes;
    private final CacheBudget budget;
    private final CacheBudget.Share share;

    private final Map<Key, List<Entry>> entries = new HashMap<>();

    /** A shape holds on to the sides of its joins, and many hold the same. This has how many entries count each batch of them. */
    private final IdentityHashMap<RowBatch, Integer> sideHolders = new IdentityHashMap<>();

    private long usedBytes;
    private long sideBytes;
    private long evictions;
    private long trimmedNanos = System.nanoTime();

    private record Key(Object scope, Shape.Form form) {}

    /** A value's place in the cache. One that has been evicted can still be used, but is not found again. */
    public final class Entry {
        private final Key key;
        private final V value;
        private volatile Shape shape;
        private List<RowBatch> sides = List.of();
        private long sizeBytes;
        private long buildNanos;
        private long usedNanos;
        private long countedNanos;
        /** Between its last two uses, or a minute if that is more. */
        private long periodNanos = MINUTE_NANOS;
        /** Spent on keeping it up since its last use. */
        private long upkeepNanos;

        private int uses;
        private boolean dropped;

        private Entry(Key key, Shape shape, V value) {
            this.key = key;
            this.shape = shape;
            this.value = value;
        }

        public V value() {
            return value;
        }

        public boolean isEvicted() {
            synchronized (ShapeCache.this) {
                return dropped;
            }
        }

        /** Notes its size, and what a query has spent on it. Every claim must be followed by this. */
        public void weigh(long valueBytes, long spentNanos) {
            synchronized (ShapeCache.this) {
                noteUse();
                buildNanos = Math.max(buildNanos, spentNanos);
                resize(valueBytes, usedNanos);
            }
            budget.enforce();
        }

        void noteUse() {
            synchronized (ShapeCache.this) {
                long now = System.nanoTime();
                if (uses == 0 || now - countedNanos > ROUND_NANOS) {
                    periodNanos = uses == 0 ? MINUTE_NANOS : Math.max(MINUTE_NANOS, now - usedNanos);
                    uses++;
                    countedNanos = now;
                }
                usedNanos = now;
                upkeepNanos = 0;
            }
        }

        /** Whether keeping it up while nobody asks has so far cost less than it is likely to save. */
        public boolean isWorthUpkeep() {
            synchronized (ShapeCache.this) {
                return !isIdle(System.nanoTime()) && upkeepNanos <= buildNanos / (uses > 1 ? 1 : 8);
            }
        }

        /** As {@link #weigh}, for work that no query has asked for. */
        public void weighUpkeep(long moreBytes, long spentNanos) {
            synchronized (ShapeCache.this) {
                upkeepNanos += spentNanos;
                resize(sizeBytes - ENTRY_BYTES + moreBytes, System.nanoTime());
            }
            budget.enforce();
        }

        private boolean isIdle(long now) {
            return now - usedNanos >= (uses > 1 ? IDLE_LIMIT : FIRST_IDLE_LIMIT).toNanos();
        }

        private void resize(long valueBytes, long now) {
            usedBytes += dropped ? 0 : ENTRY_BYTES + valueBytes - sizeBytes;
            sizeBytes = ENTRY_BYTES + valueBytes;
            if (!dropped) {
                hold(shape.fragment().joins().stream()
                        .flatMap(join -> join.side().batches().stream())
                        .toList());
            }
            if (sizeBytes > maxBytes && !dropped) {
                drop(this);
            }
            // A side's shares grow as its other holders go, so one pass may not be enough.
            while (sizeBytes() > maxBytes || now - trimmedNanos > MINUTE_NANOS) {
                trim(now, sizeBytes() > maxBytes ? maxBytes - maxBytes / 10 : maxBytes);
            }
            share.resize(sizeBytes());
        }

        private void hold(List<RowBatch> batches) {
            for (RowBatch batch : batches) {
                sideBytes += sideHolders.merge(batch, 1, Integer::sum) == 1 ? batch.getSerializedSize() : 0;
            }
            for (RowBatch batch : sides) {
                sideBytes -=
                        sideHolders.computeIfPresent(batch, (_, holders) -> holders == 1 ? null : holders - 1) == null
                                ? batch.getSerializedSize()
                                : 0;
            }
            sides = batches;
        }

        /** With its share of its sides. */
        private long weight() {
            long bytes = sizeBytes;
            for (RowBatch batch : sides) {
                bytes += Math.ceilDiv(batch.getSerializedSize(), sideHolders.getOrDefault(batch, 1));
            }
            return bytes;
        }

        /** What it saves in a while, for each byte. A dashboard that has missed several refreshes is likely closed. */
        private double worth(long now) {
            double periods = Math.max(1, (double) (now - usedNanos) / periodNanos);
            return Math.min(uses, 4) * (double) buildNanos / periodNanos / weight() / Math.pow(periods, 4);
        }
    }

    public ShapeCache(long maxBytes, CacheBudget budget) {
        this.maxBytes = maxBytes;
        this.budget = budget;
        this.share = budget.add(bytes -> trim(System.nanoTime(), bytes));
    }

    /**
     * The entry whose value is best moved to a shape, if any is near enough.
     *
     * @param scope what else must be equal, such as the keys that are read
     */
    public @Nullable Entry find(Object scope, Shape shape) {
        return nearest(shape, windows(new Key(scope, shape.form())));
    }

    /** Finds that entry, or makes one. From now on it is taken to have this shape. */
    public Entry claim(Object scope, Shape shape, Supplier<V> maker) {
        var key = new Key(scope, shape.form());
        // Comparing shapes may read their joins' sides, so it is done outside the lock for all but the newest entries.
        List<Entry> seen = windows(key);
        Entry entry = nearest(shape, seen);
        synchronized (this) {
            List<Entry> windows = entries.computeIfAbsent(key, _ -> new ArrayList<>());
            if (entry == null || entry.dropped) {
                List<Entry> newest =
                        windows.stream().filter(each -> !seen.contains(each)).toList();
                entry = Claimant.withoutWaiting(() -> Optional.ofNullable(nearest(shape, newest)))
                        .orElse(null);
            }
            entry = entry == null ? new Entry(key, shape, maker.get()) : entry;
            entry.shape = shape;
            windows.remove(entry);
            windows.addFirst(entry);
            if (windows.size() > MAX_WINDOWS) {
                drop(windows.getLast());
            }
            return entry;
        }
    }

    public synchronized List<Entry> entriesOf(Predicate<Object> scopes) {
        return entries.entrySet().stream()
                .filter(form -> scopes.test(form.getKey().scope))
                .flatMap(form -> form.getValue().stream())
                .toList();
    }

    private synchronized List<Entry> windows(Key key) {
        return List.copyOf(entries.getOrDefault(key, List.of()));
    }

    private @Nullable Entry nearest(Shape shape, List<Entry> windows) {
        return shape.nearest(windows, entry -> entry.shape);
    }

    /** Keeps the entries that are worth most, up to so many bytes. */
    private synchronized void trim(long now, long keptBytes) {
        trimmedNanos = now;
        List<Entry> latestFirst = entries.values().stream()
                .flatMap(List::stream)
                .filter(entry -> entry.uses > 0)
                .sorted(Comparator.comparingLong(entry -> now - entry.usedNanos))
                .toList();
        long room = keptBytes;
        List<Entry> rest = new ArrayList<>();
        long roomOfOthers = room - (long) (ROUND_SHARE * (double) keptBytes);
        for (Entry entry : latestFirst) {
            if (now - entry.usedNanos < ROUND_NANOS && room - entry.weight() > roomOfOthers) {
                room -= entry.weight();
            } else {
                rest.add(entry);
            }
        }
        rest.sort(Comparator.comparingDouble(entry -> -entry.worth(now)));
        for (Entry entry : rest) {
            if (entry.weight() <= room && !entry.isIdle(now)) {
                room -= entry.weight();
            } else {
                drop(entry);
            }
        }
    }

    private void drop(Entry entry) {
        entry.dropped = true;
        usedBytes -= entry.sizeBytes;
        entry.hold(List.of());
        share.resize(sizeBytes());
        evictions++;
        entries.computeIfPresent(
                entry.key, (_, windows) -> windows.remove(entry) && windows.isEmpty() ? null : windows);
    }

    public synchronized long sizeBytes() {
        return usedBytes + sideBytes;
    }

    public synchronized long evictions() {
        return evictions;
    }
}
