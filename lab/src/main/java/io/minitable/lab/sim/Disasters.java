package io.minitable.lab.sim;

import com.google.common.collect.Iterables;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.lab.sim.history.Interval;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Harm beyond what the system promises to survive. Each strikes a cluster that is whole and under load. */
final class Disasters {
    /** Longer than the tablet servers' reports and the samples' folds are apart. */
    private static final Duration UNTIL_WITNESSED = Duration.ofSeconds(7);

    private final Simulation run;
    private final SimulatedCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Rescuer rescuer;

    enum Kind {
        ROLL_BACK,
        RETURN_OF_THE_REPLACED,
        DAMAGE,
        FORCE_TABLETS,
        FORCE_CONTROLLERS;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    Disasters(Simulation run, SimulatedCluster cluster, Rescuer rescuer) {
        this.run = run;
        this.cluster = cluster;
        this.world = cluster.world();
        this.random = world.random();
        this.rescuer = rescuer;
    }

    /** Causes one, and says which. */
    Kind strike() {
        Kind kind = random.nextInt(4) == 0 ? Kind.ROLL_BACK : Faults.any(List.of(Kind.values()), random);
        run.note("prepare " + kind);
        switch (kind) {
            case ROLL_BACK -> rollBack();
            case RETURN_OF_THE_REPLACED -> bringBackTheReplaced();
            case DAMAGE -> damage();
            case FORCE_TABLETS -> forceTablets();
            case FORCE_CONTROLLERS -> forceControllers();
        }
        return kind;
    }

    /** Any nodes come back from copies, which are of one instant or of several. */
    private void rollBack() {
        List<SimulatedNode> victims = new ArrayList<>();
        for (NodeRole role : List.of(NodeRole.CONTROLLER, NodeRole.TABLET, NodeRole.SAMPLE, NodeRole.GATEWAY)) {
            switch (random.nextInt(role == NodeRole.TABLET ? 1 : -1, 4)) {
                case 1, 3 -> victims.addAll(cluster.nodes(role));
                case 2 -> victims.addAll(some(cluster.nodes(role), 1));
                default -> {}
            }
        }
        if (random.nextInt(5) == 0) {
            victims.removeAll(cluster.nodes(NodeRole.TABLET));
        }
        run.command();
        Catalog before = cluster.catalog();
        long copiedNanos = world.nowNanos();
        boolean atOneInstant = random.nextBoolean();
        Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();
        run.amidCommits(() -> {
            for (SimulatedNode victim : victims) {
                backups.put(victim, victim.backUp());
                world.runFor(Duration.ofMillis(atOneInstant ? 0 : random.nextInt(500)));
            }
        });
        run.steps(random.nextInt(1, 10));
        restore(backups, before, copiedNanos);
    }

    /** Servers were given up, and empty ones took their addresses. Then their own disks turn up again. */
    private void bringBackTheReplaced() {
        NodeRole role =
                Faults.any(List.of(NodeRole.CONTROLLER, NodeRole.TABLET, NodeRole.TABLET, NodeRole.SAMPLE), random);
        Catalog before = cluster.catalog();
        long copiedNanos = world.nowNanos();
        Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();
        for (SimulatedNode victim : some(cluster.nodes(role), 1)) {
            victim.crash();
            backups.put(victim, victim.backUp());
            victim.wipe();
            run.settle();
        }
        restore(backups, before, copiedNanos);
    }

    private void restore(Map<SimulatedNode, SimulatedNode.Backup> backups, Catalog before, long copiedNanos) {
        run.settle();
        run.stopLoad();
        world.runFor(UNTIL_WITNESSED);
        List<SimulatedNode> victims = List.copyOf(backups.keySet());
        begin("restore", victims);
        Interval undone = new Interval(copiedNanos, world.nowNanos());
        rescuer.expectRestore(victims, undone);
        boolean controllersForget = victims.containsAll(cluster.nodes(NodeRole.CONTROLLER));
        if (controllersForget && victims.stream().anyMatch(victim -> victim.role() == NodeRole.TABLET)) {
            excuseWhatNoSurvivorKnows(before, victims, undone);
        }
        Consumer<SimulatedNode> stop = anyStop();
        (random.nextBoolean() && !controllersForget ? cluster.nodes() : victims).forEach(stop);
        // No connection outlives a restore, so nothing can repeat a request of the lost history.
        world.network().forgetRequests();
        backups.forEach(SimulatedNode::restore);
        run.startLoad();
        if (controllersForget) {
            // The survivors are the last witnesses, and a further fault could end them before they have been heard.
            world.runFor(UNTIL_WITNESSED);
        }
    }

    /** Only replicas know lineages. A key's undone writes are excused if all that it has, of its tablet and of its samples, go back. */
    private void excuseWhatNoSurvivorKnows(Catalog before, List<SimulatedNode> victims, Interval undone) {
        Catalog now = cluster.catalog();
        List<TabletRoute> routes =
                cluster.tablets().stream().map(TabletListing::getRoute).toList();
        for (Catalog.Table table : Iterables.concat(before.tables(), now.tables())) {
            KeyRangeMap<Boolean> known = new KeyRangeMap<>();
            now.table(table.id()).stream()
                    .filter(same -> same.descriptor().getBandsCount() > 0)
                    .flatMap(same -> same.descriptor().getShardsList().stream())
                    .filter(shard -> !victims.containsAll(nodes(shard.getReplicasList())))
                    .forEach(shard -> known.put(Messages.range(shard.getKeys()), true));
            routes.stream()
                    .filter(route -> route.getTableId() == table.id())
                    .filter(route -> !victims.containsAll(nodes(route.getReplicasList())))
                    .forEach(route -> known.put(Messages.range(route.getKeys()), true));
            known.gaps(KeyRange.ALL).forEach(keys -> rescuer.excuses().addUnwitnessed(table.id(), keys, undone));
        }
    }

    /** Two or more disks of the nodes that vote are damaged at once. */
    private void damage() {
        List<SimulatedNode> victims = new ArrayList<>();
        int roles = random.nextInt(4);
        if (roles > 0) {
            victims.addAll(some(cluster.nodes(NodeRole.TABLET), 2));
        }
        if (roles < 2) {
            victims.addAll(some(cluster.nodes(NodeRole.CONTROLLER), 2));
        }
        begin("damage", victims);
        rescuer.expectDamage(victims);
        victims.forEach(anyStop());
        for (SimulatedNode victim : victims) {
            for (int hit = random.nextInt(3); hit >= 0; hit--) {
                victim.disks().damage(victim.role() == NodeRole.TABLET && random.nextInt(12) == 0, random);
            }
        }
        victims.forEach(SimulatedNode::revive);
    }

    /** Most or all of a tablet's servers are out of reach, so it is forced. They come back later, as they are. */
    private void forceTablets() {
        List<TabletListing> tablets = cluster.tablets();
        TabletRoute route = Faults.any(tablets, random).getRoute();
        List<SimulatedNode> away = some(nodes(route.getReplicasList()), 2);
        begin("force tablet " + route.getTabletId() + " without", away);
        run.amidCommits(() -> {
            nodes(route.getReplicasList()).stream()
                    .filter(survivor -> !away.contains(survivor) && random.nextBoolean())
                    .forEach(this::fallBehind);
            takeAway(away);
        });
        for (TabletListing tablet : tablets) {
            if (tablet.getRoute().equals(route) || random.nextInt(3) == 0) {
                var _ = rescuer.force(tablet.getRoute(), random.nextBoolean());
            }
        }
        world.runFor(Duration.ofMillis(random.nextInt(4_000, 15_000)));
    }

    /** One controller, which may have fallen behind, is made to go on alone. The others come back, emptied or not. */
    private void forceControllers() {
        List<SimulatedNode> away = new ArrayList<>(cluster.nodes(NodeRole.CONTROLLER));
        SimulatedNode survivor = away.remove(random.nextInt(away.size()));
        begin("force the controllers without", away);
        run.amidCommits(() -> {
            if (random.nextBoolean()) {
                fallBehind(survivor);
            }
            takeAway(away);
        });
        rescuer.forceControllers(survivor);
        world.runFor(Duration.ofMillis(random.nextInt(8_000)));
        away.stream().filter(_ -> random.nextBoolean()).forEach(SimulatedNode::wipe);
    }

    private void fallBehind(SimulatedNode node) {
        world.network().isolate(node.name());
        for (int command = random.nextInt(4); command >= 0; command--) {
            run.command();
        }
        world.network().heal();
    }

    /** They are down, paused, or running on their own side of a partition, perhaps with a gateway and a sample server. */
    private void takeAway(List<SimulatedNode> away) {
        switch (random.nextInt(4)) {
            case 0 -> away.forEach(SimulatedNode::crash);
            case 1 -> away.forEach(SimulatedNode::pause);
            default -> {
                List<SimulatedNode> side = new ArrayList<>(away);
                for (NodeRole role : List.of(NodeRole.GATEWAY, NodeRole.SAMPLE)) {
                    cluster.nodes(role).stream().limit(random.nextInt(2)).forEach(side::add);
                }
                List<SimulatedNode> others = new ArrayList<>(cluster.nodes());
                others.add(cluster.operator());
                others.removeAll(side);
                side.forEach(node -> others.forEach(other -> world.network().cut(node.name(), other.name())));
            }
        }
    }

    /** Up to here the run has to be right, whatever is reported later. */
    private void begin(String what, List<SimulatedNode> victims) {
        run.checkSoFar();
        run.note(what + " " + victims.stream().map(SimulatedNode::name).toList());
        rescuer.begin();
    }

    private Consumer<SimulatedNode> anyStop() {
        return Faults.any(List.of(SimulatedNode::crash, SimulatedNode::kill, SimulatedNode::stop), random);
    }

    private List<SimulatedNode> nodes(List<NodeRef> refs) {
        return refs.stream().map(NodeRef::getName).map(cluster::node).toList();
    }

    private List<SimulatedNode> some(List<SimulatedNode> nodes, int atLeast) {
        List<SimulatedNode> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, random.nextInt(Math.min(atLeast, nodes.size()), nodes.size() + 1));
    }
}
