package io.minitable.tablet.replica;

import io.micrometer.core.instrument.Gauge;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Worker;
import io.minitable.tablet.state.ChangeLog;
import io.minitable.tablet.storage.StoreCursor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps the node's change log within its bytes and its age, whoever may still want it: the source never waits. */
public final class ChangeLogTrimmer {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final long PRECISION_MICROS = 50_000;

    /** On a full disk the log gives way, and keeps one of so many parts. */
    private static final int PARTS_OF_THE_RESERVE = 16;

    private final Worker worker;
    private final Replicas replicas;
    private final StoreKeeper keeper;
    private final Settings settings;
    private final long reservedDiskBytes;
    private final AtomicLong bytes = new AtomicLong();

    /** Everything before this was dropped. Replicas that lag, or arrive, can add older changes again. */
    private long cut;

    /** While this is set, the worker reads {@link #cut}. */
    private boolean measuring;

    private record Cut(long at, List<Long> tableIds) {}

    private ChangeLogTrimmer(Environment environment, Replicas replicas, StoreKeeper keeper, TabletSettings settings) {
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
        long maxBytes = keeper.isDiskFull()
                ? Math.min(settings.get(LiveSettings.CHANGE_LOG_BYTES), reservedDiskBytes / PARTS_OF_THE_RESERVE)
                : settings.get(LiveSettings.CHANGE_LOG_BYTES);
        worker.call(() -> plan(tableIds, newest, maxBytes)).whenComplete((planned, failure) -> {
            measuring = false;
            keeper.haltUnlessWatched("read", failure);
            if (failure == null && keeper.canWrite()) {
                cut = planned.at();
                planned.tableIds().forEach(tableId -> replicas.cutChangeLog(tableId, planned.at()));
            }
        });
    }

    private Cut plan(List<Long> tableIds, long newest, long maxBytes) {
        long ageMicros = TimeUnit.MICROSECONDS.convert(settings.get(LiveSettings.CHANGE_LOG_AGE));
        bytes.set(bytesSince(tableIds, cut));
        // Each cut leaves some slack, so that cuts, which slow reads until they are compacted, are rare.
        if (bytes.get() > maxBytes) {
            return cutAt(tableIds, timeWithin(tableIds, maxBytes * 7 / 8, newest));
        }
        return cut < newest - ageMicros - ageMicros / 8 ? cutAt(tableIds, newest - ageMicros) : new Cut(cut, List.of());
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

    /** A table with nothing to drop keeps its completeness, so an idle one never needs a snapshot. */
    private Cut cutAt(List<Long> tableIds, long timestamp) {
        long at = Math.max(cut, ChangeLog.periodStart(timestamp));
        return new Cut(
                at,
                tableIds.stream()
                        .filter(tableId -> hasChangesBefore(tableId, at))
                        .toList());
    }

    private boolean hasChangesBefore(long tableId, long timestamp) {
        try (StoreCursor old = keeper.store().cursor(ChangeLog.before(tableId, timestamp))) {
            return old.valid();
        }
    }
}
