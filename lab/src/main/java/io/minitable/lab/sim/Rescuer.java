package io.minitable.lab.sim;

import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.history.Excuses;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The operator during one disaster, who uses only the documented remedies and notes all that the cluster reports. */
final class Rescuer {
    private static final int ROUNDS = 6;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration LISTING_INTERVAL = Duration.ofMillis(500);
    private static final Duration LIFE_OF_A_COMMAND = Duration.ofSeconds(30);

    private final SimulatedCluster cluster;
    private final World world;
    private final Consumer<String> note;
    private final Excuses excuses = new Excuses();
    private final List<Catalog.Table> tablesBefore = new ArrayList<>();
    /** The tablets as they were listed while a force was under way. Merges may have widened them since it was decided on. */
    private final Set<TabletRoute> listedDuringForces = new LinkedHashSet<>();

    private boolean sourceMayGoBack;

    Rescuer(SimulatedCluster cluster, Consumer<String> note) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.note = note;
    }

    Excuses excuses() {
        return excuses;
    }

    /** From now on a node may halt, since that is a refusal and a report. */
    void expect(List<SimulatedNode> victims) {
        sourceMayGoBack = victims.stream().anyMatch(victim -> victim.role() == NodeRole.TABLET);
        tablesBefore.addAll(cluster.catalog().tables());
        cluster.nodes().forEach(node -> node.allowHalts(true));
    }

    /** A force that is not refused warns that it may lose writes. */
    CompletableFuture<?> force(TabletRoute route, boolean acceptEmpty) {
        sourceMayGoBack = true;
        CompletableFuture<String> forced = cluster.control().forceTablet(route.getTabletId(), acceptEmpty);
        world.schedule(LIFE_OF_A_COMMAND.toNanos(), () -> forced.cancel(false));
        listUntil(forced);
        return forced.handle((notice, failure) -> {
            note.accept("force of tablet " + route.getTabletId() + ": " + (failure == null ? notice : failure));
            if (failure == null || !MinitableException.from(failure).is(SqlState.NOT_IN_PREREQUISITE_STATE)) {
                excuses.add(route.getTableId(), Messages.range(route.getKeys()));
            }
            return true;
        });
    }

    private void listUntil(CompletableFuture<?> end) {
        if (!end.isDone()) {
            var _ = cluster.control()
                    .listTablets()
                    .thenAccept(tablets -> tablets.forEach(tablet -> listedDuringForces.add(tablet.getRoute())));
            world.schedule(LISTING_INTERVAL.toNanos(), () -> listUntil(end));
        }
    }

    void forceControllers(SimulatedNode survivor) {
        survivor.controller().forceToken().ifPresent(token -> {
            note.accept("force the controllers from " + token);

            survivor.stop();
            survivor.reviveWith(Map.of("controller.force_recovery", token));
        });
    }

    /** Applies remedies to a cluster without faults, and says whether it has become whole. */
    boolean rescue() {
        for (int round = 0; round < ROUNDS; round++) {
            cluster.heal();
            boolean whole = cluster.holdsWithin(PATIENCE, () -> Simulation.staysWhole(cluster));
            noteLosses();
            if (whole && !recoverForgottenTables()) {
                cluster.nodes().forEach(node -> node.allowHalts(false));
                return true;
            }
            if (!whole) {
                note.accept("not whole" + cluster.describe());
                remedy();
            }
        }
        return false;
    }

    private void remedy() {
        List<SimulatedNode> halted =
                cluster.nodes().stream().filter(SimulatedNode::hasHalted).toList();
        if (!halted.isEmpty()) {
            note.accept("empty the folder of " + halted.getFirst().name());
            halted.getFirst().wipe();
            return;
        }
        List<TabletListing> tablets = cluster.tablets();
        if (tablets.isEmpty()) {
            replaceControllers();
            return;
        }
        List<CompletableFuture<?>> forces = new ArrayList<>();
        for (TabletListing tablet : tablets) {
            // The operator types the very command that the status gives, and knows no other.
            if (tablet.getDetail()
                    .contains("CALL minitable.force_tablet(" + tablet.getRoute().getTabletId() + ",")) {
                forces.add(force(tablet.getRoute(), tablet.getDetail().contains("accept_empty => true")));
            }
        }
        forces.forEach(world::await);
    }

    private void replaceControllers() {
        List<SimulatedNode> controllers = cluster.nodes(NodeRole.CONTROLLER);
        Optional<SimulatedNode> survivor = controllers.stream()
                .filter(node -> node.controller().forceToken().isPresent())
                .findFirst();
        survivor.ifPresent(chosen -> {
            List<SimulatedNode> others =
                    controllers.stream().filter(node -> !node.equals(chosen)).toList();
            others.forEach(SimulatedNode::crash);
            forceControllers(chosen);
            others.forEach(SimulatedNode::wipe);
        });
    }

    /** Says whether any table came back. One that had been dropped cannot. */
    private boolean recoverForgottenTables() {
        boolean any = false;
        for (KeptData kept : keptData()) {
            if (kept.getTableId() != 0) {
                any |= world.await(cluster.control()
                        .recoverTable(kept.getTableId(), "recovered_" + kept.getTableId())
                        .handle((_, failure) -> {
                            note.accept(
                                    "recover table " + kept.getTableId() + ": " + (failure == null ? "done" : failure));
                            return failure == null;
                        }));
            }
        }
        return any;
    }

    private List<KeptData> keptData() {
        return world.await(cluster.control().listKeptData().exceptionally(_ -> List.of()));
    }

    /** Excuses the keys that are listed as lost, and those of the tablets that forces have given up. */
    void noteLosses() {
        Catalog catalog = cluster.catalog();
        for (TabletRoute route : listedDuringForces) {
            catalog.table(route.getTableId())
                    .filter(table ->
                            table.descriptor().getAbandonedTabletIdsList().contains(route.getTabletId()))
                    .ifPresent(table -> excuses.add(table.id(), Messages.range(route.getKeys())));
        }
        cluster.lostWrites().forEach(loss -> excuses.add(loss.getTableId(), Messages.range(loss.getKeys())));
    }

    boolean sourceMayGoBack() {
        return sourceMayGoBack;
    }

    /** Only the scratch table is ever dropped, perhaps before anyone could notice what it had lost. */
    void accountForTables() {
        Catalog now = cluster.catalog();
        List<Long> kept = keptData().stream().map(KeptData::getTableId).toList();
        for (Catalog.Table table : tablesBefore) {
            if (now.table(table.id()).isPresent()) {
                continue;
            }
            if (!table.name().equals(Operator.SCRATCH_TABLE) && !kept.contains(table.id())) {
                throw new AssertionError("the table " + table.name() + " has vanished without a report");
            }
            if (sourceMayGoBack) {
                excuses.add(table.id(), KeyRange.ALL);
            }
        }
    }
}
