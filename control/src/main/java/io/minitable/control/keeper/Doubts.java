package io.minitable.control.keeper;

import io.minitable.control.plugin.ControlContext;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.rpc.cluster.ClusterClock;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Which watermarks may be lower than one that was given out. Controllers cannot tell a restart of all of them from old copies of
 * their disks, so either begins a new <em>history</em>, as a force does. A watermark is in doubt until it has passed the time at
 * which that was noticed, or all the replicas of one shard have shown that no higher one was given out.
 *
 * <p>Only a process that has kept running is a witness. Whatever a node reads from its disk may be as old as the controllers' own.
 * Gateways are no witnesses, since a forgotten history may have had more of them.
 */
final class Doubts {
    private final ControlContext context;
    private final Ledger ledger;
    private final Reports reports;
    private long noticedHistory;
    private long noticedAtMicros;

    /** A time that a caller had reached before this clock did. Then the controllers were restored with their memory. */
    private long outrunToMicros;

    /** When any of these changes, the controllers may have given out watermarks that they do not remember. */
    record Basis(long history, long era, long outrunToMicros) {}

    Doubts(ControlContext context, Ledger ledger, Reports reports) {
        this.context = context;
        this.ledger = ledger;
        this.reports = reports;
    }

    void noteReached(long micros) {
        if (micros > context.clock().getNowMicros()) {
            outrunToMicros = Math.max(outrunToMicros, micros);
        }
    }

    Basis basis() {
        return new Basis(history(), ClusterClock.eraOf(context.clock()), outrunToMicros);
    }

    void forget() {
        outrunToMicros = 0;
    }

    boolean covers(TableDescriptor table) {
        long watermark = ledger.watermark(table.getId());
        WatermarkRecord record = ledger.record(table.getId());
        boolean isOutrun = watermark < outrunToMicros;
        if (WatermarkRule.readyBands(table).isEmpty()) {
            return false;
        }
        if (!context.hasMandate()) {
            return true;
        }
        if (record.getHistory() == history() && !isOutrun) {
            return false;
        }
        // A forgotten catalog may have had other replicas.
        boolean knowsReplicas = record.getRecalls() == catalog().getRecalledVersionsCount();
        return !hasHeardAll()
                || !knowsReplicas
                || WatermarkRule.servingShards(table).stream().noneMatch(shard -> servedUpTo(shard, watermark));
    }

    private boolean hasHeardAll() {
        return context.hasHeardEveryone() && context.hasForceSpread();
    }

    private CatalogState catalog() {
        return context.catalog().state();
    }

    /** The same watermark again, if it is beyond doubt and its record is of another history. */
    Optional<WatermarkRecord> renewal(TableDescriptor table) {
        WatermarkRecord record = ledger.record(table.getId());
        boolean isCurrent = record.getHistory() == history();
        return isCurrent || record.getTableId() == 0 || covers(table)
                ? Optional.empty()
                : Optional.of(beyondDoubt(record).build());
    }

    /** A watermark that is about to be proposed, with the history in which it is beyond doubt. */
    WatermarkRecord stamp(WatermarkRecord next, TableDescriptor table) {
        WatermarkRecord earlier = ledger.record(table.getId());
        // If the tablets went back too, only a node that kept running knows how far the clock had come.
        boolean sure = earlier.getHistory() == history() || (next.getWatermark() >= noticedAtMicros && hasHeardAll());
        return sure
                ? beyondDoubt(next).build()
                : next.toBuilder()
                        .setHistory(earlier.getHistory())
                        .setRecalls(earlier.getRecalls())
                        .build();
    }

    private WatermarkRecord.Builder beyondDoubt(WatermarkRecord record) {
        return record.toBuilder().setHistory(history()).setRecalls(catalog().getRecalledVersionsCount());
    }

    /**
     * A late report, from before this history, says nothing of what the forgotten one went on to. Bounds that are all below the
     * watermark come from old copies, since it rested on one of the replicas.
     */
    private boolean servedUpTo(ShardDescriptor shard, long watermark) {
        List<Long> bounds = reports.of(shard).stream()
                .filter(replica -> replica.getHighestServedAt() >= noticedAtMicros && replica.getHighestServed() != 0)
                .map(ReplicaReport::getHighestServed)
                .toList();
        return !bounds.isEmpty() && bounds.size() == shard.getReplicasCount() && Collections.max(bounds) == watermark;
    }

    /** Call it often, so that a new one is noticed before a watermark has to pass that moment. */
    long history() {
        CatalogState catalog = catalog();
        long history = catalog.getSkippedVersionsCount() == 0
                ? catalog.getForcedAt()
                : catalog.getForcedAt()
                        ^ catalog.getSkippedVersionsList().getLast().getTo();
        history += catalog.getRecalledVersionsCount();
        if (history != noticedHistory) {
            noticedHistory = history;
            noticedAtMicros = context.clock().getNowMicros();
        }
        return history;
    }
}
