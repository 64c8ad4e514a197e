package io.minitable.tablet.replica;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Gauge;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Worker;
import io.minitable.tablet.state.ChangeLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the node's change log within its bytes and its age, whoever may still want it: the source never waits. Changes age only
 * while this process runs, since no sample can fetch them during a stop, or a leap of the clock.
 */
public final class ChangeLogTrimmer {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final long PRECISION_MICROS = 50_000;

    /** Cuts slow reads until they are compacted, so each takes at least one of so many parts of the log. */
    private static final int PARTS = 8;

    /** On a full disk the log gives way, and keeps one of so many parts. */
    private static final int PARTS_OF_THE_RESERVE = 16;

    private final Loop loop;
    private final Worker worker;
    private final Replicas replicas;
    private final StoreKeeper keeper;
    private final Settings settings;
    private final long reservedDiskBytes;
    private final AtomicLong bytes = new AtomicLong();

    /** Everything before this was dropped. Drains, and replicas that lag or arrive, can add older changes again. */
    private long cut;

    /** While this is set, the worker reads {@link #cut}. */
    private boolean measuring;

    /** Oldest first, and one of the age's parts apart. */
    private final Deque<Notch> notches = new ArrayDeque<>();

    private record Notch(long nanos, long newestTimestamp) {}

    /** A table with nothing to drop has the end 0. */
    private record Cut(long at, Map<Long, Long> endsByTable) {}

    private ChangeLogTrimmer(Environment environment, Replicas replicas, StoreKeeper keeper, TabletSettings settings) {
        this.loop = environment.loop();
        this.worker = environment.newWorker("tablet-trim", 1);
        this.replicas = replicas;
        this.keeper = keeper;
        this.settings = environment.settings();
        this.reservedDiskBytes = settings.reservedDiskBytes();
    }

    public static void start(Environment environment, Replicas replicas, StoreKeeper keeper, TabletSettings settings) {
        ChangeLogTrimmer trimmer = new ChangeLogTrimmer(environment, replicas, keeper, settings);
        Gauge.builder("minitable.tablet.change.log.bytes", trimmer.bytes::get)
                .description("The size of the node's change log")
                .register(environment.meters());
        environment.loop().every(INTERVAL, trimmer::trim);
    }

    private void trim() {
        if (measuring || !keeper.canWrite()) {
            return;
        }
        measuring = true;
        List<Long> tableIds = List.copyOf(replicas.tableIds());
        long newest = replicas.trimTails();
        boolean isFull = keeper.isDiskFull();
        long maxBytes = isFull
                ? Math.min(settings.get(LiveSettings.CHANGE_LOG_BYTES), reservedDiskBytes / PARTS_OF_THE_RESERVE)
                : settings.get(LiveSettings.CHANGE_LOG_BYTES);
        long aged = takeAged(newest);
        worker.call(() -> plan(tableIds, aged, newest, maxBytes, isFull)).whenComplete((planned, failure) -> {
            measuring = false;
            keeper.haltUnlessWatched("read", failure);
            if (failure == null && keeper.canWrite()) {
                cut = planned.at();
                Maps.filterValues(planned.endsByTable(), end -> end != 0).forEach(replicas::cutChangeLog);
            }
        });
    }

    /** The timestamp that has just reached the log's age, or 0. */
    private long takeAged(long newest) {
        long nowNanos = loop.nanoTime();
        long ageNanos = settings.get(LiveSettings.CHANGE_LOG_AGE).toNanos();
        if (notches.isEmpty() || nowNanos - notches.getLast().nanos() >= ageNanos / PARTS) {
            notches.addLast(new Notch(nowNanos, newest));
        }
        long aged = 0;
        while (nowNanos - notches.getFirst().nanos() >= ageNanos) {
            aged = notches.removeFirst().newestTimestamp();
        }
        return aged;
    }

    /** On a full disk it cuts each time, since what is added below the last cut is not counted. */
    private Cut plan(List<Long> tableIds, long aged, long newest, long maxBytes, boolean isFull) {
        bytes.set(bytesSince(tableIds, cut));
        if (bytes.get() > maxBytes) {
            return cutAt(tableIds, timeWithin(tableIds, maxBytes - maxBytes / PARTS, newest));
        }
        return aged > cut || isFull ? cutAt(tableIds, aged) : new Cut(cut, Map.of());
    }

    /** The earliest time after which the log takes no more than these bytes. */
    private long timeWithin(List<Long> tableIds, long maxBytes, long newest) {
        long tooEarly = cut;
        long lateEnough = newest + 2 * PRECISION_MICROS;
        while (lateEnough - tooEarly > PRECISION_MICROS) {
            long middle = tooEarly + (lateEnough - tooEarly) / 2;
            if (bytesSince(tableIds, middle) > maxBytes) {
                tooEarly = middle;
            } else {
                lateEnough = middle;
            }
        }
        return lateEnough;
    }

    private long bytesSince(List<Long> tableIds, long timestamp) {
        return tableIds.stream()
                .mapToLong(tableId -> keeper.store().approximateBytes(ChangeLog.since(tableId, timestamp)))
                .sum();
    }

    /** Each table's log is cut just after the last change that goes, so a replica that has all of those needs no snapshot. */
    private Cut cutAt(List<Long> tableIds, long timestamp) {
        long at = Math.max(cut, ChangeLog.periodStart(timestamp));
        return new Cut(at, Maps.toMap(tableIds, tableId -> ChangeLog.endBefore(keeper.store(), tableId, at)));
    }
}
