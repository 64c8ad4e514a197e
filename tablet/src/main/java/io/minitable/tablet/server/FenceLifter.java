package io.minitable.tablet.server;

import io.minitable.protocol.FenceIds;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.TableFences;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lifts the {@linkplain TableFences table fences} of the tablets that are led here, once the controllers no longer need them. The
 * tablet's leader asks, so nobody else has to remember a fence: not a gateway that has died, nor controllers that have a new leader.
 *
 * <p>A tablet whose table has left the catalog keeps its fence, and is sealed next.
 */
public final class FenceLifter {
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Loop loop;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Replicas replicas;
    private boolean busy;

    public FenceLifter(Environment environment, Cluster cluster, Replicas replicas) {
        this.loop = environment.loop();
        this.cluster = cluster;
        this.controllers = new ControllerChannel(environment, cluster);
        this.replicas = replicas;
    }

    public void start() {
        replicas.onChange(this::checkSoon);
        cluster.onCatalog(loop, _ -> checkSoon());
    }

    private void checkSoon() {
        if (!busy) {
            busy = true;
            loop.schedule(INTERVAL, this::check);
        }
    }

    private void check() {
        List<Long> ids = fencedIn(cluster.catalog()).stream()
                .flatMap(replica -> replica.tablet().record().getFencesList().stream())
                .distinct()
                .toList();
        if (ids.isEmpty()) {
            busy = false;
            return;
        }
        var _ = controllers
                .call(
                        TabletAdminMethods.CHECK_FENCES,
                        FenceIds.newBuilder().addAllIds(ids).build(),
                        TIMEOUT)
                .thenCompose(unneeded -> unneeded.getIdsCount() == 0 ? Futures.done() : lift(unneeded.getIdsList()))
                .whenComplete((_, _) -> loop.schedule(INTERVAL, this::check));
    }

    private List<Replica> fencedIn(Catalog catalog) {
        return replicas.leading().stream()
                .filter(replica -> replica.tablet().record().getFencesCount() > 0
                        && !replica.isFrozen()
                        && catalog.table(replica.tableId()).isPresent())
                .toList();
    }

    /** Only a catalog from after the controllers' answer shows whether the command was carried out. */
    private CompletableFuture<Void> lift(List<Long> ids) {
        return cluster.refreshCatalog()
                .thenComposeAsync(
                        catalog -> CompletableFuture.allOf(fencedIn(catalog).stream()
                                .map(replica -> lift(replica, ids, catalog))
                                .toArray(CompletableFuture<?>[]::new)),
                        loop);
    }

    /** The same entry logs the table's columns, so the first write behind it cannot fill one that was dropped. */
    private static CompletableFuture<Void> lift(Replica replica, List<Long> ids, Catalog catalog) {
        TabletRecord record = replica.tablet().record();
        if (record.getFencesList().stream().noneMatch(ids::contains)) {
            return Futures.done();
        }
        TabletCommand.Builder command = TabletCommand.newBuilder().addAllLiftedFences(ids);
        TableColumns.change(record, catalog).ifPresent(command::setColumns);
        return replica.proposer().command(command);
    }
}
