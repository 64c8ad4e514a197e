package io.minitable.tablet.server;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.protocol.TabletReport;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.LiveSize;
import io.minitable.tablet.state.Rows;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Measures the size and the rates of writes and reads of each tablet that is led here, and where to split it. */
public final class Loads {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** A figure is reported again, and a middle found again, only when it has moved by this share. */
    private static final double NOTABLE_CHANGE = 0.2;

    /** Deletes do not shrink the store's estimate, so a tablet whose changes have stopped for this long is counted again. */
    private static final long QUIET_MICROS = 3 * Micros.PER_SECOND;

    /** A flush or a compaction can change the estimate of a tablet whose rows have not changed. */
    private static final int IDLE_INTERVALS = 30;

    /** The pause between such counts doubles up to this while they find nothing new. */
    private static final int MAX_RECOUNT_INTERVALS = 256;

    /**
     * @param bytes exact if the tablet is small, and else the estimate
     * @param changedAt the time of its last change when it was measured
     */
    private record Size(KeyRange range, long bytes, long estimate, long changedAt, Optional<Key> middle) {}

    private static final class Load {
        final RecentWrites writes = new RecentWrites();

        @Nullable
        Size size;

        boolean measuring;
        int intervalsSinceCount;
        int recountIntervals = 1;
        double reportedPerSecond;
        final SmoothedRate reads = new SmoothedRate();
        double reportedReadsPerSecond;
        Optional<Key> writesMiddle = Optional.empty();
    }

    private final Environment environment;
    private final Replicas replicas;
    private final Store store;
    private final Worker worker;
    private final long maxCountedBytes;
    private final Map<Long, Load> loads = new HashMap<>();
    private long advancedAtNanos;
    private long intervals;
    private boolean changed;

    public Loads(Environment environment, Replicas replicas, Store store, long maxCountedBytes) {
        this.maxCountedBytes = maxCountedBytes;
        this.environment = environment;
        this.replicas = replicas;
        this.store = store;
        this.worker = environment.newBackgroundWorker("tablet-size", 1);
        this.advancedAtNanos = environment.loop().nanoTime();
    }

    public void start() {
        environment.loop().every(INTERVAL, this::advance);
    }

    void record(WriteRequest request) {
        load(request.getTabletId()).writes.record(request, environment.random());
    }

    /** Counts a read for each key that is looked up, and one for each page of a scan and each partial query. Only a leader's count is kept. */
    public void recordReads(long tabletId, int reads) {
        Load load = loads.get(tabletId);
        if (load != null) {
            load.reads.add(reads);
        }
    }

    private Load load(long tabletId) {
        return loads.computeIfAbsent(tabletId, _ -> new Load());
    }

    /** The same report until something has changed notably. */
    TabletReport report(Replica replica) {
        Load load = load(replica.id());
        TabletReport.Builder report = TabletReport.newBuilder()
                .setTablet(replica.descriptor())
                .setTerm(replica.group().term())
                .setAlteredVersion(replica.tablet().record().getColumns().getAlteredVersion());
        // Figures from before a split would have the tablet split again.
        if (load.size != null && load.size.range().equals(replica.range())) {
            report.setMeasured(true).setBytes(load.size.bytes()).setWritesPerSecond(load.reportedPerSecond);
            report.setReadsPerSecond(load.reportedReadsPerSecond);
            load.size
                    .middle()
                    .filter(replica.tablet()::canSplitAt)
                    .ifPresent(key -> report.setSizeSplitKey(key.toByteString()));
            load.writesMiddle
                    .filter(replica.tablet()::canSplitAt)
                    .ifPresent(key -> report.setLoadSplitKey(key.toByteString()));
        }
        return report.build();
    }

    private void advance() {
        long now = environment.loop().nanoTime();
        double seconds = (now - advancedAtNanos) / 1e9;
        advancedAtNanos = now;
        intervals++;
        List<Replica> led = replicas.leading();
        loads.keySet()
                .removeIf(id -> Optional.ofNullable(replicas.serving(id))
                        .filter(Replica::leading)
                        .isEmpty());
        for (Replica replica : led) {
            Size size = load(replica.id()).size;
            if (size != null && !size.range().equals(replica.range())) {
                loads.remove(replica.id());
            }
            Load load = load(replica.id());
            advanceWrites(replica, load, seconds);
            advanceReads(load, seconds);
            measure(replica, load);
        }
    }

    /** Whether any report may differ since the last call, other than by its replica's descriptor. */
    boolean takeChange() {
        boolean was = changed;
        changed = false;
        return was;
    }

    private void advanceWrites(Replica replica, Load load, double seconds) {
        load.writes.advance(seconds);
        if (load.writes.perSecond() == 0 && load.reportedPerSecond == 0) {
            return;
        }
        changed = true;
        if (differ(load.writes.perSecond(), load.reportedPerSecond)) {
            load.reportedPerSecond = load.writes.perSecond();
        }
        if (load.writesMiddle
                .filter(key -> load.writes.isSharedAt(key, replica.range()))
                .isEmpty()) {
            load.writesMiddle = load.writes.middle(replica.range());
        }
    }

    private void advanceReads(Load load, double seconds) {
        load.reads.advance(seconds);
        if (differ(load.reads.perSecond(), load.reportedReadsPerSecond)) {
            load.reportedReadsPerSecond = load.reads.perSecond();
            changed = true;
        }
    }

    private void measure(Replica replica, Load load) {
        boolean unchanged =
                load.size != null && load.size.changedAt() == replica.tablet().unchangedSince();
        if (load.measuring || (unchanged && (intervals + replica.id()) % IDLE_INTERVALS != 0)) {
            return;
        }
        load.measuring = true;
        List<Span> spans = Rows.spans(replica.tableId(), replica.range(), HashBand.ALL);
        worker.call(() -> spans.stream().mapToLong(store::approximateBytes).sum())
                .thenCompose(estimate -> isOutdated(load, replica.tablet(), estimate)
                        ? count(replica.view(), estimate).thenAccept(size -> note(load, size))
                        : Futures.done())
                .whenComplete((_, _) -> load.measuring = false);
    }

    private static boolean isOutdated(Load load, Tablet tablet, long estimate) {
        Size size = load.size;
        long changedAt = tablet.unchangedSince();
        return size == null
                || differ((double) estimate, (double) size.estimate())
                || (++load.intervalsSinceCount >= load.recountIntervals
                        && changedAt != size.changedAt()
                        && tablet.last() - changedAt > QUIET_MICROS);
    }

    private CompletableFuture<Size> count(FrozenTablet view, long estimate) {
        return worker.call(() -> {
            try (view) {
                LiveSize live = LiveSize.of(view, maxCountedBytes);
                long bytes = live.cut().isEmpty() ? live.bytes() : Math.max(live.bytes(), estimate);
                return new Size(view.range(), bytes, estimate, view.unchangedSince(), MiddleKey.of(view));
            }
        });
    }

    private void note(Load load, Size size) {
        changed = true;
        boolean news = load.size == null || differ((double) size.bytes(), (double) load.size.bytes());
        load.recountIntervals = news ? 1 : Math.min(2 * load.recountIntervals, MAX_RECOUNT_INTERVALS);
        load.intervalsSinceCount = 0;
        load.size = size;
    }

    private static boolean differ(double now, double before) {
        return Math.abs(now - before) > NOTABLE_CHANGE * before;
    }
}
