package io.minitable.tablet.replica;

import com.google.common.collect.Lists;
import io.minitable.core.SqlState;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.Recollection;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.history.MergedLineages;
import io.minitable.rpc.methods.KeeperMethods;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.StoredRecollections;
import io.minitable.tablet.storage.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the controllers the lineages that no leader will: those of replicas that have none, or are destroyed. If their
 * tablet has gone back in time on its other servers, they may be the only witnesses, and hold the last copy.
 */
public final class Recollections {
    private static final Logger LOG = LoggerFactory.getLogger(Recollections.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration LEADERLESS_INTERVAL = Duration.ofSeconds(3);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** How long a destroyed replica's rows wait for the controllers' word. The store cannot free them meanwhile. */
    private static final Duration KEEP_ROWS = Duration.ofSeconds(30);

    private static final int MAX_PER_REPORT = 256;
    private static final int MAX_WAITING = 65_536;

    private final Environment environment;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Replicas replicas;
    private final Abandonments abandonments;
    private final StoreKeeper keeper;
    private final List<Destroyed> waiting = new ArrayList<>();

    /** The lineages with which replicas have been copied aside, by tablet. */
    private final Map<Long, Lineage> copied = new HashMap<>();

    private static final class Destroyed {
        final Recollection recollection;

        @Nullable
        FrozenTablet rows;

        Destroyed(Recollection recollection) {
            this.recollection = recollection;
        }

        /** The caller closes them. */
        Optional<FrozenTablet> takeRows() {
            Optional<FrozenTablet> taken = Optional.ofNullable(rows);
            rows = null;
            return taken;
        }
    }

    public Recollections(
            Environment environment,
            Cluster cluster,
            Replicas replicas,
            StoreKeeper keeper,
            Abandonments abandonments) {
        this.keeper = keeper;
        this.environment = environment;
        this.cluster = cluster;
        this.controllers = new ControllerChannel(environment, cluster);
        this.replicas = replicas;
        this.abandonments = abandonments;
    }

    /** Call it before any group has had a turn. */
    public void start() {
        try {
            StoredRecollections.load(keeper.store()).forEach(stored -> waiting.add(new Destroyed(stored)));
        } catch (StoreException damage) {
            LOG.warn("What destroyed replicas had seen cannot be read: {}", damage.getMessage());
        }
        replicas.beforeRetiring(this::remember);
        repeat(INTERVAL, this::tellOfTheDestroyed);
        repeat(LEADERLESS_INTERVAL, this::tellOfTheLeaderless);
    }

    private void remember(Replica replica) {
        boolean isCopied = replica.lineage().equals(copied.remove(replica.id()));
        if (isCopied || !isWorthTelling(replica) || replicas.isFenced(replica.id()) || waiting.size() >= MAX_WAITING) {
            return;
        }
        Destroyed destroyed = new Destroyed(recollect(replica));
        waiting.add(destroyed);
        if (!keeper.store().isCorrupt()) {
            StoredRecollections.add(keeper.store(), destroyed.recollection);
            destroyed.rows = replica.tablet().freeze();
            environment.loop().schedule(KEEP_ROWS, () -> destroyed.takeRows().ifPresent(FrozenTablet::close));
        }
    }

    private void repeat(Duration pause, Supplier<CompletableFuture<Void>> task) {
        environment.loop().schedule(pause, () -> task.get().whenComplete((_, _) -> repeat(pause, task)));
    }

    private CompletableFuture<Void> tellOfTheDestroyed() {
        List<Destroyed> batch = waiting.stream().limit(MAX_PER_REPORT).toList();
        return tell(batch.stream().map(destroyed -> destroyed.recollection).toList())
                .thenAccept(forked -> {
                    waiting.subList(0, batch.size()).clear();
                    forked.stream()
                            .map(batch::get)
                            .forEach(lost -> lost.takeRows().ifPresent(this::copyAside));
                    for (Destroyed told : batch) {
                        told.takeRows().ifPresent(FrozenTablet::close);
                        if (keeper.canWrite()) {
                            StoredRecollections.remove(keeper.store(), told.recollection);
                        }
                    }
                });
    }

    private CompletableFuture<Void> tellOfTheLeaderless() {
        List<Replica> leaderless = replicas.all().stream()
                .filter(replica ->
                        replica.isServing() && replica.group().leader().isEmpty())
                .toList();
        CompletableFuture<Void> told = Futures.done();
        for (List<Replica> batch : Lists.partition(leaderless, MAX_PER_REPORT)) {
            told = told.thenCompose(_ -> keepIfLost(batch));
        }
        return told;
    }

    /** Completes once the controllers have judged the replicas, and the rows of those of a lost history are in files. */
    public CompletableFuture<Void> keepIfLost(List<Replica> suspects) {
        List<Replica> asked = suspects.stream()
                .filter(replica -> isWorthTelling(replica) && !replica.lineage().equals(copied.get(replica.id())))
                .toList();
        return tell(asked.stream().map(this::recollect).toList())
                .thenCompose(forked -> Futures.all(forked.stream()
                        .map(asked::get)
                        .filter(Replica::isServing)
                        .map(this::copyAside)
                        .toList()))
                .thenCompose(_ -> Futures.done());
    }

    private CompletableFuture<Void> copyAside(Replica replica) {
        Lineage lineage = replica.lineage();
        return copyAside(replica.tablet().freeze()).thenRun(() -> {
            if (replicas.holds(replica)) {
                copied.put(replica.id(), lineage);
            }
        });
    }

    private CompletableFuture<Void> copyAside(FrozenTablet rows) {
        return abandonments.copyAside(rows, cluster.catalog());
    }

    private static boolean isWorthTelling(Replica replica) {
        return replica.last() != 0 && !replica.isSealed();
    }

    private Recollection recollect(Replica replica) {
        return Recollection.newBuilder()
                .setTableId(replica.tableId())
                .setTabletId(replica.id())
                .setStarted(true)
                .addAllWitnessed(MergedLineages.pieces(replica.range(), replica.lineage()).stream()
                        .map(way -> WitnessedKeys.newBuilder()
                                .setKeys(Messages.of(way.range()))
                                .setLineage(Lineages.withoutUnwritten(
                                        way.value(), replica.tablet().unchangedSince()))
                                .build())
                        .toList())
                .setNote("%s had seen a later history in tablet %d"
                        .formatted(environment.self().getName(), replica.id()))
                .build();
    }

    /** Gives the positions of those that have forked. */
    private CompletableFuture<List<Integer>> tell(List<Recollection> recollections) {
        if (recollections.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        if (cluster.catalog().version() == 0) {
            return CompletableFuture.failedFuture(SqlState.UNAVAILABLE.error("this node has no catalog yet"));
        }
        HistoryReport report = HistoryReport.newBuilder()
                .addAllRecollections(recollections)
                .setCatalogVersion(cluster.catalog().version())
                .build();
        return controllers
                .call(KeeperMethods.REPORT_HISTORY, report, TIMEOUT)
                .thenApply(HistoryReportReply::getForkedList);
    }
}
