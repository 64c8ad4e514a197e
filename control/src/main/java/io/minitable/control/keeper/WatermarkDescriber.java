package io.minitable.control.keeper;

import io.minitable.control.plugin.ControlContext;
import io.minitable.core.HashBand;
import io.minitable.core.Micros;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TableWatermark;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;

/** Adds to a watermark what a gateway needs to read at it: the samples that are ready, their sizes, and the replicas to ask last. */
record WatermarkDescriber(ControlContext context, Ledger ledger, Reports reports, Doubts doubts) {
    /** More than a tick. One replica is always a moment ahead, and waiting for the other is cheaper than changing. */
    private static final long LAGGING_MICROS = Micros.PER_SECOND * 3 / 20;

    TableWatermark describe(WatermarkRecord record) {
        long tableId = record.getTableId();
        long watermark = record.getWatermark();
        TableWatermark.Builder message = TableWatermark.newBuilder()
                .setTableId(tableId)
                .setWatermark(watermark)
                .setAgedSince(Math.max(record.getAgedSince(), ledger.agedSince(tableId)))
                .addAllLeads(record.getLeadsList());
        TableDescriptor table = context.catalog()
                .table(tableId)
                .map(Catalog.Table::descriptor)
                .orElse(TableDescriptor.getDefaultInstance());
        List<BandDescriptor> ready = WatermarkRule.readyBands(table);
        if (ready.isEmpty()) {
            return message.build();
        }
        message.setInDoubt(doubts.covers(table));
        for (HashBand hashes : Messages.extents(ready)) {
            List<BandDescriptor> bands = ready.stream()
                    .filter(band -> hashes.encloses(Messages.band(band.getHashes())))
                    .toList();
            long rows = WatermarkRule.servingShards(table).stream()
                    .mapToLong(shard -> reports.rows(shard, bands))
                    .sum();
            if (hashes.by().isRows()) {
                message.setReady(Messages.of(hashes)).setRows(rows);
            } else {
                message.addReadySitesBuilder().setHashes(Messages.of(hashes)).setRows(rows);
            }
        }
        for (ShardDescriptor shard : WatermarkRule.servingShards(table)) {
            for (NodeRef node : shard.getReplicasList()) {
                if (reports.isCatchingUp(node)
                        || reports.span(shard, node, ready)
                                .filter(span ->
                                        span.floor() <= watermark && span.frontier() >= watermark - LAGGING_MICROS)
                                .isEmpty()) {
                    message.addLaggingBuilder().setShardId(shard.getId()).setNodeId(node.getId());
                }
            }
        }
        return message.build();
    }
}
