package io.minitable.tablet.tail;

import io.minitable.protocol.TailRow;
import io.minitable.rpc.TailRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that updates and deletes took out of a tail, which a query at an earlier watermark still has. They are thinned
 * as a tail is, but apart from it, so that churn does not raise the threshold of the rows that are left.
 */
final class RemovedRows {
    /** When room is short, rows that were removed longer ago are forgotten. Few watermarks are older. */
    private static final long KEPT_MICROS = Duration.ofSeconds(10).toNanos() / 1_000;

    private final long maxBytes;
    private List<TailRow> rows = new ArrayList<>();
    private long bytes;
    private long forgottenThrough;

    RemovedRows(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(TailRow row, long timestamp) {
        rows.add(row.toBuilder().setRemovedAt(timestamp).build());
        bytes += TailRows.bytes(row);
        if (bytes > maxBytes) {
            long horizon = timestamp - KEPT_MICROS;
            forgottenThrough = completeSince(horizon);
            rows = new ArrayList<>(TailRows.thinnedApart(after(horizon), maxBytes / 2));
            bytes = rows.stream().mapToLong(TailRows::bytes).sum();
        }
    }

    List<TailRow> after(long timestamp) {
        return rows.stream().filter(row -> row.getRemovedAt() > timestamp).toList();
    }

    /** The first moment at which the tail had no other removed rows than those {@link #after} the timestamp. */
    long completeSince(long timestamp) {
        return rows.stream()
                .mapToLong(TailRow::getRemovedAt)
                .filter(removedAt -> removedAt <= timestamp)
                .reduce(forgottenThrough, Math::max);
    }
}
