package io.minitable.control.keeper;

import io.minitable.control.plugin.CatalogEditor;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.protocol.WatermarkRecords;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The keeper's replicated state. Commands may come late or twice, and never lower a watermark. */
final class Ledger {
    private final SortedMap<Long, WatermarkRecord> watermarks = new TreeMap<>();
    /** A table starts from here, so that one which replaces another of its name does not go back in time. */
    private long retired;

    long watermark(long tableId) {
        WatermarkRecord record = watermarks.get(tableId);
        return record == null ? retired : record.getWatermark();
    }

    WatermarkRecord record(long tableId) {
        return watermarks.getOrDefault(tableId, WatermarkRecord.getDefaultInstance());
    }

    long agedSince(long tableId) {
        return record(tableId).getAgedSince();
    }

    void apply(WatermarkRecords command, CatalogEditor editor) {
        if (command.getTouch()
                || command.getTablesList().stream()
                        .anyMatch(next -> record(next.getTableId()).getParked() && !next.getParked())) {
            editor.touch();
        }
        for (WatermarkRecord record : command.getTablesList()) {
            editor.catalog().table(record.getTableId()).ifPresent(table -> {
                // The replica that had the new bands may have been given up meanwhile.
                boolean sameShards = record.getExpectedShardsCount() == 0
                        || record.getExpectedShardsList()
                                .equals(table.descriptor().getShardsList());
                if (sameShards && record.getWatermark() >= watermark(table.id())) {
                    watermarks.put(
                            table.id(),
                            record.toBuilder()
                                    .clearReadyBandIds()
                                    .clearWithdrawnBandIds()
                                    .clearExpectedShards()
                                    .setAgedSince(Math.max(record.getAgedSince(), agedSince(table.id())))
                                    .build());
                    markReady(table.descriptor(), record, editor);
                }
            });
        }
    }

    private static void markReady(TableDescriptor table, WatermarkRecord record, CatalogEditor editor) {
        if (record.getReadyBandIdsCount() > 0 || record.getWithdrawnBandIdsCount() > 0) {
            TableDescriptor.Builder changed = table.toBuilder();
            for (BandDescriptor.Builder band : changed.getBandsBuilderList()) {
                band.setReady(record.getReadyBandIdsList().contains(band.getId())
                        || (band.getReady() && !record.getWithdrawnBandIdsList().contains(band.getId())));
            }
            editor.put(changed.build());
        }
    }

    void forgetDropped(Catalog catalog) {
        for (long tableId : List.copyOf(watermarks.keySet())) {
            if (catalog.table(tableId).isEmpty()) {
                retired = Math.max(retired, watermark(tableId));
                watermarks.remove(tableId);
            }
        }
    }

    WatermarkRecords snapshot() {
        return WatermarkRecords.newBuilder()
                .setRetired(retired)
                .addAllTables(watermarks.values())
                .build();
    }

    void restore(WatermarkRecords state) {
        retired = state.getRetired();
        watermarks.clear();
        state.getTablesList().forEach(table -> watermarks.put(table.getTableId(), table));
    }
}
