package io.minitable.tablet.tail;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.minitable.core.KeyRange;
import io.minitable.protocol.Empty;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TailsCopy;
import io.minitable.protocol.TailsCopyRequest;
import io.minitable.protocol.TailsKept;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.tablet.replica.PartTimes;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Answers gateways' requests for tails and limits, and other replicas' for copies. It keeps a table's current for a day after the last request or announcement. */
public final class TailService {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final Duration KEPT_FOR = Duration.ofDays(1);
    private static final int MAX_SCANS = 2;

    private final Environment environment;
    private final Replicas replicas;
    private final TailCopies copies;
    private final Store store;
    private final Worker scanner;
    private final Worker folder;
    private final Map<Long, Wanted> tables = new TreeMap<>();
    private int scans;

    private static final class Wanted {
        final TableTails tails;
        long wantedAtNanos;

        /** Until when the other replicas are told of the tails. Only a gateway's request renews this, or servers would keep each other at it for ever. */
        long announcedUntilNanos;

        Wanted(TableTails tails, long nowNanos) {
            this.tails = tails;
            this.announcedUntilNanos = nowNanos;
        }
    }

    private TailService(Environment environment, Cluster cluster, Replicas replicas, Store store) {
        this.environment = environment;
        this.replicas = replicas;
        this.copies = new TailCopies(environment, cluster);
        this.store = store;
        this.scanner = environment.newBackgroundWorker("tablet-tail-scan", MAX_SCANS);
        this.folder = environment.newWorker("tablet-tail", 1);
    }

    /** Starts serving, on the tablets' loop. */
    public static void start(Environment environment, Cluster cluster, Replicas replicas, Store store) {
        var service = new TailService(environment, cluster, replicas, store);
        environment.rpc().serve(QueryMethods.TAILS, service::serve);
        environment.rpc().serve(QueryMethods.TAILS_KEPT, service::hear);
        environment.rpc().serve(QueryMethods.COPY_TAILS, service::copy);
        TailRelay.start(
                environment,
                address -> address.equals(environment.self().getAddress())
                        || cluster.otherTabletServers().contains(address));
        environment.loop().every(INTERVAL, service::maintain);
        replicas.onCommitsChange(service::noteCommits);
    }

    private long now() {
        return environment.loop().nanoTime();
    }

    private CompletableFuture<TailsReply> serve(TailsRequest request) {
        Wanted wanted = want(request.getTableId(), request.getSchema());
        wanted.announcedUntilNanos = now() + KEPT_FOR.toNanos();
        maintain(request.getTableId(), wanted.tails);
        return wanted.tails.reply(request);
    }

    private CompletableFuture<Empty> hear(TailsKept announcement) {
        want(announcement.getTableId(), announcement.getSchema()).tails.hearAnnouncement();
        return completedFuture(Empty.getDefaultInstance());
    }

    private CompletableFuture<TailsCopy> copy(TailsCopyRequest request) {
        Replica replica = replicas.serving(request.getTabletId());
        Wanted wanted = replica == null ? null : tables.get(replica.tableId());
        return replica == null || wanted == null
                ? completedFuture(TailsCopy.getDefaultInstance())
                : wanted.tails.copyOf(replica, request);
    }

    /** A table that has got more columns starts afresh. */
    private Wanted want(long tableId, SchemaDescriptor schema) {
        Wanted wanted = tables.get(tableId);
        if (wanted == null || wanted.tails.schema().columns().size() < schema.getColumnsCount()) {
            if (wanted != null) {
                wanted.tails.close(replicasOf(tableId));
            }
            wanted = new Wanted(new TableTails(tableId, Messages.schema(schema), folder, copies, store), now());
            tables.put(tableId, wanted);
        }
        wanted.wantedAtNanos = now();
        return wanted;
    }

    private void maintain() {
        new TreeMap<>(tables).forEach((tableId, wanted) -> {
            if (now() - wanted.wantedAtNanos > KEPT_FOR.toNanos()) {
                wanted.tails.close(replicasOf(tableId));
                tables.remove(tableId);
                return;
            }
            maintain(tableId, wanted.tails);
            if (wanted.announcedUntilNanos - now() > 0) {
                wanted.tails.announceIfDue();
            }
        });
    }

    private void noteCommits(Replica replica) {
        Wanted wanted = tables.get(replica.tableId());
        if (wanted != null
                && replica.tablet().parts().all().stream()
                        .anyMatch(part -> part.isDecided() && PartTimes.isShownAhead(part))) {
            environment.loop().execute(wanted.tails::previewCommits);
        }
    }

    private List<Replica> replicasOf(long tableId) {
        return replicas.serving(tableId, KeyRange.ALL)
                .filter(replica -> !replica.isSealed())
                .toList();
    }

    private void maintain(long tableId, TableTails tails) {
        tails.retain(replicasOf(tableId));
        tails.foldWhenIdle();
        tails.previewCommits();
        tails.startCopies(this::maintain);
        if (scans < MAX_SCANS) {
            tails.scanNext(scanner).ifPresent(scan -> {
                scans++;
                // After a failure the next try waits for the timer.
                scan.whenComplete((_, _) -> scans--).thenRun(this::maintain);
            });
        }
    }
}
