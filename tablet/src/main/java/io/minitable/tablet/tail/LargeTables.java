package io.minitable.tablet.tail;

import static java.util.Comparator.comparingLong;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.tablet.state.Rows;
import io.minitable.tablet.storage.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * Picks the tables whose tails a server keeps before anyone asks: those with a sample, and so many rows here that a panel should not wait
 * for their scan.
 *
 * @param leastBytes of a table's stored rows on this server
 * @param roomBytes for all their tails. The largest tables come first
 */
record LargeTables(Store store, long leastBytes, long roomBytes) {
    private record Sized(Catalog.Table table, long bytes) {}

    /** Blocks. */
    List<Catalog.Table> in(Catalog catalog) {
        List<Sized> large = catalog.tables().stream()
                .filter(table -> !table.samples().isEmpty() && !table.isHistory())
                .map(table -> new Sized(table, bytesOf(table)))
                .filter(sized -> sized.bytes >= leastBytes)
                .sorted(comparingLong(Sized::bytes).reversed())
                .toList();
        List<Catalog.Table> picked = new ArrayList<>();
        long room = roomBytes;
        for (Sized sized : large) {
            long needed = TableTails.REPLICAS_A_LEADER * TabletTail.mostBytes(sized.table.schema(), TailRows.MAX_BYTES);
            if (needed <= room) {
                room -= needed;
                picked.add(sized.table);
            }
        }
        return picked;
    }

    private long bytesOf(Catalog.Table table) {
        return Rows.spans(table.id(), KeyRange.ALL, HashBand.ALL).stream()
                .mapToLong(store::approximateBytes)
                .sum();
    }
}
