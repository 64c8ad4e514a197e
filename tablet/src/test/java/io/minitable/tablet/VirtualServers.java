package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.describeRows;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.request;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.minitable.core.Build;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.AbsorbTabletRequest;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitResponse;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.CreateTabletRequest;
import io.minitable.protocol.DecidedCommit;
import io.minitable.protocol.FreezeTabletRequest;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.SetReplicasRequest;
import io.minitable.protocol.SplitTabletRequest;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletAdminResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletServerReport;
import io.minitable.protocol.TabletServerReportResponse;
import io.minitable.protocol.TransferLeaderRequest;
import io.minitable.protocol.VersionState;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.FixedCluster;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.replica.AsideFolder;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tablet servers in a virtual world, with the test in the place of the controllers and the client. */
final class VirtualServers {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final World world = new World(1);
    final List<Server> servers = new ArrayList<>();
    final List<TabletServerReport> reports = new ArrayList<>();
    boolean wantFullReports;
    private final VirtualProcess outside = world.start("controller", Settings.defaults());
    private final Map<String, String> settings;
    private CatalogState catalog = CatalogState.newBuilder()
            .setVersion(1)
            .setClusterVersion(
                    VersionState.newBuilder().setActive(Build.CURRENT.oldest().number()))
            .build();
    private long sequence;

    final class Server {
        MemoryDisk log = new MemoryDisk();
        final Map<String, ByteString> aside = new TreeMap<>();
        Store store;
        VirtualProcess process;
        FixedCluster cluster;
        TabletRole role;

        Server(String name, Store store) {
            this.store = store;
            start(world.start(name, new Settings(settings)));
        }

        private void start(VirtualProcess started) {
            process = started;
            cluster = new FixedCluster(process, List.of("controller"));
            cluster.publish(catalog);
            role = TabletRole.start(process, cluster, log, store, AsideFolder.in(aside));
            if (store instanceof MemoryStore memory) {
                memory.beforeEachRead(() -> started.requireOffLoop("it read the tablet store"));
            }
        }

        NodeRef node() {
            return process.self();
        }

        MemoryStore memory() {
            return (MemoryStore) store;
        }

        void losePower() {
            process.crash();
            log.crash(world.random());
            store = memory().afterCrash();
        }

        void restart() {
            start(world.start(node(), new Settings(settings)));
        }

        /** Takes a snapshot of the machine with its memory, and goes on in a new process. The result puts the snapshot back. */
        Runnable snapshotWithMemory() {
            VirtualProcess oldProcess = process;
            MemoryDisk oldLog = log;
            Store oldStore = store;
            FixedCluster oldCluster = cluster;
            TabletRole oldRole = role;
            process.freeze();
            log = log.copy();
            store = memory().afterCrash();
            restart();
            return () -> {
                process.crash();
                process = oldProcess;
                log = oldLog;
                store = oldStore;
                cluster = oldCluster;
                role = oldRole;
                process.thaw();
            };
        }

        @Nullable
        LocalTablet holding(long key) {
            return role.tablets().find(TABLE, key(key));
        }

        boolean holds(long key, Predicate<LocalTablet> condition) {
            return Optional.ofNullable(holding(key)).filter(condition).isPresent();
        }

        List<String> rowsAround(long key) {
            LocalTablet tablet = holding(key);
            return tablet == null ? List.of() : describeRows(tablet.view(), HashBand.ALL);
        }
    }

    /** Four servers, of which the first three hold the table's only tablet. */
    VirtualServers(Map<String, String> settings, IntFunction<Store> stores) {
        this.settings = settings;
        outside.rpc().serve(TabletAdminMethods.REPORT, report -> {
            reports.add(report);
            return CompletableFuture.completedFuture(TabletServerReportResponse.newBuilder()
                    .setWantFull(wantFullReports)
                    .build());
        });
        for (int i = 0; i < 4; i++) {
            servers.add(new Server("tablet-" + i, stores.apply(i)));
        }
        servers.subList(0, 3).forEach(this::create);
        leader(0);
    }

    VirtualServers(Map<String, String> settings) {
        this(settings, _ -> new MemoryStore());
    }

    void create(Server server) {
        TabletDescriptor.Builder tablet = TabletDescriptor.newBuilder()
                .setTabletId(TABLET)
                .setTableId(TABLE)
                .addAllVoters(nodes(servers.subList(0, 3)));
        call(
                server,
                TabletAdminMethods.CREATE,
                CreateTabletRequest.newBuilder().setTablet(tablet).build());
    }

    static List<NodeRef> nodes(List<Server> some) {
        return some.stream().map(Server::node).toList();
    }

    void sampleEverything() {
        askToSampleEverything();
        until(() -> led(0).completeFrom(HashBand.ALL).isPresent());
    }

    void setClusterVersion(int number) {
        catalog = catalog.toBuilder()
                .setVersion(catalog.getVersion() + 1)
                .setClusterVersion(VersionState.newBuilder().setActive(number))
                .build();
        servers.forEach(server -> server.cluster.publish(catalog));
    }

    /** As controllers that have been reminded of it. */
    void listAsCommitted(CommitId commit) {
        catalog = catalog.toBuilder()
                .setVersion(catalog.getVersion() + 1)
                .addCommits(DecidedCommit.newBuilder().setId(commit).setTimestamp(1))
                .build();
        servers.forEach(server -> server.cluster.publish(catalog));
    }

    void askToSampleEverything() {
        TableDescriptor.Builder table = TableDescriptor.newBuilder()
                .setId(TABLE)
                .setName("docs")
                .setSchema(SchemaDescriptor.newBuilder()
                        .addKeyColumns(0)
                        .addColumns(ColumnDescriptor.newBuilder()
                                .setName("id")
                                .setKind("BIGINT")
                                .setNotNull(true)))
                .addBands(BandDescriptor.newBuilder().setId(1).setHashes(Messages.of(HashBand.ALL)));
        catalog = catalog.toBuilder().setVersion(2).addTables(table).build();
        servers.forEach(server -> server.cluster.publish(catalog));
    }

    /** Makes this the catalog's only table. */
    void declare(TableDescriptor.Builder table) {
        catalog = catalog.toBuilder()
                .setVersion(catalog.getVersion() + 1)
                .clearTables()
                .addTables(table)
                .build();
        servers.forEach(server -> server.cluster.publish(catalog));
    }

    void until(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, PATIENCE))
                .as("the condition held in time")
                .isTrue();
    }

    private Optional<Server> findLeader(long key) {
        return servers.stream()
                .filter(server -> server.process.isAlive() && server.holds(key, LocalTablet::leading))
                .findFirst();
    }

    Server leader(long key) {
        until(() -> findLeader(key).isPresent());
        return findLeader(key).orElseThrow();
    }

    LocalTablet led(long key) {
        return Objects.requireNonNull(leader(key).holding(key));
    }

    Server follower(long key) {
        Server leader = leader(key);
        return servers.stream()
                .filter(server -> !server.equals(leader) && server.holding(key) != null)
                .findFirst()
                .orElseThrow();
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> send(
            Server server, Method<Q, R> method, Q request) {
        return outside.rpc().call(server.node().getAddress(), method, request, Duration.ofSeconds(5));
    }

    <Q extends MessageLite, R extends MessageLite> R call(Server server, Method<Q, R> method, Q request) {
        return world.await(send(server, method, request));
    }

    /** A new request for the tablet that holds the first mutation's key. */
    WriteRequest next(List<Mutation> mutations) {
        return request(1, ++sequence, mutations).toBuilder()
                .setTabletId(led(firstKey(mutations)).id())
                .build();
    }

    List<Long> write(WriteRequest request) {
        WriteResponse response = call(leader(firstKey(request.getMutationsList())), TabletMethods.WRITE, request);
        assertThat(response.hasRedirect()).isFalse();
        return response.getCommitTimestampsList();
    }

    List<Long> write(List<Mutation> mutations) {
        return write(next(mutations));
    }

    WriteResponse stage(WriteRequest request) {
        long key = firstKey(request.getMutationsList());
        return call(
                leader(key),
                TabletMethods.WRITE,
                request.toBuilder().setTabletId(led(key).id()).build());
    }

    CommitRequest requestFor(long key, CommitStep step) {
        return CommitRequest.newBuilder()
                .setTableId(TABLE)
                .setTabletId(led(key).id())
                .setKey(key(key).toByteString())
                .setStep(step)
                .build();
    }

    CommitState step(long key, CommitStep step) {
        CommitResponse response = call(leader(key), TabletMethods.COMMIT, requestFor(key, step));
        assertThat(response.hasState()).isTrue();
        return response.getState();
    }

    /** A new commit with its home at the key. Its parts have no route there, so a held one stays until the test tells it. */
    CommitRequests commit(long homeKey) {
        return new CommitRequests(
                ++sequence, homeKey, leader(homeKey).cluster.lowerBoundMicros() + 600 * Micros.PER_SECOND);
    }

    private static long firstKey(List<Mutation> mutations) {
        return Long.parseLong(Key.from(mutations.getFirst().getKey()).toString());
    }

    void split(long key, long childId) {
        call(
                leader(key),
                TabletAdminMethods.SPLIT,
                SplitTabletRequest.newBuilder()
                        .setTabletId(led(key).id())
                        .setChildId(childId)
                        .setVersion(Long.MAX_VALUE)
                        .setKey(key(key).toByteString())
                        .build());
        until(() -> led(key).id() == childId);
    }

    /** Has the tablet of the left key absorb that of the right one, which must be small. */
    void merge(long leftKey, long rightKey) {
        Server source = leader(rightKey);
        LocalTablet right = led(rightKey);
        FreezeTabletRequest freeze = FreezeTabletRequest.newBuilder()
                .setTabletId(right.id())
                .setKeys(Messages.of(right.range()))
                .build();
        assertThat(call(source, TabletAdminMethods.FREEZE, freeze).getCutKey()).isEmpty();
        call(
                leader(leftKey),
                TabletAdminMethods.ABSORB,
                AbsorbTabletRequest.newBuilder()
                        .setTabletId(led(leftKey).id())
                        .setFrozenTabletId(right.id())
                        .setSource(source.node())
                        .build());
        until(() -> led(leftKey).range().contains(key(rightKey)));
    }

    /** Repeats the command, as the controllers do, until exactly these servers hold the key and vote. */
    void place(long key, List<Server> wanted) {
        for (int attempt = 0; attempt < 200; attempt++) {
            CompletableFuture<TabletAdminResponse> answer = send(
                    leader(key),
                    TabletAdminMethods.SET_REPLICAS,
                    SetReplicasRequest.newBuilder()
                            .setTabletId(led(key).id())
                            .addAllVoters(nodes(wanted))
                            .build());
            world.runFor(Duration.ofMillis(200));
            if (answer.state() == Future.State.SUCCESS
                    && Set.copyOf(answer.join().getTablet().getVotersList()).equals(Set.copyOf(nodes(wanted)))) {
                return;
            }
        }
        throw new AssertionError("the tablet did not move");
    }

    void lead(long key, Server target) {
        call(
                leader(key),
                TabletAdminMethods.TRANSFER_LEADER,
                TransferLeaderRequest.newBuilder()
                        .setTabletId(led(key).id())
                        .setTo(target.node())
                        .build());
        until(() -> findLeader(key).equals(Optional.of(target)));
    }

    void awaitSameRows(long key, Server server) {
        long last = led(key).lastEntry();
        until(() -> server.holds(key, tablet -> tablet.lastEntry() >= last));
        assertThat(server.rowsAround(key)).isEqualTo(leader(key).rowsAround(key));
    }

    static void assertFails(Runnable action, SqlState state) {
        assertThatThrownBy(action::run)
                .satisfies(failure ->
                        assertThat(MinitableException.from(failure).state()).isEqualTo(state));
    }
}
