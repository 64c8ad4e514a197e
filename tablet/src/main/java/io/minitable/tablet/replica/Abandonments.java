package io.minitable.tablet.replica;

import io.minitable.core.HashBand;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.TabletRecord;
import io.minitable.replication.HeldEntries;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.ReplicationHost;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.state.Formats;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.StoredTablets;
import io.minitable.tablet.state.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the replicas of tablets that a force has given up. Each leaves its group and applies the rest of its log, since any
 * entry may have been acknowledged. The survivor then becomes the new tablet, and any other's rows go to a file.
 */
public final class Abandonments {
    private static final Logger LOG = LoggerFactory.getLogger(Abandonments.class);
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final Environment environment;
    private final Replicas replicas;
    private final StoreKeeper keeper;
    private final ReplicationHost<List<WriteResult>> host;
    private final AsideFolder aside;
    private final Worker writer;
    private Consumer<List<LostWrites>> lossListener = _ -> {};

    public Abandonments(
            Environment environment,
            Replicas replicas,
            StoreKeeper keeper,
            ReplicationHost<List<WriteResult>> host,
            AsideFolder aside) {
        this.environment = environment;
        this.replicas = replicas;
        this.keeper = keeper;
        this.host = host;
        this.aside = aside;
        this.writer = environment.newWorker("tablet-aside", 1);
    }

    /** Call it before any group has had a turn: it finishes what a restart cut short. */
    public void start(Cluster cluster) {
        for (Replica replica : replicas.all()) {
            StoredTablets.abandonment(keeper.store(), replica.id()).ifPresent(request -> withdraw(replica, request));
        }
        cluster.onCatalog(
                environment.loop(),
                catalog -> catalog.tables().stream()
                        .flatMap(table -> table.descriptor().getAbandonedTabletIdsList().stream())
                        .forEach(replicas::fence));
        new Recounts(environment.loop(), new ControllerChannel(environment, cluster), writer, aside).start();
        var unlisted = new UnlistedFiles(environment, cluster, writer, aside, keeper::isDiskFull);
        var dropped = new DroppedWrites(environment, cluster, writer, aside, unlisted);
        dropped.start();
        replicas.setAsideWith(dropped::keep);
        var parts = new DroppedParts(environment, cluster, writer, aside, losses -> lossListener.accept(losses));
        parts.start(unlisted);
        replicas.keepPartsWith(parts);
    }

    /** The listener hears of the writes that a force has lost, before the replica that had them ends. */
    void onLoss(Consumer<List<LostWrites>> listener) {
        lossListener = listener;
    }

    public void begin(AbandonReplicaRequest request) {
        Replica replica = replicas.serving(request.getTabletId());
        if (!keeper.canWrite()) {
            return;
        }
        if (request.getOnlyIfEmpty() && replicas.all().stream().noneMatch(held -> held.id() == request.getTabletId())) {
            host.group(request.getTabletId()).ifPresent(this::endEmpty);
        }
        if (replica == null || request.getOnlyIfEmpty()) {
            return;
        }
        if (request.hasSuccessor()
                && !replica.tablet()
                        .record()
                        .getKeys()
                        .equals(
                                request.hasHeldKeys()
                                        ? request.getHeldKeys()
                                        : request.getSuccessor().getKeys())) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error("tablet " + replica.id() + " has split since it was forced");
        }
        StoredTablets.beginAbandoning(keeper.store(), request);
        withdraw(replica, request);
    }

    /**
     * A log also outlives its rows if the node stops amid an ordinary removal, as after a merge. So it is suspect only if a force has
     * given its tablet up. That covers a forced tablet's unreported children, since all that were planned go with it.
     */
    private void endEmpty(ReplicatedGroup<List<WriteResult>> group) {
        Supplier<CompletableFuture<Void>> salvage = () -> keepLog(group.id(), group.entries());
        if (replicas.isFenced(group.id())) {
            host.withdraw(group.id(), salvage);
        } else {
            host.leave(group.id(), salvage);
        }
    }

    /** A replica whose store was damaged, or is too old for its log, has its latest writes only in its log. */
    private CompletableFuture<Void> keepLog(long tabletId, HeldEntries log) {
        return replicas.keepLog(tabletId, log).exceptionallyCompose(failure -> {
            LOG.warn(
                    "The log of tablet {} cannot be set aside yet: {}",
                    tabletId,
                    MinitableException.from(failure).getMessage());
            return environment.loop().after(RETRY).thenCompose(_ -> keepLog(tabletId, log));
        });
    }

    public boolean isBusy() {
        return host.isSettingAside() || replicas.all().stream().anyMatch(replica -> !replica.isServing());
    }

    private void withdraw(Replica replica, AbandonReplicaRequest request) {
        Optional<HeldEntries> unreached = host.group(replica.id())
                .filter(group -> !group.status().hasState())
                .map(ReplicatedGroup::entries)
                .filter(log -> log.lastIndex() > log.baseIndex());
        replica.withdraw();
        host.withdraw(
                replica.id(),
                () -> unreached
                        .map(log -> keepLog(replica.id(), log))
                        .orElseGet(Futures::done)
                        .thenCompose(_ -> finish(replica, request)));
    }

    private CompletableFuture<Void> finish(Replica replica, AbandonReplicaRequest request) {
        if (!replicas.holds(replica)) {
            return Futures.done();
        }
        if (!keeper.canWrite()) {
            return finishLater(replica, request);
        }
        Shortfall shortfall = new Shortfall(replica.tablet(), request);
        if (request.hasSuccessor()
                && (!request.hasHeldKeys()
                        || shortfall.inheritedUntil() >= replica.tablet().promisedUntil())) {
            return succeed(replica, request);
        }
        AbandonReplicaRequest judged = request.toBuilder()
                .clearPresent()
                .setInheritedUntil(shortfall.inheritedUntil())
                .build();
        FrozenTablet tablet = replica.tablet().freeze();
        return save(tablet, fileName(tablet, ""), judged, KeptRows.FORCED)
                .handle((hasRows, failure) -> {
                    tablet.close();
                    if (failure != null) {
                        LOG.warn(
                                "The rows of tablet {} cannot be set aside yet: {}",
                                replica.id(),
                                MinitableException.from(failure).getMessage());
                        return finishLater(replica, request);
                    }
                    if (request.hasSuccessor()) {
                        return replicas.holds(replica) && keeper.canWrite()
                                ? succeed(replica, request)
                                : finishLater(replica, request);
                    }
                    lossListener.accept(shortfall.losses(
                            hasRows,
                            "%s had later writes in tablet %d, which was forced, and has set its rows aside"
                                    .formatted(environment.self().getName(), replica.id())));
                    return Futures.done();
                })
                .thenCompose(rest -> rest);
    }

    private CompletableFuture<Void> succeed(Replica replica, AbandonReplicaRequest request) {
        List<Replica> heirs = replicas.succeed(
                replica,
                Stream.concat(Stream.of(request.getSuccessor()), request.getFurtherSuccessorsList().stream())
                        .toList());
        heirs.forEach(heir ->
                LOG.warn("Tablet {} was forced, and goes on from this replica as tablet {}", replica.id(), heir.id()));
        return Futures.all(
                        heirs.stream().map(heir -> host.create(heir.id(), heir)).toList())
                .thenAccept(_ -> {});
    }

    private CompletableFuture<Void> finishLater(Replica replica, AbandonReplicaRequest request) {
        return environment.loop().after(RETRY).thenCompose(_ -> finish(replica, request));
    }

    /** Ends a replica of a forced tablet without the controllers' order, and keeps its rows. */
    void begin(Replica replica, Catalog catalog) {
        begin(request(replica.tablet().record(), catalog));
    }

    static AbandonReplicaRequest request(TabletRecord tablet, Catalog catalog) {
        AbandonReplicaRequest.Builder request =
                AbandonReplicaRequest.newBuilder().setTabletId(tablet.getTabletId());
        catalog.liveOrKept(tablet.getTableId()).ifPresent(request::setTable);
        return request.build();
    }

    /** Writes rows that no controller has given up to a file. The caller closes the view. */
    CompletableFuture<Void> copyAside(FrozenTablet tablet, String name, String fate, Catalog catalog) {
        return save(tablet, name, request(tablet.header().getRecord(), catalog), fate)
                .thenAccept(_ -> {});
    }

    static AbandonedRowsHeader.Builder header(FrozenTablet tablet, AbandonReplicaRequest request) {
        return AbandonedRowsHeader.newBuilder()
                .setFormatVersion(Formats.VERSION)
                .setRequest(request)
                .setTableId(tablet.header().getRecord().getTableId())
                .setKeys(Messages.of(tablet.range()));
    }

    PendingFiles pendingFiles() {
        return new PendingFiles(writer, aside);
    }

    static String fileName(FrozenTablet tablet, String mark) {
        return "tablet-%d-at-%d%s%s"
                .formatted(tablet.header().getRecord().getTabletId(), tablet.at(), mark, KeptRows.SUFFIX);
    }

    /** Says whether there were any rows. Those of commits that were under way come last, so they replace the others in an import. */
    private CompletableFuture<Boolean> save(
            FrozenTablet tablet, String name, AbandonReplicaRequest request, String fate) {
        List<Supplier<RowCursor>> sources =
                List.of(() -> tablet.rows(tablet.range(), HashBand.ALL), () -> tablet.promisedRows(_ -> true));
        AbandonedRowsHeader header = header(tablet, request).build();
        return writer.call(() -> {
            try (var first = new KeptRows.Chain(sources)) {
                if (first.next() == null) {
                    return false;
                }
            }
            aside.keep(name, out -> {
                try (var rows = new KeptRows.Chain(sources)) {
                    return KeptRows.write(header, fate, out, rows);
                }
            });
            return true;
        });
    }
}
