package io.minitable.control.keeper;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.control.plugin.CatalogEditor;
import io.minitable.control.plugin.PluginState;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.protocol.WatermarkRecords;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The keeper's replicated state. Commands may come late or twice, and never lower a watermark. */
final class Ledger implements PluginState {
    private final NavigableMap<Long, WatermarkRecord> watermarks = new TreeMap<>();
    /** A table starts from here, so that one which replaces another of its name does not go back in time. */
    private long retired;

    private final WatermarkRecords.Builder changes = WatermarkRecords.newBuilder();
    private final Consumer<WatermarkRecords> beforeStoring;

    Ledger(Consumer<WatermarkRecords> beforeStoring) {
        this.beforeStoring = beforeStoring;
    }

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

    @Override
    public ByteString apply(ByteString bytes, CatalogEditor editor) throws InvalidProtocolBufferException {
        WatermarkRecords command = WatermarkRecords.parseFrom(bytes);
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
                    changes.addTables(record(table.id()));
                    markReady(table.descriptor(), record, editor);
                }
            });
        }
        return ByteString.EMPTY;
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

    @Override
    public void catalogChanged(Catalog catalog) {
        for (long tableId : List.copyOf(watermarks.keySet())) {
            if (catalog.table(tableId).isEmpty()) {
                retired = Math.max(retired, watermark(tableId));
                watermarks.remove(tableId);
                changes.addRemovedTableIds(tableId).setRetired(retired);
            }
        }
    }

    @Override
    public ByteString takeChanges() {
        ByteString taken = changes.build().toByteString();
        changes.clear();
        return taken;
    }

    @Override
    public void store(ByteString bytes) throws InvalidProtocolBufferException {
        WatermarkRecords changed = KnownFields.parse(WatermarkRecords.parser(), bytes);
        beforeStoring.accept(changed);
        changed.getTablesList().forEach(table -> watermarks.put(table.getTableId(), table));
        if (changed.getRemovedTableIdsCount() > 0) {
            changed.getRemovedTableIdsList().forEach(watermarks::remove);
            retired = changed.getRetired();
        }
    }

    @Override
    public Supplier<ByteString> snapshot() {
        return WatermarkRecords.newBuilder()
                .setRetired(retired)
                .addAllTables(watermarks.values())
                .build()::toByteString;
    }

    @Override
    public void restore(ByteString snapshot) throws InvalidProtocolBufferException {
        WatermarkRecords state = KnownFields.parse(WatermarkRecords.parser(), snapshot);
        retired = state.getRetired();
        watermarks.clear();
        state.getTablesList().forEach(table -> watermarks.put(table.getTableId(), table));
    }
}
