package io.minitable.lab.sim;

import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.replication.disk.Disk;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * A large cluster under a light load, to show what grows with it. It starts, runs, loses a tablet server for good and then
 * the controllers' leader, and checks the clients' history. Virtual times leave out the time that code takes to run, so
 * that is reported beside them.
 */
public final class ScaleRun {
    private static final String TABLE = "docs";
    private static final int SERVERS_FOR_EACH_SHARD = 50;
    private static final Duration STEADY = Duration.ofSeconds(2);

    /** Every node's log is on this one heap. */
    private static final Map<String, String> SETTINGS = Map.of(
            "replication.segment_bytes",
            "256kb",
            "replication.retained_log_bytes",
            "2mb",
            "replication.max_pending_entries",
            "64");

    private final World world = new World(1);
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final int tablets;
    private final int shards;
    private final Consumer<String> report;

    /** The load on each controller, tablet server and sample server, and the whole cluster's messages a second by method. */
    public record Phase(Map<NodeRole, List<Load>> loads, Map<String, Double> messagesByMethod) {}

    public ScaleRun(int tabletServers, int tablets, Consumer<String> report) {
        this.shards = Math.max(2, tabletServers / SERVERS_FOR_EACH_SHARD);
        this.cluster = new SimulatedCluster(world, SETTINGS, tabletServers, shards);
        this.workload = new Workload(cluster);
        this.tablets = tablets;
        this.report = report;
    }

    /** Gives the phase in which nothing fails. */
    public Phase run() {
        return run(STEADY);
    }

    /** The same over a longer time, in which the clients' random choices even out. */
    Phase run(Duration measured) {
        var _ = phase("nodes register", cluster::awaitHealthy);
        var _ = phase("a table and its sample are made", () -> workload.createTable(TABLE, tablets, shards, "50%"));
        workload.start(Duration.ofMillis(5));
        world.runFor(STEADY.multipliedBy(2));
        Phase steady = phase("nothing fails", () -> world.runFor(measured));
        reportState();
        var _ = phase("a tablet server is lost and its replicas are rebuilt", this::loseATabletServer);
        var _ = phase("the controllers' leader restarts", this::restartTheControllersLeader);
        workload.finish();
        report.accept("The history of %,d writes and %,d sample reads keeps the promises."
                .formatted(
                        workload.history().acknowledgedWrites(),
                        workload.history().sampleReadCount()));
        return steady;
    }

    private void loseATabletServer() {
        NodeRef lost = cluster.node("t1").process().self();
        cluster.node("t1").wipe();
        awaitTablets(tablet -> !tablet.getRoute().getReplicasList().contains(lost)
                && tablet.getRoute().getReplicasCount() == 3);
    }

    private void awaitTablets(Predicate<TabletListing> condition) {
        cluster.await("the tablets", () -> {
            world.runFor(Duration.ofMillis(300));
            return cluster.tablets().stream().filter(condition).count() == tablets;
        });
    }

    private void restartTheControllersLeader() {
        NodeListing leader = world.await(cluster.control().listNodes()).stream()
                .filter(NodeListing::getLeadsControllers)
                .findAny()
                .orElseThrow();
        cluster.node(leader.getNode().getNode().getName()).restart();
        awaitTablets(tablet -> tablet.getRoute().getLeaderId() != 0);
        workload.awaitFresh(TABLE);
    }

    private Phase phase(String name, Runnable work) {
        long startNanos = world.nowNanos();
        Traffic traffic = new Traffic(cluster);
        work.run();
        report.accept("%s: %.1f virtual s, worst watermark age %d ms"
                .formatted(
                        name,
                        (world.nowNanos() - startNanos) / 1e9,
                        workload.history().worstAgeMicrosSince(startNanos) / 1_000));
        Map<NodeRole, List<Load>> loads = new EnumMap<>(NodeRole.class);
        for (NodeRole role : List.of(NodeRole.CONTROLLER, NodeRole.TABLET, NodeRole.SAMPLE)) {
            List<Load> each = traffic.loads(role);
            loads.put(role, each);
            report.accept(
                    "  %-10s mean (most) of %s messages/s, %s kB/s, %s peers, %s ms/s on the loop; longest task %.0f ms"
                            .formatted(
                                    role.name().toLowerCase(Locale.ROOT),
                                    spread(each, Load::messages),
                                    spread(each, load -> load.bytes() / 1e3),
                                    spread(each, Load::peers),
                                    spread(each, Load::busyMillis),
                                    each.stream()
                                            .mapToDouble(Load::longestTaskMillis)
                                            .max()
                                            .orElseThrow()));
        }
        report.accept("  messages/s: "
                + traffic.messagesByMethod().entrySet().stream()
                        .map(rate -> "%s %,.0f".formatted(rate.getKey(), rate.getValue()))
                        .collect(Collectors.joining(", ")));
        return new Phase(loads, traffic.messagesByMethod());
    }

    private void reportState() {
        Map<String, Long> replicas = cluster.tablets().stream()
                .flatMap(tablet -> tablet.getRoute().getReplicasList().stream())
                .collect(Collectors.groupingBy(NodeRef::getName, Collectors.counting()));
        Disk controllerDisk = cluster.node("c1").disks().log();
        System.gc();
        report.accept(
                "state: %s replicas on a tablet server, a catalog of %,d bytes on every node, %,d bytes on a controller's disk, %,d kB of heap a node with its disks"
                        .formatted(
                                spread(List.copyOf(replicas.values()), Long::doubleValue),
                                cluster.operator().agent().catalog().state().getSerializedSize(),
                                controllerDisk.list().stream()
                                        .mapToLong(controllerDisk::size)
                                        .sum(),
                                (Runtime.getRuntime().totalMemory()
                                                - Runtime.getRuntime().freeMemory())
                                        / 1_000
                                        / cluster.nodes().size()));
    }

    private static <T> String spread(List<T> items, ToDoubleFunction<T> measure) {
        DoubleSummaryStatistics statistics = items.stream().mapToDouble(measure).summaryStatistics();
        return "%,.0f (%,.0f)".formatted(statistics.getAverage(), statistics.getMax());
    }
}
