package io.minitable.tablet.tail;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.Worker;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.replica.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Follows the tablets of one table that this node leads. For use on the loop. */
final class TableTails {
    /** A tablet whose changes pile up beyond this is scanned again instead. */
    private static final long MAX_BACKLOG_BYTES = 128L << 20;

    /** What a change takes on the heap beside its key and rows. */
    private static final int CHANGE_BYTES = 128;

    /** With many tablets on a node each keeps less, but enough to show outliers that crowd into its keys. */
    private static final int MAX_SHARES = 64;

    private final TableSchema schema;
    private final RandomGenerator random;

    /** Has one thread, which alone touches a tail once it is scanned. */
    private final Worker folder;

    private final Map<Replica, Followed> followed = new LinkedHashMap<>();
    private long backlogBytes;
    private boolean isFolding;

    private static final class Followed {
        final long nonce;
        final KeyRange range;
        final TabletTail tail;

        /** The last change before the scan, which may have removed any row. */
        final long changedBeforeScan;

        List<List<Change>> backlog = new ArrayList<>();
        long backlogBytes;
        boolean isScanned;
        boolean isSpoiled;

        Followed(long nonce, KeyRange range, TabletTail tail, long changedBeforeScan) {
            this.nonce = nonce;
            this.range = range;
            this.tail = tail;
            this.changedBeforeScan = changedBeforeScan;
        }
    }

    TableTails(TableSchema schema, Worker folder, RandomGenerator random) {
        this.schema = schema;
        this.folder = folder;
        this.random = random;
    }

    TableSchema schema() {
        return schema;
    }

    /** Forgets the tablets that are not among these, or have to be scanned again. */
    void retain(List<Replica> led) {
        Set<Replica> current = Set.copyOf(led);
        new LinkedHashMap<>(followed).forEach((replica, tablet) -> {
            if (tablet.isSpoiled || !current.contains(replica) || !tablet.range.equals(replica.range())) {
                replica.tablet().watch(_ -> {});
                backlogBytes -= tablet.backlogBytes;
                followed.remove(replica);
            }
        });
    }

    /** Starts on one of these tablets, unless all are followed. */
    Optional<CompletableFuture<Void>> scanNext(List<Replica> led, Worker scanner) {
        return led.stream()
                .filter(replica -> !followed.containsKey(replica))
                .findFirst()
                .map(replica -> scan(replica, TailRows.MAX_BYTES / Math.min(MAX_SHARES, led.size()), scanner));
    }

    private CompletableFuture<Void> scan(Replica replica, long maxBytes, Worker scanner) {
        var tablet = new Followed(
                random.nextLong(),
                replica.range(),
                new TabletTail(schema, maxBytes),
                replica.tablet().unchangedSince());
        TabletView view = replica.view();
        followed.put(replica, tablet);
        replica.tablet().watch(changes -> {
            if (backlogBytes > MAX_BACKLOG_BYTES) {
                tablet.isSpoiled = true;
            } else if (!changes.isEmpty()) {
                long bytes = bytesOf(changes);
                tablet.backlog.add(changes);
                tablet.backlogBytes += bytes;
                backlogBytes += bytes;
            }
        });
        return scanner.run(() -> {
                    try (view) {
                        tablet.tail.scan(view);
                    }
                })
                .whenComplete((_, failure) -> {
                    tablet.isScanned = true;
                    tablet.isSpoiled |= failure != null;
                });
    }

    private static long bytesOf(List<Change> changes) {
        long bytes = 0;
        for (Change change : changes) {
            bytes += CHANGE_BYTES + change.key().bytes().length + bytesOf(change.before()) + bytesOf(change.after());
        }
        return bytes;
    }

    private static int bytesOf(@Nullable StoredRow row) {
        return row == null ? 0 : row.value().length;
    }

    /** Keeps the backlog short between requests. */
    void foldWhenIdle() {
        if (!isFolding && backlogBytes > 0) {
            isFolding = true;
            fold(scanned().values());
            folder.run(() -> {}).whenComplete((_, _) -> isFolding = false);
        }
    }

    private Map<Replica, Followed> scanned() {
        Map<Replica, Followed> scanned = new LinkedHashMap<>(followed);
        scanned.values().removeIf(tablet -> !tablet.isScanned || tablet.isSpoiled);
        return scanned;
    }

    private void fold(Iterable<Followed> tablets) {
        for (Followed tablet : tablets) {
            List<List<Change>> backlog = tablet.backlog;
            if (!backlog.isEmpty()) {
                long bytes = tablet.backlogBytes;
                tablet.backlog = new ArrayList<>();
                tablet.backlogBytes = 0;
                folder.call(() -> {
                            backlog.forEach(changes -> changes.forEach(tablet.tail::apply));
                            return tablet.tail.isDepleted();
                        })
                        .whenComplete((isDepleted, failure) -> {
                            backlogBytes -= bytes;
                            tablet.isSpoiled |= failure != null || isDepleted;
                        });
            }
        }
    }

    /** The reply has every write that the tablets have applied by now. */
    CompletableFuture<TailsReply> reply(TailsRequest request) {
        Map<Replica, Followed> scanned = scanned();
        fold(scanned.values());
        long through = scanned.keySet().stream().mapToLong(Replica::last).min().orElse(0);
        return folder.call(() -> describe(List.copyOf(scanned.values()), request)
                .setThrough(through)
                .build());
    }

    private static TailsReply.Builder describe(List<Followed> tablets, TailsRequest request) {
        Hasher version = Hashing.farmHashFingerprint64().newHasher();
        tablets.forEach(tablet -> version.putLong(tablet.nonce).putLong(tablet.tail.edits(request.getColumn())));
        TailsReply.Builder reply =
                TailsReply.newBuilder().setVersion(version.hash().asLong());
        if (reply.getVersion() == request.getKnownVersion()) {
            return reply;
        }
        List<TailRow> rows = new ArrayList<>();
        for (Followed tablet : tablets) {
            reply.addRanges(Messages.of(tablet.range));
            rows.addAll(tablet.tail.rows(request.getColumn()));
            reply.setHasOutliersSince(Longs.max(
                    reply.getHasOutliersSince(),
                    tablet.changedBeforeScan,
                    tablet.tail.lostOutlierAt(request.getColumn())));
        }
        return reply.addAllRows(TailRows.thinned(rows, request.getMaxBytes()));
    }
}
