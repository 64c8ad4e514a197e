package io.minitable.tablet.forward;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.protocol.SourceRowsRequest;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.LocalTablet;
import java.util.concurrent.CompletableFuture;

/** Gives an auditing replica the source's rows, wound back through the change log to the timestamp of the audit. */
final class SourceRows {
    private static final int MAX_RUNNING = 2;

    /** Each chunk costs the replica a scan, so they are larger than a snapshot's. */
    private static final int CHUNK_MESSAGES = 2;

    private final ForwardContext context;
    private final ForwardContext.Traffic traffic;
    private int running;

    SourceRows(ForwardContext context) {
        this.context = context;
        this.traffic = context.traffic("audit");
    }

    CompletableFuture<SnapshotChunk> read(SourceRowsRequest request) {
        KeyRange asked = Messages.range(request.getKeys());
        LocalTablet tablet = context.tablets().find(request.getTableId(), asked.start());
        if (tablet == null) {
            throw SqlState.UNAVAILABLE.error("the tablet of the keys " + asked + " is not here");
        }
        if (running >= MAX_RUNNING) {
            throw SqlState.OVERLOADED.error("the tablet server is busy with other audits");
        }
        KeyRange keys = asked.intersection(tablet.range()).orElseThrow();
        HashBand hashes = Messages.band(request.getHashes());
        SettledRows rows = SettledRows.of(tablet, hashes, new CellSet(request.getUnsampledCells()));
        running++;
        return context.reader()
                .call(() -> read(rows, keys, request.getTimestamp()))
                .whenComplete((_, _) -> running--);
    }

    private SnapshotChunk read(SettledRows rows, KeyRange keys, long at) {
        int maxBytes = context.messageBytes() * CHUNK_MESSAGES;
        RowChunk chunk = rows.read(keys, at, maxBytes, maxBytes);
        traffic.sent(chunk.bytes());
        return chunk.message(chunk.keys(), rows.lineage()).build();
    }
}
