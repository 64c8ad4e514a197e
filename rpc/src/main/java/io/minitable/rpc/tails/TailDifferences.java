package io.minitable.rpc.tails;

import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.TailRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes out of a reply what its receiver has from an earlier one, and puts that back. */
public final class TailDifferences {
    private TailDifferences() {}

    /** Without ranges and rows if the version is the known one. Otherwise the rows that were there at {@code knownThrough} are only named. */
    public static TailsReply.Builder abridged(TailsReply whole, long knownVersion, long knownThrough) {
        TailsReply.Builder reply = whole.toBuilder().clearRows();
        if (whole.getVersion() == knownVersion) {
            return reply.clearRanges();
        }
        for (TailRow row : whole.getRowsList()) {
            if (knownThrough > 0 && row.getRemovedAt() == 0 && row.getCommitTimestamp() <= knownThrough) {
                reply.addKnownRows(TailRows.id(row));
            } else {
                reply.addRows(row);
            }
        }
        return reply;
    }

    /** The whole of a server's reply to the request. If the known one lacks a named row, as it does once a threshold has moved, this asks again for all. */
    public static CompletableFuture<TailsReply> completed(
            TailsReply abridged, TailsReply known, TailCaller caller, String server, TailsRequest request) {
        return completed(abridged, known)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> caller.call(
                        server,
                        request.toBuilder()
                                .clearKnownVersion()
                                .clearKnownThrough()
                                .build()));
    }

    private static Optional<TailsReply> completed(TailsReply reply, TailsReply known) {
        if (reply.getVersion() == known.getVersion()) {
            return Optional.of(known.toBuilder()
                    .setThrough(reply.getThrough())
                    .setSince(reply.getSince())
                    .setLimits(reply.getLimits())
                    .setIsScanning(reply.getIsScanning())
                    .setUnscannedBytes(reply.getUnscannedBytes())
                    .build());
        }
        Map<Long, TailRow> byId = HashMap.newHashMap(known.getRowsCount());
        known.getRowsList().forEach(row -> byId.put(TailRows.id(row), row));
        TailsReply.Builder whole = reply.toBuilder().clearKnownRows();
        for (int i = 0; i < reply.getKnownRowsCount(); i++) {
            TailRow row = byId.get(reply.getKnownRows(i));
            if (row == null) {
                return Optional.empty();
            }
            whole.addRows(row);
        }
        return Optional.of(whole.build());
    }
}
