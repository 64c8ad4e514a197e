package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Write;
import io.minitable.core.Build;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.lab.sim.history.Attempt;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ProbeControllerResponse;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableSampleStatus;
import io.minitable.protocol.TabletListing;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.rpc.methods.KeeperMethods;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.World;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A simulated cluster with one full table, for scripted faults. Every write and read goes into the workload's history,
 * which {@link #finish} checks against the promises.
 */
final class SampleScene {
    static final String TABLE = "docs";

    final World world;
    final VirtualNetwork network;
    final Deliveries deliveries;
    final SimulatedCluster cluster;
    final Workload workload;
    private final MinitableClient client;
    private final Analyst analyst;

    /** Four tablet servers and two sample servers. Old versions are folded away within three seconds. */
    SampleScene(int tablets, Map<String, String> overrides, String... rates) {
        this(new World(1), tablets, overrides, rates);
    }

    SampleScene(World world, int tablets, Map<String, String> overrides, String... rates) {
        this(world, 4, tablets, overrides, rates);
    }

    SampleScene(World world, int tabletServers, int tablets, Map<String, String> overrides, String... rates) {
        this(world, tabletServers, tablets, overrides, _ -> {}, rates);
    }

    /** Under the last release's cluster version. A first leader begins with that if its folder belongs to a cluster already. */
    static SampleScene beforeUpgrade(int tablets, Map<String, String> overrides, String... rates) {
        Consumer<SimulatedCluster> joinOnceFounded = cluster -> {
            VirtualNetwork network = cluster.world().network();
            // They found their group and elect a leader, whose first command waits for the others' dates.
            network.hold(packet -> packet.message() instanceof ProbeControllerResponse probe && probe.getHasHistory());
            cluster.world().runFor(Duration.ofSeconds(3));
            cluster.nodes(NodeRole.CONTROLLER)
                    .forEach(node -> node.process().execute(() -> {
                        var _ = node.agent().join(1);
                    }));
            network.release();
        };
        var scene = new SampleScene(new World(1), 4, tablets, overrides, joinOnceFounded, rates);
        assertThat(scene.cluster.catalog().clusterVersion()).isEqualTo(Build.CURRENT.oldest());
        return scene;
    }

    private SampleScene(
            World world,
            int tabletServers,
            int tablets,
            Map<String, String> overrides,
            Consumer<SimulatedCluster> atStart,
            String... rates) {
        this.world = world;
        network = world.network();
        deliveries = new Deliveries(network);
        Map<String, String> settings = new HashMap<>(
                Map.of("sample.retention", "2s", "sample.fold_interval", "500ms", "controller.balance", "off"));
        settings.putAll(overrides);
        cluster = new SimulatedCluster(world, settings, tabletServers, 2);
        atStart.accept(cluster);
        cluster.awaitHealthy();
        workload = new Workload(cluster);
        client = MinitableClient.on(cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS);
        analyst = new Analyst(cluster, cluster.operator(), workload.history());
        workload.createTable(TABLE, tablets, 1, rates);
        for (long key = 0; key < Workload.KEYS; key++) {
            put(key);
        }
        workload.awaitFresh(TABLE);
    }

    Catalog.Table table() {
        cluster.await(
                "the catalog",
                () -> world.await(cluster.operator().agent().refreshCatalog().handle((_, failure) -> failure == null)));
        return cluster.operator().agent().catalog().requireTable(TABLE);
    }

    long put(long key) {
        return world.await(write(Mutation.Kind.PUT, key));
    }

    long delete(long key) {
        return world.await(write(Mutation.Kind.DELETE, key));
    }

    /** Gives the commit timestamp. It asks the controllers nothing while the routes are known. */
    CompletableFuture<Long> write(Mutation.Kind kind, long key) {
        Catalog.Table table = cluster.operator().agent().catalog().requireTable(TABLE);
        Attempt attempt = workload.history().attempt(workload.history().newWriter(), table.id(), Key.of(key), kind, 0);
        ByteString value =
                kind == Mutation.Kind.DELETE ? ByteString.EMPTY : Workload.SCHEMA.encode(List.of(key, attempt.value()));
        return client.table(table).write(new Write(kind, Key.of(key), value, 0)).thenApply(result -> {
            workload.history().answered(attempt, result.commitTimestamp());
            return result.commitTimestamp();
        });
    }

    void churn() {
        workload.start(Duration.ofMillis(20));
    }

    void runSeconds(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    /** Stops at the very event that makes the condition true. */
    void runUntil(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofMinutes(2)))
                .as("the condition came true")
                .isTrue();
    }

    /** Keeps back what has been held, and lets new packets through. */
    void stopHolding() {
        network.hold(_ -> false);
    }

    void createSample(String rate) {
        world.await(cluster.control().createSample(TABLE, Rate.parse(rate)));
    }

    WatermarkReading reading() {
        return world.await(analyst.readWatermark(table().id()));
    }

    long watermark() {
        return reading().watermark(table().id());
    }

    long ageMillis() {
        long tableId = table().id();
        WatermarkReading reading = reading();
        return reading.maxAgeMicros(reading.watermark(tableId)).orElseThrow() / 1_000;
    }

    /** Whether every serving replica answers at the timestamp. The answers are checked at the end. */
    boolean isReadable(String rate, long at) {
        return isReadable(Sample.ofRows(Rate.parse(rate)), at);
    }

    boolean isReadable(Sample sample, long at) {
        return world.await(analyst.read(table(), sample, at));
    }

    TableSampleStatus status() {
        return world.await(new ControllerChannel(
                                cluster.operator().process(), cluster.operator().agent())
                        .call(KeeperMethods.SAMPLE_STATUS, Empty.getDefaultInstance(), Duration.ofSeconds(10)))
                .getTables(0);
    }

    List<ShardDescriptor> shards() {
        return table().descriptor().getShardsList();
    }

    static List<String> names(List<NodeRef> nodes) {
        return nodes.stream().map(NodeRef::getName).toList();
    }

    SimulatedNode leader(long key) {
        long tableId = table().id();
        runUntil(() -> findLeader(tableId, key).isPresent());
        return findLeader(tableId, key).orElseThrow();
    }

    private Optional<SimulatedNode> findLeader(long tableId, long key) {
        return cluster.nodes(NodeRole.TABLET).stream()
                .filter(node -> node.isRunning()
                        && Optional.ofNullable(node.tabletServer().tablets().find(tableId, Key.of(key)))
                                .filter(LocalTablet::leading)
                                .isPresent())
                .findFirst();
    }

    void split(long key) {
        world.await(cluster.control().splitTablet(TABLE, Key.of(key)));
    }

    void merge(long key) {
        world.await(cluster.control().mergeTablet(table().id(), Key.of(key)));
    }

    void force(long key, boolean acceptEmpty) {
        world.await(cluster.control().forceTablet(tablet(key).getRoute().getTabletId(), acceptEmpty));
    }

    TabletListing tablet(long key) {
        return cluster.tablets().stream()
                .filter(tablet -> Messages.range(tablet.getRoute().getKeys()).contains(Key.of(key)))
                .findFirst()
                .orElseThrow();
    }

    List<SimulatedNode> replicas(long key) {
        return names(tablet(key).getRoute().getReplicasList()).stream()
                .map(cluster::node)
                .toList();
    }

    /** A tablet server that has no replica of the key's tablet. */
    SimulatedNode outsider(long key) {
        List<SimulatedNode> members = replicas(key);
        return cluster.nodes(NodeRole.TABLET).stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
    }

    /** Moves the key's tablet from its leader to the server that has no replica of it. */
    void moveOffLeader(long key) {
        cluster.await("whole tablets", () -> Simulation.isWhole(cluster));
        world.await(cluster.control()
                .moveTablet(
                        tablet(key).getRoute().getTabletId(),
                        leader(key).name(),
                        outsider(key).name()));
    }

    /** A counter summed over all nodes, by its name after "minitable." and then its tags. */
    long count(String name) {
        return Math.round(cluster.counts().getOrDefault("minitable." + name, 0.0));
    }

    /** Heals, reads every replica as the fault left it, and then demands progress and checks the history. */
    void finish() {
        cluster.heal();
        workload.stop();
        runSeconds(1);
        workload.awaitFresh(TABLE);
        workload.finish();
    }
}
