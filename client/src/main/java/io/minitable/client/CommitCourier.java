package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitKeys;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Decide;
import io.minitable.protocol.Hold;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * For tablet servers: finishes commits without their coordinators. It starts from the routes that a coordinator wrote down, so it needs
 * the controllers only if no replica that those name knows where the keys have gone. On the loop only.
 *
 * <p>A table is dropped only once its parts have ended and its outcomes are told. So a home that went with its table has committed
 * nothing that a part still waits for, unless it had lost its history.
 */
public final class CommitCourier {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final CommitOutcome HOME_IS_GONE = StagedParts.ABORTED.toBuilder()
            .setDoubt(CommitOutcome.Doubt.newBuilder().setHistory(Long.MAX_VALUE))
            .build();

    private final Cluster cluster;
    private final Servers servers;
    private final ControllerChannel controllers;
    private final Map<Long, Routes> routesByTable = new HashMap<>();

    public CommitCourier(Environment environment, Cluster cluster) {
        this.cluster = cluster;
        this.servers = new Servers(environment);
        this.controllers = new ControllerChannel(environment, cluster);
        cluster.onCatalog(environment.loop(), catalog -> {
            routesByTable.keySet().removeIf(id -> catalog.liveOrKept(id).isEmpty());
            routesByTable.values().forEach(routes -> abandonForced(routes, catalog));
        });
    }

    /** Asks the home of a held part to abort, and gives the outcome that stands. Fails after some seconds of silence. */
    public CompletableFuture<CommitOutcome> abort(CommitId commit, Hold hold) {
        CommitKeys home = hold.getHome();
        CommitStep step = CommitStep.newBuilder()
                .setCommit(commit)
                .setDecide(Decide.newBuilder().setDeadline(hold.getDeadline()))
                .build();
        return stepsTo(home)
                .at(Key.from(home.getKeys().getStart()), step, TIMEOUT)
                .thenApply(CommitState::getOutcome)
                .exceptionallyCompose(failure -> isDropped(home, failure)
                        ? CompletableFuture.completedFuture(HOME_IS_GONE)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Completes once the parts among these keys have logged the outcome. Fails after some seconds of silence. */
    public CompletableFuture<Void> tell(CommitId commit, CommitOutcome outcome, CommitKeys parts) {
        return stepsTo(parts)
                .tell(Messages.range(parts.getKeys()), commit, outcome, TIMEOUT)
                .exceptionallyCompose(failure ->
                        isDropped(parts, failure) ? Futures.done() : CompletableFuture.failedFuture(failure));
    }

    private CommitSteps stepsTo(CommitKeys keys) {
        Routes routes =
                routesByTable.computeIfAbsent(keys.getTableId(), id -> new Routes(id, servers.loop(), controllers));
        abandonForced(routes, cluster.catalog());
        routes.hear(keys.getRoutesList());
        return new CommitSteps(servers, routes);
    }

    private static void abandonForced(Routes routes, Catalog catalog) {
        catalog.liveOrKept(routes.tableId()).ifPresent(table -> routes.abandon(table.getAbandonedTabletIdsList()));
    }

    /** Controllers that have gone back in time do not list a table either, though its tablets live on. */
    private boolean isDropped(CommitKeys keys, Throwable failure) {
        Catalog catalog = cluster.catalog();
        return MinitableException.from(failure).is(SqlState.UNDEFINED_TABLE)
                && catalog.gaveOut(keys.getTableId())
                && catalog.liveOrKept(keys.getTableId()).isEmpty();
    }
}
