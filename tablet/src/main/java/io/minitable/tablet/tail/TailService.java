package io.minitable.tablet.tail;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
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
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.tablet.replica.PartTimes;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.replica.TabletSettings;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Answers gateways' requests for tails and limits, and other replicas' for copies. It keeps a table's current for a day after the last request or
 * announcement, and those of {@link LargeTables} always.
 */
public final class TailService {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final Duration SIZE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration KEPT_FOR = Duration.ofDays(1);
    private static final int SCAN_THREADS = 2;

    /** A piece is as large as so many steps of a merge, so that a scan catches up with a tablet that keeps absorbing. */
    private static final int MERGES_A_PIECE = 8;

    /** Tails that nobody has asked for take at most this part of the heap. */
    private static final int HEAP_TO_ROOM = 8;

    private final Environment environment;
    private final Cluster cluster;
    private final Replicas replicas;
    private final TailCopies copies;
    private final Store store;
    private final LargeTables largeTables;
    private final Worker folder;
    private final Map<Long, Wanted> tables = new TreeMap<>();

    /** For the tablets that a gateway may be waiting for, which give way to nothing, and for the others. */
    private final List<TableTails.Scanner> scanners;

    private final Multiset<TableTails.Scanner> busy = HashMultiset.create();

    private static final class Wanted {
        final TableTails tails;
        long wantedAtNanos;

        /** Until when the other replicas are told of the tails. An announcement does not renew this, or servers would keep each other at it for ever. */
        long announcedUntilNanos;

        Wanted(TableTails tails, long nowNanos) {
            this.tails = tails;
            this.announcedUntilNanos = nowNanos;
        }
    }

    private TailService(Environment environment, Cluster cluster, Replicas replicas, Store store) {
        TabletSettings settings = TabletSettings.read(environment.settings());
        long pieceBytes = MERGES_A_PIECE * settings.mergeBytes();
        this.environment = environment;
        this.cluster = cluster;
        this.replicas = replicas;
        this.copies = new TailCopies(environment);
        this.store = store;
        this.largeTables = new LargeTables(
                store, settings.tailTableBytes(), Runtime.getRuntime().maxMemory() / HEAP_TO_ROOM);
        this.folder = environment.newWorker("tablet-tail", 1);
        this.scanners = List.of(
                new TableTails.Scanner(environment.newWorker("tablet-tail-scan", SCAN_THREADS), true, pieceBytes),
                new TableTails.Scanner(
                        environment.newBackgroundWorker("tablet-tail-upkeep", SCAN_THREADS), false, pieceBytes));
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
        environment.loop().schedule(SIZE_INTERVAL, service::keepLargeTables);
        replicas.onCommitsChange(service::noteCommits);
    }

    private long now() {
        return environment.loop().nanoTime();
    }

    private CompletableFuture<TailsReply> serve(TailsRequest request) {
        Wanted wanted = want(request.getTableId(), request.getSchema());
        wanted.announcedUntilNanos = now() + KEPT_FOR.toNanos();
        wanted.tails.noteAsked(request.getColumn());
        maintain(request.getTableId(), wanted.tails);
        return wanted.tails.reply(request);
    }

    private void keepLargeTables() {
        Catalog catalog = cluster.catalog();
        scanners.getLast()
                .worker()
                .call(() -> largeTables.in(catalog))
                .thenAccept(large -> large.forEach(
                        table -> want(table.id(), table.descriptor().getSchema()).announcedUntilNanos =
                                now() + KEPT_FOR.toNanos()))
                .whenComplete((_, _) -> environment.loop().schedule(SIZE_INTERVAL, this::keepLargeTables));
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

    private Wanted want(long tableId, SchemaDescriptor schema) {
        Wanted wanted = tables.computeIfAbsent(
                tableId,
                _ -> new Wanted(new TableTails(tableId, Messages.schema(schema), folder, copies, store), now()));
        if (wanted.tails.width() < schema.getColumnsCount()) {
            wanted.tails.widen(Messages.schema(schema));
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
        for (TableTails.Scanner scanner : scanners) {
            for (int thread = busy.count(scanner); thread < SCAN_THREADS; thread++) {
                tails.scanNext(scanner).ifPresent(piece -> {
                    busy.add(scanner);
                    // After a failure the next try waits for the timer.
                    piece.whenComplete((_, _) -> busy.remove(scanner)).thenRun(this::maintain);
                });
            }
        }
    }
}
