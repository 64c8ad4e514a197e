package io.minitable.lab.sim;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.LiveSettings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.NodeRole;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Faults that last, and that nobody mends. Each strikes a whole cluster, which has to make progress all the same. */
final class Ordeals {
    private static final Duration LENGTH = Duration.ofSeconds(10);
    private static final Duration OUTAGE_BY_A_CUT = Duration.ofSeconds(5);

    /** A node falls silent 5 s after its disk, and its peers may then have to fence it, rejoin and elect. */
    private static final Duration OUTAGE_BY_A_HANG = Duration.ofSeconds(15);

    /** The manual promises only that the work gets done. */
    private static final Duration OUTAGE_BY_SLOWNESS = Duration.ofSeconds(50);

    private static final int BYTES_IN_A_MEGABIT = 125_000;
    private static final String LARGE_TABLE = "large";
    private static final TableSchema LARGE_SCHEMA =
            TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), Column.of("body", ColumnType.TEXT)), "id");
    private static final int LARGE_ROWS = 4;
    private static final String LARGE_BODY = "x".repeat(900_000);

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Workload workload;
    private final Consumer<String> note;

    Ordeals(SimulatedCluster cluster, Workload workload, Consumer<String> note) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.random = world.random();
        this.workload = workload;
        this.note = note;
    }

    /** Cuts one node's links to all the nodes of a role, inwards, outwards or both ways. */
    void outlastCut() {
        workload.rest();
        String name = Faults.any(cluster.nodes(), random).name();
        NodeRole role = Faults.any(cluster.nodes(), random).role();
        String way = Faults.any(List.of("from", "to", "from and to"), random);
        for (SimulatedNode other : cluster.nodes(role)) {
            if (!other.name().equals(name) && !way.equals("to")) {
                world.network().cutOneWay(other.name(), name);
            }
            if (!other.name().equals(name) && !way.equals("from")) {
                world.network().cutOneWay(name, other.name());
            }
        }
        note.accept("cut the links of %s %s every %s".formatted(name, way, role));
        workload.requireProgressFor(LENGTH, OUTAGE_BY_A_CUT, Workload.FRESH);
    }

    /** Takes away the zone that has no gateway. */
    void outlastLostZone() {
        // A leader of the controllers leaves a tablet for ten minutes where an operator has put it.
        for (SimulatedNode controller : cluster.nodes(NodeRole.CONTROLLER)) {
            controller.stop();
            controller.revive();
            cluster.awaitHealthy();
        }
        workload.rest();
        cluster.await("the replicas to be in three zones", this::isSpread);
        List<SimulatedNode> zone = cluster.zoneOf("t3");
        boolean runsOn = random.nextBoolean();
        note.accept(runsOn ? "cut a zone off" : "crash a zone");
        if (runsOn) {
            cluster.cutOff(zone);
        } else {
            zone.forEach(SimulatedNode::crash);
        }
        workload.requireProgressFor(LENGTH, OUTAGE_BY_A_CUT, Workload.FRESH);
    }

    private boolean isSpread() {
        return Simulation.staysWhole(cluster)
                && cluster.tablets().stream()
                        .allMatch(tablet -> tablet.getDetail().isEmpty());
    }

    void outlastBadHardware() {
        workload.rest();
        switch (random.nextInt(3)) {
            case 0 -> outlastHungDisk();
            case 1 -> outlastSlowSyncs();
            default -> outlastNarrowLinks();
        }
    }

    private void outlastHungDisk() {
        List<SimulatedNode> nodes = votersOfOneRole();
        boolean readsToo = random.nextBoolean();
        note.accept("hang the " + (readsToo ? "reads and " : "") + "writes of "
                + nodes.getFirst().name());
        nodes.getFirst().hangDisk(readsToo);
        world.runFor(Duration.ofMillis(random.nextInt(3_000)));
        disturb(nodes.getLast());
        workload.requireProgressFor(LENGTH, OUTAGE_BY_A_HANG, Workload.FRESH);
    }

    private void outlastSlowSyncs() {
        Duration longest = Duration.ofMillis(random.nextInt(200, 1_000));
        List<SimulatedNode> nodes = votersOfOneRole();
        List<SimulatedNode> slow =
                random.nextBoolean() ? cluster.nodes() : nodes.subList(random.nextInt(2), nodes.size());
        note.accept("syncs take up to " + longest + " on "
                + slow.stream().map(SimulatedNode::name).toList());
        slow.forEach(node -> node.slowSyncs(longest));
        disturb(nodes.getLast());
        nodes.getLast().slowSyncs(longest);
        workload.requireProgressFor(LENGTH, OUTAGE_BY_SLOWNESS, OUTAGE_BY_SLOWNESS);
    }

    /** Merges make the largest entries, for which the manual asks 25 Mbit/s. */
    private void outlastNarrowLinks() {
        int megabits = random.nextInt(25, 50);
        note.accept("merge large rows at " + megabits + " Mbit/s");
        world.network().setBytesPerSecond((long) megabits * BYTES_IN_A_MEGABIT);
        require(
                "a new table",
                cluster.control().createTable(LARGE_TABLE, LARGE_SCHEMA, List.of(Key.of(1L)), List.of()));
        Table table = MinitableClient.on(
                        cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                .table(cluster.catalog().requireTable(LARGE_TABLE));
        for (long key = 1; key <= LARGE_ROWS; key++) {
            require("a large write", table.put(List.of(key, LARGE_BODY)));
        }
        // A merge whose outcome would split again is refused.
        if (cluster.operator().process().settings().get(LiveSettings.SPLIT_BYTES)
                > 4L * LARGE_ROWS * LARGE_BODY.length()) {
            require("a large merge", cluster.control().mergeTablet(table.id(), Key.of(1L)));
        }
        require("a later write", table.put(List.of(1L, "")));
        require("the table's end", cluster.control().dropTable(LARGE_TABLE));
        workload.requireProgressFor(Duration.ofSeconds(1), OUTAGE_BY_A_CUT, Workload.FRESH);
    }

    private void require(String what, CompletableFuture<?> work) {
        if (!world.runUntil(work::isDone, OUTAGE_BY_SLOWNESS)) {
            throw new AssertionError(what + " did not end within " + OUTAGE_BY_SLOWNESS + cluster.describe());
        } else if (work.isCompletedExceptionally()) {
            throw new AssertionError(
                    what + " failed: " + work.exceptionNow() + cluster.describe(), work.exceptionNow());
        }
    }

    /** A leader that is in place hides much, so there may have to be an election. */
    private void disturb(SimulatedNode node) {
        String how = Faults.any(List.of("spare", "stop", "kill", "pause"), random);
        note.accept(how + " " + node.name());
        switch (how) {
            case "stop" -> node.stop();
            case "kill" -> node.kill();
            case "pause" -> node.pause();
            default -> {}
        }
        world.runFor(Duration.ofMillis(random.nextInt(2_500)));
        node.revive();
    }

    private List<SimulatedNode> votersOfOneRole() {
        List<SimulatedNode> nodes =
                new ArrayList<>(cluster.nodes(random.nextInt(3) == 0 ? NodeRole.CONTROLLER : NodeRole.TABLET));
        Collections.shuffle(nodes, random);
        return nodes;
    }
}
