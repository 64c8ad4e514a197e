package io.minitable.control.keeper;

import io.minitable.control.plugin.ControlContext;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.BandReport;
import io.minitable.protocol.Holdback;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TableSampleStatus;
import io.minitable.rpc.Messages;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Explains one table's samples to an operator: how far backfills are, and what holds the watermark back. */
final class SampleStatus {
    /** A band that has all its rows is still not ready until it has caught up. */
    private static final double ALMOST_DONE = 0.99;

    /** Of a larger table an even draw is looked at, which is right to within a few percent. */
    private static final int MAX_COUNTED_TABLETS = 512;

    private final TableDescriptor table;
    private final List<ShardDescriptor> shards;
    private final List<BandDescriptor> ready;
    private final Reports reports;
    private final ControlContext context;

    SampleStatus(TableDescriptor table, Reports reports, ControlContext context) {
        this.table = table;
        this.shards = WatermarkRule.servingShards(table);
        this.ready = WatermarkRule.readyBands(table);
        this.reports = reports;
        this.context = context;
    }

    TableSampleStatus.Builder describe() {
        TableSampleStatus.Builder status = TableSampleStatus.newBuilder()
                .setRows(shards.stream().mapToLong(reports::rows).sum());
        shards.stream()
                .flatMap(shard -> reports.of(shard).stream())
                .forEach(replica -> status.setAuditedRows(status.getAuditedRows() + replica.getAuditedRows())
                        .setAuditMismatches(status.getAuditMismatches() + replica.getAuditMismatches()));
        for (BandDescriptor band : table.getBandsList()) {
            status.putProgress(band.getId(), band.getReady() ? 1 : Math.min(progress(band), ALMOST_DONE));
        }
        if (!ready.isEmpty()) {
            status.setHoldback(holdback(Collections.min(shards, Comparator.comparingLong(this::bestFrontier))));
        }
        return status;
    }

    /** Keys have no size, so progress counts tablets, which are about equal. One that is begun counts as half. */
    private double progress(BandDescriptor band) {
        KeyRangeMap<Boolean> filled = new KeyRangeMap<>();
        for (ShardDescriptor shard : shards) {
            for (ReplicaReport replica : reports.of(shard)) {
                Span.band(replica, band.getId()).ifPresent(report -> {
                    KeyRangeMap<Boolean> missing = new KeyRangeMap<>();
                    report.getMissingList().forEach(keys -> missing.put(Messages.range(keys), true));
                    missing.gaps(Messages.range(shard.getKeys())).forEach(keys -> filled.put(keys, true));
                });
            }
        }
        return context.someTablets(table.getId(), MAX_COUNTED_TABLETS).stream()
                .mapToDouble(keys -> filled.gaps(keys).isEmpty()
                        ? 1
                        : filled.overlapping(keys).isEmpty() ? 0 : 0.5)
                .average()
                .orElse(0);
    }

    private long bestFrontier(ShardDescriptor shard) {
        return shard.getReplicasList().stream()
                .mapToLong(node -> frontier(shard, node))
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** A silent replica ranks below an incomplete one, and that below all others. */
    private long frontier(ShardDescriptor shard, NodeRef node) {
        return reports.of(shard, node)
                .map(replica -> Span.of(replica, ready).map(Span::frontier).orElse(Long.MIN_VALUE + 1))
                .orElse(Long.MIN_VALUE);
    }

    private Holdback holdback(ShardDescriptor shard) {
        Holdback.Builder holdback =
                Holdback.newBuilder().setShardId(shard.getId()).setKeys(shard.getKeys());
        Optional<NodeRef> best =
                shard.getReplicasList().stream().max(Comparator.comparingLong(node -> frontier(shard, node)));
        Optional<BandReport> slowest =
                best.flatMap(node -> reports.of(shard, node)).flatMap(this::slowestBand);
        if (best.isEmpty() || slowest.isEmpty()) {
            return holdback.setExplanation("no replica of shard %d, keys %s, is reporting; it should be on %s"
                            .formatted(
                                    shard.getId(),
                                    Messages.range(shard.getKeys()),
                                    shard.getReplicasList().stream()
                                            .map(NodeRef::getName)
                                            .toList()))
                    .build();
        }
        boolean missing = slowest.get().getMissingCount() > 0;
        holdback.setKeys(missing ? slowest.get().getMissing(0) : slowest.get().getSlowest());
        KeyRange keys = Messages.range(holdback.getKeys());
        Optional<String> leader = leaderAt(keys);
        leader.ifPresent(holdback::setTabletNode);
        return holdback.setExplanation("%s waits for %s of the keys %s from %s"
                        .formatted(
                                best.get().getName(),
                                missing ? "a snapshot" : "the changes",
                                keys,
                                leader.orElse("a tablet that has no leader")))
                .build();
    }

    private Optional<BandReport> slowestBand(ReplicaReport replica) {
        return ready.stream()
                .flatMap(band -> Span.band(replica, band.getId()).stream())
                .min(Comparator.comparingLong(
                        band -> band.getMissingCount() > 0 ? Long.MIN_VALUE : band.getFrontier()));
    }

    private Optional<String> leaderAt(KeyRange keys) {
        return context.tabletAt(table.getId(), keys.start())
                .flatMap(Messages::leader)
                .map(NodeRef::getName);
    }
}
