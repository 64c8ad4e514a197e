package io.minitable.control.keeper;

import io.minitable.control.plugin.ControlContext;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.WatermarkRecord;

/**
 * Which watermarks may be lower than one that was given out. Controllers cannot tell a restart of all of them from old copies of
 * their disks, so either begins a new <em>history</em>, as a force does. A watermark is in doubt until it has passed the time at
 * which that was noticed, or the replicas of one shard have shown that no higher one can have rested on them.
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
        return !WatermarkRule.readyBands(table).isEmpty()
                && (ledger.history(table.getId()) != history() || watermark < outrunToMicros)
                && WatermarkRule.servingShards(table).stream().noneMatch(shard -> servedAtMost(shard, watermark));
    }

    /** A watermark that is about to be proposed, with the history in which it is beyond doubt. */
    WatermarkRecord stamp(WatermarkRecord next, TableDescriptor table) {
        long history = history();
        // If the tablets went back too, only a node that kept running knows how far the clock had come.
        boolean sure = ledger.history(table.getId()) == history
                || (next.getWatermark() >= noticedAtMicros && context.hasHeardEveryone());
        return next.toBuilder()
                .setHistory(sure ? history : ledger.history(table.getId()))
                .build();
    }

    /** A late report, from before this history, says nothing of what the forgotten one went on to. */
    private boolean servedAtMost(ShardDescriptor shard, long watermark) {
        return shard.getReplicasCount() > 0
                && shard.getReplicasList().stream()
                        .allMatch(node -> reports.of(shard, node)
                                .filter(replica -> replica.getHighestServedAt() >= noticedAtMicros
                                        && replica.getHighestServed() != 0
                                        && replica.getHighestServed() <= watermark)
                                .isPresent());
    }

    /** Call it often, so that a new one is noticed before a watermark has to pass that moment. */
    long history() {
        CatalogState catalog = context.catalog().state();
        long history = catalog.getSkippedVersionsCount() == 0
                ? catalog.getForcedAt()
                : catalog.getForcedAt()
                        ^ catalog.getSkippedVersionsList().getLast().getTo();
        if (history != noticedHistory) {
            noticedHistory = history;
            noticedAtMicros = context.clock().getNowMicros();
        }
        return history;
    }
}
