package io.minitable.tablet.tail;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.ValueRange;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.tails.TailDifferences;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * The answer to one request, made on the thread that folds.
 *
 * @param loose the scans whose limits were asked for, and may be wider than their rows need
 */
record TailReport(TailsReply.Builder reply, List<FollowedScan> loose) {
    /** One tablet, whose scan has every write up to {@code through}, and holds from {@code since} on. */
    record Part(FollowedScan scan, long since, KeyRange keys, long through) {}

    static TailReport of(List<Part> parts, TailsRequest request) {
        int column = request.getColumn();
        boolean wantsRows = request.getMaxBytes() > 0;
        TailsReply.Builder reply = TailsReply.newBuilder()
                .setThrough(parts.stream().mapToLong(Part::through).min().orElse(0));
        Hasher version = Hashing.farmHashFingerprint64().newHasher();
        for (Part part : parts) {
            version.putLong(part.scan.nonce).putBytes(Messages.of(part.keys).toByteArray());
            long since = part.since;
            if (wantsRows) {
                since = Math.max(since, part.scan.tail.removed(column).completeSince(request.getWantedSince()));
                version.putLong(part.scan.tail.edits(column)).putLong(since);
            }
            reply.setSince(Math.max(reply.getSince(), since));
        }
        reply.setVersion(version.hash().asLong());
        if (reply.getVersion() != request.getKnownVersion()) {
            parts.forEach(part -> reply.addRanges(Messages.of(part.keys)));
            if (wantsRows) {
                reply.addAllRows(thinned(parts, tail -> tail.rows(column), request.getMaxBytes()));
                reply.addAllRows(thinned(
                        parts, tail -> tail.removed(column).after(request.getWantedSince()), request.getMaxBytes()));
            }
        }
        if (wantsRows) {
            return new TailReport(
                    TailDifferences.abridged(reply.build(), request.getKnownVersion(), request.getKnownThrough()),
                    List.of());
        }
        reply.setLimits(parts.stream()
                .map(part -> part.scan.tail.limits(column).range())
                .reduce(ValueRange.EMPTY, ValueRange::union)
                .encode());
        return new TailReport(
                reply,
                parts.stream()
                        .map(Part::scan)
                        .filter(scan -> scan.tail.limits(column).isLoose())
                        .toList());
    }

    private static List<TailRow> thinned(
            List<Part> parts, Function<TabletTail, Collection<TailRow>> rows, int maxBytes) {
        return TailRows.thinnedSteadily(
                parts.stream()
                        .flatMap(part -> rows.apply(part.scan.tail).stream()
                                .filter(row -> part.keys.contains(Key.from(row.getKey()))))
                        .toList(),
                maxBytes);
    }
}
