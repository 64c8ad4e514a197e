package io.minitable.lab.sim;

import static java.util.Objects.requireNonNull;

import io.minitable.control.ControlClient;
import io.minitable.control.SampleClient;
import io.minitable.core.Locality;
import io.minitable.core.Settings;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.LostWritesList;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.KeeperMethods;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes of one world: controllers c1 to c3, tablet servers t1…, sample servers s1… and gateways g1…. */
public final class SimulatedCluster {
    static final List<String> CONTROLLERS = List.of("c1", "c2", "c3");

    private static final Duration POLL = Duration.ofMillis(200);

    private final World world;
    private final Map<String, String> values;
    private final int zones;
    private final Map<String, String> zoneByName = new HashMap<>();
    private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
    private final SimulatedNode operator;

    /** Starts the nodes. They have found each other once {@link #awaitHealthy} returns. */
    public SimulatedCluster(World world, Map<String, String> settings, int tabletServers, int sampleServers) {
        this(world, settings, tabletServers, sampleServers, 0);
    }

    /** With so many zones z1…, to which the nodes of each role are dealt in turn. The operator has one of its own. */
    public SimulatedCluster(
            World world, Map<String, String> settings, int tabletServers, int sampleServers, int zones) {
        this.zones = zones;
        this.world = world;
        this.values = Map.copyOf(settings);
        CONTROLLERS.forEach(name -> add(name, NodeRole.CONTROLLER));
        IntStream.rangeClosed(1, tabletServers).forEach(number -> add("t" + number, NodeRole.TABLET));
        IntStream.rangeClosed(1, sampleServers).forEach(number -> add("s" + number, NodeRole.SAMPLE));
        IntStream.rangeClosed(1, 2).forEach(number -> add("g" + number, NodeRole.GATEWAY));
        this.operator = new SimulatedNode(this, "operator", NodeRole.GATEWAY);
    }

    public World world() {
        return world;
    }

    public SimulatedNode add(String name, NodeRole role) {
        if (hasZones()) {
            zoneByName.put(name, "z" + (nodes(role).size() % zones + 1));
        }
        SimulatedNode node = new SimulatedNode(this, name, role);
        nodes.put(name, node);
        return node;
    }

    public SimulatedNode node(String name) {
        return requireNonNull(nodes.get(name), name);
    }

    public List<SimulatedNode> nodes() {
        return List.copyOf(nodes.values());
    }

    public List<SimulatedNode> nodes(NodeRole role) {
        return nodes.values().stream().filter(node -> node.role() == role).toList();
    }

    boolean hasZones() {
        return zones > 0;
    }

    /** The nodes that share a zone with this one, which is among them. */
    public List<SimulatedNode> zoneOf(String name) {
        return nodes.values().stream()
                .filter(node -> Objects.equals(zoneByName.get(node.name()), zoneByName.get(name)))
                .toList();
    }

    /** Cuts these nodes off from all others. They go on running, and reach each other. */
    public void cutOff(List<SimulatedNode> side) {
        Stream.concat(nodes.values().stream(), Stream.of(operator))
                .filter(outside -> !side.contains(outside))
                .forEach(outside -> side.forEach(inside -> world.network().cut(inside.name(), outside.name())));
    }

    /** A gateway that is never crashed or paused, and is not among the {@link #nodes}. */
    public SimulatedNode operator() {
        return operator;
    }

    public ControlClient control() {
        return new ControlClient(operator.process(), operator.agent());
    }

    public SampleClient samples() {
        return new SampleClient(operator.process(), operator.agent(), control());
    }

    /** The newest catalog that the operator can get. It takes virtual time. */
    public Catalog catalog() {
        var _ = world.await(operator.agent().refreshCatalog().exceptionally(_ -> Catalog.EMPTY));
        return operator.agent().catalog();
    }

    /** The tablets as the controllers list them, or none if they do not answer. It takes virtual time. */
    public List<TabletListing> tablets() {
        return listedTablets().orElse(List.of());
    }

    /** Empty if the controllers do not answer, and an empty list if they know no table. It takes virtual time. */
    Optional<List<TabletListing>> listedTablets() {
        return world.await(control().listTablets().thenApply(Optional::of).exceptionally(_ -> Optional.empty()));
    }

    /** The losses that the controllers list, or none if they do not answer. It takes virtual time. */
    public List<LostWrites> lostWrites() {
        return world.await(listLostWrites());
    }

    CompletableFuture<List<LostWrites>> listLostWrites() {
        return new ControllerChannel(operator.process(), operator.agent())
                .call(KeeperMethods.LIST_LOST_WRITES, Empty.getDefaultInstance(), Duration.ofSeconds(10))
                .thenApply(LostWritesList::getLossesList)
                .exceptionally(_ -> List.of());
    }

    /** Ends every fault, except that dates stay wrong. */
    public void heal() {
        world.network().heal();
        world.network().release();
        world.network().setConditions(VirtualNetwork.Conditions.HEALTHY);
        world.network().setBytesPerSecond(Long.MAX_VALUE);
        for (SimulatedNode node : nodes.values()) {
            node.disks().log().setFreeBytes(Long.MAX_VALUE);
            node.disks().rows().setFreeBytes(Long.MAX_VALUE);
            node.disks().rows().setBacklogged(false);
            node.revive();
            node.process().stutter(Duration.ZERO, Duration.ZERO);
            node.process().endHang();
            node.process().setMaxWorkTime(Duration.ofMillis(1));
        }
    }

    public boolean isHealthy() {
        return nodes.values().stream().allMatch(SimulatedNode::isHealthy);
    }

    public void awaitHealthy() {
        await("every node to be healthy", this::isHealthy);
    }

    /** Fails the run unless the condition comes to hold within three virtual minutes. The condition may take time itself. */
    public void await(String what, BooleanSupplier condition) {
        if (!holdsWithin(Duration.ofMinutes(3), condition)) {
            throw new AssertionError("gave up waiting for " + what + describe());
        }
    }

    boolean holdsWithin(Duration limit, BooleanSupplier condition) {
        long endNanos = world.nowNanos() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (world.nowNanos() > endNanos) {
                return false;
            }
            world.runFor(POLL);
        }
        return true;
    }

    /** Every node's counters, summed. They show which rare branches a run reached. */
    public Map<String, Double> counts() {
        Map<String, Double> counts = new TreeMap<>();
        nodes.values().forEach(node -> node.counts().forEach((name, count) -> counts.merge(name, count, Double::sum)));
        return counts;
    }

    Settings settingsOf(String name, Map<String, String> more) {
        Map<String, String> all = new TreeMap<>(values);
        all.putAll(more);
        if (hasZones()) {
            all.put(Locality.ZONE_SETTING, zoneByName.getOrDefault(name, "office"));
        }
        return new Settings(all);
    }

    /** The names that were given, and that no node has read. */
    List<String> unreadSettings() {
        return values.keySet().stream()
                .filter(name -> nodes().stream()
                        .allMatch(node -> node.process().settings().unread().contains(name)))
                .toList();
    }

    String describe() {
        StringBuilder text = new StringBuilder("\n  unhealthy: ")
                .append(nodes.values().stream()
                        .filter(node -> !node.isHealthy())
                        .map(SimulatedNode::name)
                        .toList());
        tablets().stream()
                .filter(tablet -> !tablet.getState().equals("ready"))
                .limit(10)
                .forEach(tablet -> text.append("\n  tablet %d on %s is %s: %s"
                        .formatted(
                                tablet.getRoute().getTabletId(),
                                tablet.getRoute().getReplicasList().stream()
                                        .map(NodeRef::getName)
                                        .toList(),
                                tablet.getState(),
                                tablet.getDetail())));
        return text.toString();
    }
}
