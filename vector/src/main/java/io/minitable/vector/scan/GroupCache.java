package io.minitable.vector.scan;

import io.minitable.core.KeyRange;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.block.ShardView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Kept} results of recent queries, within a bound on their memory. Any thread may use it.
 *
 * <p>Entries differ a million times in size, and hardly in what they save. So those go first that save least for each byte.
 */
final class GroupCache {
    static final Duration IDLE_LIMIT = Duration.ofMinutes(15);

    /** The settings that one form is kept for: the last hour, the last day, each with every side of a join, and so on. */
    private static final int MAX_SETTINGS = 256;

    private static final int ENTRY_BYTES = 2048;
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

    /** A use this soon after another is taken for a further round of the same query. */
    private static final long ROUND_NANOS = Duration.ofSeconds(2).toNanos();

    private final long maxBytes;
    private final TimeIndexes indexes;
    private final WideCodes wideCodes;
    private final Map<Key, List<Entry>> entries = new HashMap<>();
    private long usedBytes;
    private long trimmedNanos = System.nanoTime();

    /** What two queries must share for the groups of one to serve the other. */
    private record Key(Shape.Form form, @Nullable Leaders leaders, KeyRange keys, long lastHash, List<Long> bands) {
        Key(Shape shape, @Nullable Leaders leaders, ShardView view) {
            this(
                    shape.form(),
                    leaders,
                    view.scope().keys(),
                    view.scope().lastHash(),
                    view.mark().origins());
        }
    }

    final class Entry {
        private final Key key;
        private final Kept<?> kept;
        private long sizeBytes;
        private long scanNanos;
        private long usedNanos;
        private int uses;
        private boolean dropped;

        private Entry(Key key, Kept<?> kept) {
            this.key = key;
            this.kept = kept;
        }

        Kept<?> kept() {
            return kept;
        }

        /** Notes its size, with that of its query, and what a query has spent on it. */
        void weigh(long queryBytes, long spentNanos) {
            long bytes = ENTRY_BYTES + kept.sizeBytes() + queryBytes;
            synchronized (GroupCache.this) {
                long now = System.nanoTime();
                uses += uses == 0 || now - usedNanos > ROUND_NANOS ? 1 : 0;
                usedNanos = now;
                scanNanos = Math.max(scanNanos, spentNanos);
                usedBytes += dropped ? 0 : bytes - sizeBytes;
                sizeBytes = bytes;
                if (usedBytes > maxBytes || now - trimmedNanos > MINUTE_NANOS) {
                    trim(now);
                }
            }
        }

        /** Dashboards repeat about once a minute, so one that has been idle for several is likely closed. */
        private double worth(long now) {
            double idleMinutes = Math.max(1, (double) (now - usedNanos) / MINUTE_NANOS);
            return Math.min(uses, 4) * (double) scanNanos / sizeBytes / Math.pow(idleMinutes, 4);
        }
    }

    GroupCache(long maxBytes) {
        this.indexes = new TimeIndexes(maxBytes / 4);
        this.wideCodes = new WideCodes(maxBytes / 8);
        this.maxBytes = maxBytes - maxBytes / 4 - maxBytes / 8;
    }

    TimeIndexes indexes() {
        return indexes;
    }

    WideCodes wideCodes() {
        return wideCodes;
    }

    /** What a query would find, if anything. */
    @Nullable
    Kept<?> peek(Shape shape, @Nullable Leaders leaders, ShardView view) {
        Entry entry = nearest(shape, settingsOf(new Key(shape, leaders, view)));
        return entry == null ? null : entry.kept;
    }

    boolean hasRoomFor(Kept<?> kept) {
        return kept.sizeBytes() <= maxBytes - maxBytes / 10;
    }

    private synchronized List<Entry> settingsOf(Key key) {
        return List.copyOf(entries.getOrDefault(key, List.of()));
    }

    /** It may compare the sides of joins, which takes too long to hold the cache's lock for. */
    private static @Nullable Entry nearest(Shape shape, List<Entry> settings) {
        return shape.nearest(settings, entry -> entry.kept.shape());
    }

    /** Finds or makes the entry for a query. */
    Entry claim(Shape shape, @Nullable Leaders leaders, ShardView view) {
        var key = new Key(shape, leaders, view);
        List<Entry> seen = settingsOf(key);
        Entry entry = nearest(shape, seen);
        synchronized (this) {
            List<Entry> settings = entries.computeIfAbsent(key, _ -> new ArrayList<>());
            if (entry == null || entry.dropped) {
                entry = nearest(
                        shape,
                        settings.stream().filter(each -> !seen.contains(each)).toList());
            }
            if (entry == null) {
                entry = new Entry(
                        key,
                        shape.fragment().aggregated()
                                ? new KeptGroups(shape, wideCodes, leaders)
                                : new KeptRows(shape));
            }
            settings.remove(entry);
            settings.addFirst(entry);
            if (settings.size() > MAX_SETTINGS) {
                drop(settings.getLast());
            }
            return entry;
        }
    }

    /** Leaves a tenth of the room free. Up to half goes first to the entries whose queries may have more rounds. */
    private void trim(long now) {
        trimmedNanos = now;
        List<Entry> best = entries.values().stream()
                .flatMap(List::stream)
                .filter(entry -> entry.uses > 0)
                .sorted(Comparator.comparingDouble(entry -> -entry.worth(now)))
                .toList();
        long room = usedBytes > maxBytes ? maxBytes - maxBytes / 10 : maxBytes;
        List<Entry> rest = new ArrayList<>();
        for (Entry entry : best) {
            if (now - entry.usedNanos < ROUND_NANOS && room - entry.sizeBytes > maxBytes / 2) {
                room -= entry.sizeBytes;
            } else {
                rest.add(entry);
            }
        }
        for (Entry entry : rest) {
            if (entry.sizeBytes <= room && now - entry.usedNanos < IDLE_LIMIT.toNanos()) {
                room -= entry.sizeBytes;
            } else {
                drop(entry);
            }
        }
    }

    private void drop(Entry entry) {
        entry.dropped = true;
        usedBytes -= entry.sizeBytes;
        entries.computeIfPresent(
                entry.key, (_, settings) -> settings.remove(entry) && settings.isEmpty() ? null : settings);
    }

    synchronized long sizeBytes() {
        return indexes.sizeBytes() + wideCodes.sizeBytes() + usedBytes;
    }
}
