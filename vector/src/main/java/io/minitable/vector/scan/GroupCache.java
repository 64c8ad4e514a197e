package io.minitable.vector.scan;

import io.minitable.core.KeyRange;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import io.minitable.vector.block.ShardView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeptGroups} of recent queries, within a bound on their memory. Any thread may use it.
 *
 * <p>Entries differ a million times in size, and hardly in what they save. So those go first that save least for each byte.
 */
final class GroupCache {
    static final Duration IDLE_LIMIT = Duration.ofMinutes(15);

    /** The windows that one shape is kept for: the last hour, the last day, the day before it, and so on. */
    private static final int MAX_WINDOWS = 16;

    private static final int ENTRY_BYTES = 2048;
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

    /** A use this soon after another is taken for a further round of the same query. */
    private static final long ROUND_NANOS = Duration.ofSeconds(2).toNanos();

    private final long maxBytes;
    private final TimeIndexes indexes;
    private final WideCodes wideCodes;
    private final Map<Shape, List<Entry>> entries = new HashMap<>();
    private long usedBytes;
    private long trimmedNanos = System.nanoTime();

    /** What two queries must share for the groups of one to serve the other. */
    private record Shape(
            int hash,
            KeyRange keys,
            long lastHash,
            List<Long> bands,
            @Nullable Variable time,
            Fragment rest) {
        @Override
        public int hashCode() {
            return hash + Long.hashCode(lastHash) + bands.hashCode();
        }
    }

    final class Entry {
        private final Shape shape;
        private final KeptGroups kept;
        private long sizeBytes;
        private long scanNanos;
        private long usedNanos;
        private int uses;
        private boolean dropped;

        private Entry(Shape shape, KeptGroups kept) {
            this.shape = shape;
            this.kept = kept;
        }

        KeptGroups kept() {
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

    private static Shape shapeOf(Fragment fragment, ShardView view, Window window) {
        var rest = new Fragment(
                window.rest().stream().map(GroupCache::withSortedLists).toList(),
                fragment.steps(),
                fragment.outputs(),
                true,
                fragment.aggregates(),
                List.of(),
                null);
        return new Shape(
                rest.hashCode(),
                view.scope().keys(),
                view.scope().lastHash(),
                view.mark().origins(),
                window.column(),
                rest);
    }

    /** A later round names the leading groups in the order of their ranks, which changes more often than the groups do. */
    private static Scalar withSortedLists(Scalar condition) {
        if (condition instanceof Call(Builtin function, List<Scalar> operands, SqlType type)
                && function.isNamed("in")
                && operands.stream().skip(1).allMatch(Constant.class::isInstance)) {
            Stream<Scalar> sorted = operands.stream().skip(1).sorted(Comparator.comparingInt(Scalar::hashCode));
            return new Call(
                    function.name(),
                    Stream.concat(Stream.of(operands.getFirst()), sorted).toList(),
                    type);
        }
        return condition instanceof Call ? condition.map(GroupCache::withSortedLists) : condition;
    }

    /** Whether a query would find groups to start from. */
    boolean has(Fragment fragment, ShardView view, Window window) {
        Shape shape = shapeOf(fragment, view, window);
        synchronized (this) {
            return entries.getOrDefault(shape, List.of()).stream()
                    .anyMatch(entry -> window.isNear(entry.kept.times()) && entry.kept.hasGroups());
        }
    }

    /** Finds or makes the entry for a query. */
    Entry claim(Fragment fragment, ShardView view, Window window) {
        return claim(shapeOf(fragment, view, window), window);
    }

    private synchronized Entry claim(Shape shape, Window window) {
        List<Entry> windows = entries.computeIfAbsent(shape, _ -> new ArrayList<>());
        Entry entry = windows.stream()
                .filter(each -> window.isNear(each.kept.times()))
                .findFirst()
                .orElseGet(() -> new Entry(shape, new KeptGroups(window.times(), indexes)));
        windows.remove(entry);
        windows.addFirst(entry);
        if (windows.size() > MAX_WINDOWS) {
            drop(windows.getLast());
        }
        return entry;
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
                entry.shape, (_, windows) -> windows.remove(entry) && windows.isEmpty() ? null : windows);
    }

    synchronized long sizeBytes() {
        return indexes.sizeBytes() + wideCodes.sizeBytes() + usedBytes;
    }
}
