package io.minitable.query.fetch;

import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.scheduling.Requester;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The samples as one attempt at a query sees them.
 *
 * @param giveUpNanos when, on {@link System#nanoTime}, a shard that is still silent counts as unreachable
 * @param requireFresh throws once the answer would be refused as stale
 */
public record SampleView(
        WatermarkReading reading,
        long watermark,
        long giveUpNanos,
        Requester requester,
        Trace trace,
        ShardWork work,
        Runnable requireFresh) {
    /** Throws once there is no point in waiting for the shards. */
    void requireWanted() {
        if (!work.isWithinGrace()) {
            requireFresh.run();
        }
    }

    /** The part of a key range that one shard holds. */
    public record Part(ShardDescriptor shard, KeyRange keys) {}

    /** Fails with 42703 if the rows may have lost a column of the read, and with 0A000 if they leave one out. The reading's catalog is no older than its watermark. */
    List<Part> partsOf(Read.Partial read) {
        reading.catalog()
                .table(read.table().id())
                .map(Catalog.Table::schema)
                .filter(present -> !present.equals(read.table().schema()))
                .ifPresent(present ->
                        read.table().schema().requireUndropped(read.fragment().positionsRead()::get, present));
        UnsampledColumns.requireUnread(read, reading.catalog());
        return parts(reading.catalog(), read.table().id(), read.ranges().getFirst());
    }

    /** The shards that serve these keys, in key order. Fails with 57P03 unless they hold each key exactly once. */
    public static List<Part> parts(Catalog catalog, long tableId, KeyRange keys) {
        List<Part> parts = catalog.table(tableId).stream()
                .flatMap(table -> table.descriptor().getShardsList().stream())
                .filter(shard -> !shard.getBuilding())
                .flatMap(shard ->
                        Messages.range(shard.getKeys()).intersection(keys).map(held -> new Part(shard, held)).stream())
                .sorted(Comparator.comparing(part -> part.keys().start()))
                .toList();
        boolean tiles = !parts.isEmpty()
                && parts.getFirst().keys().start().equals(keys.start())
                && parts.getLast().keys().end().equals(keys.end())
                && IntStream.range(1, parts.size())
                        .allMatch(i -> parts.get(i - 1).keys().hasEnd()
                                && parts.get(i - 1)
                                        .keys()
                                        .end()
                                        .equals(parts.get(i).keys().start()));
        if (!tiles) {
            throw SqlState.UNAVAILABLE.error("the sample's shards do not cover the keys " + keys);
        }
        return parts;
    }
}
