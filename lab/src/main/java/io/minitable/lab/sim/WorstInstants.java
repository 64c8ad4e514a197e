package io.minitable.lab.sim;

import io.minitable.core.Key;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.replication.consensus.Message;
import io.minitable.replication.exchange.FlatMessages;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Brings about the moments at which losing a tablet server is worst, which chance alone seldom hits. Each names the victim. */
final class WorstInstants {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private boolean fourVotersProposed;

    WorstInstants(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.random = world.random();
    }

    /** Starts a move, and stops within milliseconds of the new replica's promotion. */
    Optional<SimulatedNode> duringAMove() {
        return anyTablet().flatMap(route -> {
            List<SimulatedNode> members = shuffledReplicas(route);
            return cluster.nodes(NodeRole.TABLET).stream()
                    .filter(node -> !members.contains(node))
                    .findFirst()
                    .map(target -> {
                        var _ = cluster.control()
                                .moveTablet(
                                        route.getTabletId(), members.getFirst().name(), target.name());
                        awaitPromotion();
                        world.runFor(Duration.ofNanos(random.nextLong(8_000_000)));
                        members.add(target);
                        return Faults.any(members, random);
                    });
        });
    }

    /** Splits a tablet, or makes a table, while one of its servers is cut off. The victim is another. */
    Optional<SimulatedNode> besideAnAbsentFounder() {
        return anyTablet().map(route -> {
            List<SimulatedNode> members = shuffledReplicas(route);
            world.network().isolate(members.getFirst().name());
            var _ = random.nextBoolean()
                    ? cluster.control().splitTablet(Operator.TABLE, Key.of(random.nextLong(1, Workload.KEYS)))
                    : cluster.control()
                            .createTable("made_at_" + world.nowNanos(), Workload.SCHEMA, List.of(), List.of());
            world.runFor(Duration.ofMillis(random.nextInt(1500)));
            return members.getLast();
        });
    }

    private void awaitPromotion() {
        fourVotersProposed = false;
        world.network().hold(packet -> {
            fourVotersProposed |= packet.message() instanceof GroupBatch batch
                    && FlatMessages.anyMatch(
                            batch.getRaft(),
                            (_, message) -> message instanceof Message.Append append
                                    && append.entries().stream()
                                            .anyMatch(
                                                    entry -> entry.getMembers().getVotersCount() == 4));
            return false;
        });
        var _ = world.runUntil(() -> fourVotersProposed, PATIENCE);
        world.network().release();
    }

    private Optional<TabletRoute> anyTablet() {
        List<TabletListing> tablets = cluster.tablets();
        return tablets.isEmpty()
                ? Optional.empty()
                : Optional.of(Faults.any(tablets, random).getRoute());
    }

    private List<SimulatedNode> shuffledReplicas(TabletRoute route) {
        List<SimulatedNode> nodes = new ArrayList<>(route.getReplicasList().stream()
                .map(NodeRef::getName)
                .map(cluster::node)
                .toList());
        Collections.shuffle(nodes, random);
        return nodes;
    }
}
