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
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells the controllers the lineages that no leader will: those of replicas that have none, or are destroyed. If their
 * tablet has gone back in time on its other servers, they may be the only witnesses, and hold the last copy.
 */
public final class Recollections {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration LEADERLESS_INTERVAL = Duration.ofSeconds(3);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_PER_REPORT = 256;
    private static final int MAX_WAITING = 65_536;

    private final Environment environment;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Replicas replicas;
    private final Abandonments abandonments;
    private final List<Recollection> waiting = new ArrayList<>();
    /** The lineages with which replicas have been copied aside, by tablet. */
    private final Map<Long, Lineage> copied = new HashMap<>();

    public Recollections(Environment environment, Cluster cluster, Replicas replicas, Abandonments abandonments) {
        this.environment = environment;
        this.cluster = cluster;
        this.controllers = new ControllerChannel(environment, cluster);
        this.replicas = replicas;
        this.abandonments = abandonments;
    }

    /** Call it before any group has had a turn. */
    public void start() {
        replicas.beforeRetiring(replica -> {
            copied.remove(replica.id());
            if (isWorthTelling(replica) && waiting.size() < MAX_WAITING) {
                waiting.add(recollect(replica));
            }
        });
        repeat(INTERVAL, this::tellOfTheDestroyed);
        repeat(LEADERLESS_INTERVAL, this::tellOfTheLeaderless);
    }

    private void repeat(Duration pause, Supplier<CompletableFuture<Void>> task) {
        environment.loop().schedule(pause, () -> task.get().whenComplete((_, _) -> repeat(pause, task)));
    }

    private CompletableFuture<Void> tellOfTheDestroyed() {
        List<Recollection> batch = waiting.stream().limit(MAX_PER_REPORT).toList();
        return tell(batch).thenRun(() -> waiting.subList(0, batch.size()).clear());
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
        return cluster.catalog()
                .table(replica.tableId())
                .map(table -> abandonments
                        .copyAside(replica, table.descriptor())
                        .thenRun(() -> copied.put(replica.id(), lineage)))
                .orElseGet(Futures::done);
    }

    private static boolean isWorthTelling(Replica replica) {
        return replica.last() != 0 && !replica.isSealed();
    }

    private Recollection recollect(Replica replica) {
        return Recollection.newBuilder()
                .setTableId(replica.tableId())
                .setTabletId(replica.id())
                .setStarted(true)
                .addWitnessed(WitnessedKeys.newBuilder()
                        .setKeys(Messages.of(replica.range()))
                        .setLineage(replica.lineage()))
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
