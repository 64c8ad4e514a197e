package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import io.minitable.control.agent.NodeAgent;
import io.minitable.control.agent.NodeMemory;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.Locality;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletListing;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.rpc.Method;
import io.minitable.rpc.Role;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Real controllers and node agents on virtual time, with modelled tablet servers and one gateway. */
final class VirtualCluster {
    static final List<String> CONTROLLERS = List.of("c1", "c2", "c3");
    static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");

    final World world;
    final ModelTablets model;
    final Map<String, Node> nodes = new LinkedHashMap<>();
    final Map<String, String> settings = new HashMap<>();
    private final Map<String, String> zones = new HashMap<>();
    final Node gateway;
    final ControlClient client;

    /** A node's disk, and the process that now runs on it. */
    final class Node {
        private final NodeRole[] otherRoles;
        NodeRole role;
        NodeMemory.OnHeap memory = new NodeMemory.OnHeap();
        MemoryDisk disk = new MemoryDisk();
        Duration dateError = Duration.ZERO;
        VirtualProcess process;
        NodeAgent agent;
        Role controller;

        Node(VirtualProcess started, NodeRole role, NodeRole... otherRoles) {
            this.role = role;
            this.otherRoles = otherRoles;
            run(started);
        }

        private void run(VirtualProcess started) {
            process = started;
            process.setWallClockError(dateError);
            agent = NodeAgent.start(process, CONTROLLERS, Lists.asList(role, otherRoles), memory);
            if (role == NodeRole.CONTROLLER) {
                controller = ControllerRole.start(process, agent, disk);
            } else if (role == NodeRole.TABLET) {
                model.start(process, agent);
            }
        }

        String name() {
            return process.self().getName();
        }

        void crash() {
            process.crash();
            disk.crash(world.random());
        }

        void restart() {
            run(world.start(process.self(), settingsOf(name())));
        }
    }

    VirtualCluster(long seed, int tabletServers) {
        this(seed, tabletServers, Map.of());
    }

    VirtualCluster(long seed, int tabletServers, Map<String, String> zoneByName) {
        zones.putAll(zoneByName);
        world = new World(seed);
        model = new ModelTablets(world.network());
        CONTROLLERS.forEach(name -> start(name, NodeRole.CONTROLLER));
        IntStream.rangeClosed(1, tabletServers).forEach(number -> start("t" + number, NodeRole.TABLET));
        gateway = start("gateway", NodeRole.GATEWAY);
        client = new ControlClient(gateway.process, gateway.agent);
    }

    private Settings settingsOf(String name) {
        Map<String, String> all = new HashMap<>(settings);
        all.put(Locality.ZONE_SETTING, zoneOf(name));
        return new Settings(all);
    }

    String zoneOf(String name) {
        return zones.getOrDefault(name, "");
    }

    /** It takes effect when the node next starts. */
    void label(String name, String zone) {
        zones.put(name, zone);
    }

    /** Cuts these nodes off from all others. They go on running, and reach each other. */
    void cutOff(String... side) {
        for (String inside : side) {
            nodes.keySet().stream()
                    .filter(name -> !List.of(side).contains(name))
                    .forEach(outside -> world.network().cut(inside, outside));
        }
    }

    /** Starts a node with an empty disk. */
    Node start(String name, NodeRole role, NodeRole... otherRoles) {
        Node node = new Node(world.start(name, settingsOf(name)), role, otherRoles);
        nodes.put(name, node);
        return node;
    }

    /** Starts a node with an empty disk, whose name is not its address. The tests know it by the address. */
    Node startAt(String address, String name, NodeRole role) {
        NodeRef self = NodeRef.newBuilder()
                .setId(world.random().nextLong(1, Long.MAX_VALUE))
                .setName(name)
                .setAddress(address)
                .build();
        Node node = new Node(world.start(self, new Settings(settings)), role);
        nodes.put(address, node);
        return node;
    }

    Node node(String name) {
        return nodes.get(name);
    }

    List<Node> controllers() {
        return CONTROLLERS.stream().map(this::node).toList();
    }

    Node leader() {
        return node(await(client.listNodes()).stream()
                .filter(NodeListing::getLeadsControllers)
                .findFirst()
                .orElseThrow()
                .getNode()
                .getNode()
                .getName());
    }

    <T> T await(CompletableFuture<T> future) {
        return world.await(future);
    }

    /** Asks the controllers, from the gateway. */
    <Q extends MessageLite, R extends MessageLite> R call(Method<Q, R> method, Q request) {
        return await(
                new ControllerChannel(gateway.process, gateway.agent).call(method, request, Duration.ofSeconds(30)));
    }

    void runSeconds(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    /** Looks once a virtual second, for up to five minutes. */
    void runUntil(BooleanSupplier condition) {
        for (int second = 0; second < 300 && !condition.getAsBoolean(); second++) {
            runSeconds(1);
        }
        assertThat(condition.getAsBoolean())
                .as("the condition within five virtual minutes")
                .isTrue();
    }

    void createTable(String name, int tablets) {
        List<Key> keys = LongStream.range(1, tablets)
                .mapToObj(tablet -> Key.of(tablet * 1_000))
                .toList();
        assertThat(await(client.createTable(name, SCHEMA, keys, List.of()))).isEmpty();
    }

    TableDescriptor table(String name) {
        return await(gateway.agent.refreshCatalog()).requireTable(name).descriptor();
    }

    List<TabletListing> tablets() {
        return await(client.listTablets());
    }

    boolean allReady() {
        return tablets().stream().allMatch(tablet -> tablet.getState().equals("ready"));
    }

    NodeListing listing(String name) {
        return await(client.listNodes()).stream()
                .filter(node -> node.getNode().getNode().getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    static List<String> replicas(TabletListing tablet) {
        return tablet.getRoute().getReplicasList().stream()
                .map(NodeRef::getName)
                .toList();
    }

    void assertRefused(CompletableFuture<?> call, SqlState state) {
        assertThatThrownBy(() -> await(call))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error ->
                                assertThat(error.state()).as(error.getMessage()).isEqualTo(state));
    }
}
