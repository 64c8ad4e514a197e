package io.minitable.control.keeper;

import io.minitable.control.plugin.ControlContext;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.WatermarkRecord;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Which watermarks may be lower than one that was given out. Controllers cannot tell a restart of all of them from old copies of
 * their disks, so either begins a new <em>history</em>, as a force does. A watermark is in doubt until it has passed the time at
 * which that was noticed, or the replicas of one shard have shown that no higher one can have rested on them.
 *
 * <p>One that stands still is <em>parked</em>, and then rises only with a new version of the catalog, which every node saves. That
 * ends a doubt too. Neither it nor the replicas' word counts if a node remembers a catalog that the controllers forgot, since that
 * may have had a later watermark, or other replicas.
 */
final class Doubts {
    private final ControlContext context;
    private final Ledger ledger;
    private final Reports reports;
    private long noticedHistory;
    private long noticedAtMicros;

    /** A time that a caller had reached before this clock did. Then the controllers were restored with their memory. */
    private long outrunToMicros;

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

    void forget() {
        outrunToMicros = 0;
    }

    boolean covers(TableDescriptor table) {
        long watermark = ledger.watermark(table.getId());
        WatermarkRecord record = ledger.record(table.getId());
        boolean isOutrun = watermark < outrunToMicros;
        if (WatermarkRule.readyBands(table).isEmpty() || (record.getHistory() == history() && !isOutrun)) {
            return false;
        }
        if (!context.hasHeardEveryone() || record.getRecalls() != catalog().getRecalledVersionsCount()) {
            return true;
        }
        boolean staysParked =
                record.getParked() && record.getForcedAt() == catalog().getForcedAt() && !isOutrun;
        return !staysParked
                && WatermarkRule.servingShards(table).stream().noneMatch(shard -> servedUpTo(shard, watermark));
    }

    private CatalogState catalog() {
        return context.catalog().state();
    }

    /** The record that parks a watermark, unless it is in doubt or parked already. */
    Optional<WatermarkRecord> park(TableDescriptor table) {
        WatermarkRecord record = ledger.record(table.getId());
        boolean isParked = record.getParked() && record.getHistory() == history();
        return isParked || record.getTableId() == 0 || covers(table)
                ? Optional.empty()
                : Optional.of(beyondDoubt(record)
                        .setParked(true)
                        .setForcedAt(catalog().getForcedAt())
                        .build());
    }

    /** A watermark that is about to be proposed, with the history in which it is beyond doubt. */
    WatermarkRecord stamp(WatermarkRecord next, TableDescriptor table) {
        WatermarkRecord earlier = ledger.record(table.getId());
        // If the tablets went back too, only a node that kept running knows how far the clock had come.
        boolean sure = earlier.getHistory() == history()
                || (next.getWatermark() >= noticedAtMicros && context.hasHeardEveryone());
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
