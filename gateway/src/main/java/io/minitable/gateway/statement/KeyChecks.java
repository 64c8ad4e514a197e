package io.minitable.gateway.statement;

import io.minitable.control.ControlClient;
import io.minitable.core.TableSchema;
import io.minitable.protocol.KeyCheck;
import io.minitable.protocol.NodeListing;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sees to it that no {@link KeyCheck} outlasts its {@code ALTER TABLE}. Every gateway keeps ending those that are nobody's: its own whose
 * statement is over, and those of gateways that are down. That is always safe, since a statement whose check has ended alters nothing.
 */
public final class KeyChecks {
    private static final Duration SWEEP_PERIOD = Duration.ofMillis(500);

    private final Environment environment;
    private final Cluster cluster;
    private final ControlClient controllers;
    private final Set<Long> wantedIds = ConcurrentHashMap.newKeySet();

    /** On the loop. */
    private CompletableFuture<?> sweep = Futures.done();

    public KeyChecks(Environment environment, Cluster cluster) {
        this.environment = environment;
        this.cluster = cluster;
        this.controllers = new ControlClient(environment, cluster);
        environment.loop().every(SWEEP_PERIOD, this::sweep);
    }

    /** A new check for this schema's generated columns, which may stand in the catalog until it is released. */
    public KeyCheck reserve(TableSchema schema) {
        long id = environment.entropy();
        wantedIds.add(id);
        return KeyCheck.newBuilder()
                .setId(id)
                .setGatewayId(environment.self().getId())
                .setSchema(Messages.of(schema))
                .build();
    }

    /** Ends the check, if it still stands. Should that fail, a sweep does it later. */
    public CompletableFuture<?> release(KeyCheck check) {
        wantedIds.remove(check.getId());
        return standing().contains(check) ? controllers.endKeyCheck(check) : Futures.done();
    }

    private List<KeyCheck> standing() {
        return cluster.catalog().tables().stream()
                .flatMap(table -> table.descriptor().getKeyChecksList().stream())
                .toList();
    }

    private void sweep() {
        List<KeyCheck> unwanted = standing().stream()
                .filter(check -> !wantedIds.contains(check.getId()))
                .toList();
        if (!unwanted.isEmpty() && sweep.isDone()) {
            sweep = controllers
                    .listNodes()
                    .thenCompose(nodes -> Futures.all(unwanted.stream()
                            .filter(check -> nodes.stream().noneMatch(node -> mayWant(node, check)))
                            .map(controllers::endKeyCheck)
                            .toList()));
        }
    }

    private boolean mayWant(NodeListing node, KeyCheck check) {
        long nodeId = node.getNode().getNode().getId();
        return nodeId == check.getGatewayId()
                && nodeId != environment.self().getId()
                && !node.getState().matches("down|gone");
    }
}
