package io.minitable.lab.sim;

import io.minitable.control.ControlClient;
import io.minitable.core.Rate;
import io.minitable.node.console.SampleTrends;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.replication.disk.Disk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * A large cluster under a light load, to show what grows with it. It starts, runs, loses a tablet server for good, then
 * the controllers' leader and then a zone, and checks the clients' history. Virtual times leave out the time that code takes to run, so
 * that is reported beside them, and the work of each of the controllers' tasks is bounded.
 */
public final class ScaleRun {
    private static final String TABLE = "docs";
    private static final int ZONES = 3;
    private static final int SERVERS_FOR_EACH_SHARD = 50;
    private static final Duration STEADY = Duration.ofSeconds(2);
    private static final Duration ZONE_OUTAGE = Duration.ofSeconds(20);
    private static final Duration POLL = Duration.ofSeconds(2);

    /** About 5 ms of work, at any size. A walk over 5,000 tablets in one task is past it. */
    private static final long MAX_TASK_BYTES = 8 << 20;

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
    private final Size size;
    private final int shards;
    private final Consumer<String> report;

    /** The load on each controller, tablet server and sample server, and the whole cluster's messages a second by method. */
    public record Phase(Map<NodeRole, List<Load>> loads, Map<String, Double> messagesByMethod) {
        long largestControllerTaskBytes() {
            return loads.getOrDefault(NodeRole.CONTROLLER, List.of()).stream()
                    .mapToLong(Load::largestTaskBytes)
                    .max()
                    .orElse(0);
        }
    }

    /** Half of the tablets are in one table, and the other tables share the rest. */
    public record Size(
            int tabletServers, int tablets, int tables, int gateways, boolean hasZones, boolean hasQuickTicks) {
        /** In the proportions of the design: 1,000 servers have 60,000 tablets, 50 tables and 36 gateways. */
        public static Size of(int tabletServers) {
            return new Size(
                    tabletServers,
                    60 * tabletServers,
                    Math.max(2, tabletServers / 20),
                    Math.max(2, 36 * tabletServers / 1_000),
                    true,
                    true);
        }

        public Size withTablets(int count) {
            return new Size(
                    tabletServers, count, Math.min(tables, Math.max(1, count / 2)), gateways, hasZones, hasQuickTicks);
        }
    }

    public ScaleRun(Size size, Consumer<String> report) {
        this.size = size;
        this.shards = Math.max(2, size.tabletServers() / SERVERS_FOR_EACH_SHARD);
        int zones = size.hasZones() ? ZONES : 0;
        Map<String, String> settings = new TreeMap<>(SETTINGS);
        if (!size.hasQuickTicks()) {
            settings.put("tablet.shortest_tick", "1min");
        }
        this.cluster = new SimulatedCluster(world, settings, size.tabletServers(), Math.max(zones, shards), zones);
        for (int number = cluster.nodes(NodeRole.GATEWAY).size() + 1; number <= size.gateways(); number++) {
            var _ = cluster.add("g" + number, NodeRole.GATEWAY);
        }
        this.workload = new Workload(cluster);
        this.report = report;
    }

    /** Gives the phase in which nothing fails. */
    public Phase run() {
        // At the full size, the controllers take about 8 s over a round and its pause.
        return run(STEADY.plusMillis(size.tablets() / 10));
    }

    /** The same over a longer time, in which the clients' random choices even out. */
    Phase run(Duration measured) {
        var _ = phase("nodes register", cluster::awaitHealthy);
        var _ = phase("the tables and their samples are made", this::createTables);
        cluster.nodes(NodeRole.GATEWAY).forEach(ScaleRun::poll);
        keepAConsoleOpen(cluster.node("g1"));
        workload.start(Duration.ofMillis(5));
        world.runFor(STEADY.multipliedBy(2));
        Phase steady = phase("nothing fails", () -> world.runFor(measured));
        requireSmallTasks(steady);
        reportState();
        requireSmallTasks(phase("a tablet server is lost and its replicas are rebuilt", this::loseATabletServer));
        var _ = phase("the controllers' leader restarts", this::restartTheControllersLeader);
        if (size.hasZones()) {
            requireSmallTasks(phase("a zone is cut off for longer than repairs wait for one server", this::loseAZone));
        }
        workload.finish();
        report.accept("The history of %,d writes and %,d sample reads keeps the promises."
                .formatted(
                        workload.history().acknowledgedWrites(),
                        workload.history().sampleReadCount()));
        return steady;
    }

    private void createTables() {
        int others = size.tables() - 1;
        int each = others == 0 ? 0 : size.tablets() / 2 / others;
        // Each is placed beside those before it. They start together, since that takes a round of the controllers.
        List<CompletableFuture<String>> started = new ArrayList<>();
        for (int number = others; number >= 0; number--) {
            String name = number == 0 ? TABLE : TABLE + number;
            started.add(
                    number == 0
                            ? workload.beginTable(name, size.tablets() - others * each, shards)
                            : workload.beginTable(name, each, 1));
            cluster.await(
                    "table " + name,
                    () -> cluster.operator().agent().catalog().table(name).isPresent());
        }
        var _ = world.await(Futures.all(started));
        List<String> names =
                cluster.catalog().tables().stream().map(Catalog.Table::name).toList();
        var _ = world.await(Futures.all(names.stream()
                .map(name -> cluster.control().createSample(name, Rate.parse("50%")))
                .toList()));
        names.forEach(workload::awaitFresh);
    }

    /** What a real gateway asks of the controllers beside watermarks: for its console, its peers, and its guard on scans. */
    private static void poll(SimulatedNode gateway) {
        var _ = new SampleTrends(gateway.process(), gateway.agent());
        ControllerChannel controllers = new ControllerChannel(gateway.process(), gateway.agent());
        LocateRequest sizeOfTable = LocateRequest.newBuilder()
                .setTableId(gateway.agent()
                        .catalog()
                        .table(TABLE)
                        .map(Catalog.Table::id)
                        .orElse(0L))
                .setWantsSize(true)
                .build();
        gateway.process().every(POLL, () -> {
            var _ = controllers.call(ControlMethods.LIST_NODES, Empty.getDefaultInstance(), POLL);
            var _ = controllers.call(RoutingMethods.LOCATE, sizeOfTable, POLL);
        });
    }

    private static void keepAConsoleOpen(SimulatedNode gateway) {
        var _ = new ControlClient(gateway.process(), gateway.agent())
                .listTablets()
                .whenComplete((_, _) -> gateway.process().schedule(POLL, () -> keepAConsoleOpen(gateway)));
    }

    private static void requireSmallTasks(Phase phase) {
        if (phase.largestControllerTaskBytes() > MAX_TASK_BYTES) {
            throw new AssertionError("one task of a controller allocated %,d bytes, and the watermarks waited for it"
                    .formatted(phase.largestControllerTaskBytes()));
        }
    }

    private void loseATabletServer() {
        NodeRef lost = cluster.node("t1").process().self();
        cluster.node("t1").wipe();
        awaitTablets(tablet -> !tablet.getRoute().getReplicasList().contains(lost)
                && tablet.getRoute().getReplicasCount() == 3);
    }

    private void loseAZone() {
        List<SimulatedNode> zone = cluster.zoneOf("t3");
        cluster.cutOff(zone);
        world.runFor(ZONE_OUTAGE);
        Set<NodeRef> away = zone.stream().map(node -> node.process().self()).collect(Collectors.toSet());
        long waiting = cluster.tablets().stream()
                .map(TabletListing::getRoute)
                .filter(route -> route.getLeaderId() != 0 && !Collections.disjoint(route.getReplicasList(), away))
                .count();
        if (waiting != size.tablets()) {
            throw new AssertionError("only " + waiting + " tablets serve, and wait for the zone" + cluster.describe());
        }
        cluster.heal();
    }

    private void awaitTablets(Predicate<TabletListing> condition) {
        cluster.await("the tablets", () -> {
            world.runFor(Duration.ofMillis(300));
            return cluster.tablets().stream().filter(condition).count() == size.tablets();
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
                    "  %-10s mean (most) of %s messages/s, %s kB/s, %s peers, %s ms/s on the loop; longest task %.0f ms, largest %,d kB"
                            .formatted(
                                    role.name().toLowerCase(Locale.ROOT),
                                    spread(each, Load::messages),
                                    spread(each, load -> load.bytes() / 1e3),
                                    spread(each, Load::peers),
                                    spread(each, Load::busyMillis),
                                    each.stream()
                                            .mapToDouble(Load::longestTaskMillis)
                                            .max()
                                            .orElseThrow(),
                                    each.stream()
                                                    .mapToLong(Load::largestTaskBytes)
                                                    .max()
                                                    .orElseThrow()
                                            / 1_000));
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
