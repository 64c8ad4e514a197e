package io.minitable.control;

import static io.minitable.control.VirtualCluster.replicas;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.control.agent.CopyCheck;
import io.minitable.control.agent.NodeMemory;
import io.minitable.control.clock.NodeClock;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BackupCommand;
import io.minitable.protocol.BackupSchedule;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.Empty;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.BackupMethods;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers that go back in time, and forces. */
class OneHistoryTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 6);
    private final ControlClient client = cluster.client;

    @Test
    void aForgottenTableIsKeptAndCanBeRecoveredAndItsIdsAreNotGivenOutAgain() {
        cluster.createTable("docs", 1);
        Runnable goBack = copyControllers();
        cluster.createTable("payroll", 3);
        long payroll = cluster.table("payroll").getId();
        Set<Long> tabletIds = Set.copyOf(cluster.model.groups.keySet());
        goBack.run();

        cluster.createTable("payroll", 2);
        cluster.runSeconds(60);

        assertThat(cluster.table("payroll").getId()).isNotEqualTo(payroll).isNotIn(tabletIds);
        assertThat(cluster.model.groups).hasSize(6);
        assertThat(replicasHeld()).isEqualTo(18);
        assertThat(kept()).singleElement().satisfies(table -> {
            assertThat(table.getName()).isEqualTo("payroll");
            assertThat(table.getDetail()).contains("recover_table(" + payroll);
        });
        cluster.assertRefused(client.recoverTable(payroll, "payroll"), SqlState.DUPLICATE_TABLE);
        cluster.await(client.recoverTable(payroll, "old_payroll"));
        cluster.runUntil(cluster::allReady);
        assertThat(cluster.tablets()).hasSize(6);
        assertThat(kept()).isEmpty();

        cluster.await(client.dropTable("old_payroll"));
        cluster.runUntil(() -> replicasHeld() == 9);
    }

    @Test
    void aForgottenTruncationLeavesNeitherGenerationInServiceUntilTheOperatorChooses() {
        cluster.createTable("daily", 2);
        long old = cluster.table("daily").getId();
        Runnable goBack = copyControllers();
        cluster.await(client.truncateTable("daily"));
        long truncated = cluster.table("daily").getId();
        goBack.run();

        assertThat(catalog().table("daily")).isEmpty();
        assertThat(kept()).extracting(KeptData::getTableId).containsExactly(old, truncated);
        cluster.assertRefused(client.recoverTable(old, "daily"), SqlState.NOT_IN_PREREQUISITE_STATE);
        cluster.await(client.discardTable(old));
        cluster.await(client.recoverTable(truncated, "daily"));
        cluster.assertRefused(client.discardTable(truncated), SqlState.UNDEFINED_OBJECT);

        cluster.runUntil(() -> cluster.allReady() && replicasHeld() == 6);
        assertThat(kept()).isEmpty();
    }

    @Test
    void forgottenColumnsAndRolesComeBack() {
        cluster.createTable("docs", 1);
        cluster.await(
                client.createRole(SqlRole.newBuilder().setName("dismissed").build()));
        Runnable goBack = copyControllers();
        addColumn("salary");
        cluster.await(client.dropRole("dismissed"));
        goBack.run();

        addColumn("clicks");

        assertThat(columns()).containsExactly("id", "salary", "clicks");
        assertThat(catalog().state().getRolesList()).isEmpty();
    }

    @Test
    void rolesAndViewsComeBackAfterASecondRollbackToo() {
        cluster.createTable("docs", 1);
        Runnable goBack = copyControllers();
        cluster.await(
                client.createRole(SqlRole.newBuilder().setName("dismissed").build()));
        cluster.await(client.createView(
                ViewDescriptor.newBuilder().setName("one").setSql("select 1").build(), false));
        addColumn("salary");
        goBack.run();
        Runnable goBackAgain = copyControllers();
        cluster.await(client.dropRole("dismissed"));
        cluster.await(client.dropViews(List.of("one"), false));

        goBackAgain.run();

        assertThat(catalog().state().getRolesList()).isEmpty();
        assertThat(catalog().views().all()).isEmpty();
    }

    @Test
    void forgottenSampleCallsKeepTheirEffect() {
        cluster.createTable("docs", 1);
        cluster.await(client.createSample("docs", Rate.parse("0.1%")));
        cluster.await(client.createSample("docs", Rate.parse("1%")));
        long keptBand = cluster.table("docs").getBands(0).getId();
        Runnable goBack = copyControllers();
        cluster.await(client.createSample("docs", Rate.parse("10%")));
        cluster.await(client.dropSample("docs", Rate.parse("1%")));
        goBack.run();

        TableDescriptor docs = catalog().requireTable("docs").descriptor();
        assertThat(docs.getSampleRatesList()).containsExactly("0.1%", "10%");
        assertThat(docs.getBands(0).getId()).isEqualTo(keptBand);
        assertThat(docs.getBandsList().getLast().getHashes().getLast())
                .isEqualTo(Rate.parse("10%").lastHash());
    }

    @Test
    void forgottenDropsRenamesAndViewsComeBack() {
        cluster.createTable("docs", 1);
        addColumn("secret");
        addColumn("size");
        Runnable goBack = copyControllers();
        Catalog.Table before = catalog().requireTable("docs");
        TableSchema after = before.schema()
                .withColumn(1, before.schema().columns().get(1).asDropped(1))
                .withColumn(2, before.schema().columns().get(2).withName("secret"));
        cluster.await(client.alterTable(before, after, List.of()));
        cluster.await(client.rename("docs", "pages"));
        ViewDescriptor.Builder view =
                ViewDescriptor.newBuilder().setName("all_pages").setSql("table pages");
        view.addSourcesBuilder().setWrittenName("pages").setName("pages").addAllColumns(List.of("id", "", "secret"));
        cluster.await(client.createView(view.build(), false));
        goBack.run();

        cluster.assertRefused(client.dropTable("pages"), SqlState.DEPENDENT_OBJECTS_EXIST);
        assertThat(catalog().requireTable("pages").schema().columns()).isEqualTo(after.columns());
        assertThat(catalog().state().getKeptTablesList()).isEmpty();
    }

    @Test
    void aTableWhoseNewColumnTookAForgottenOnesPlaceLeavesServiceUnlessItsTabletsShowWhichTheyHave() {
        cluster.createTable("docs", 1);
        long id = cluster.table("docs").getId();

        ControlClient fresh = addAColumnInEachHistory();
        List<Node> silent = loseMajority(cluster.await(fresh.listTablets()).getFirst());

        cluster.runUntil(() -> catalog().table("docs").isEmpty());
        silent.forEach(Node::restart);
        cluster.runSeconds(5);
        cluster.await(fresh.recoverTable(id, "docs"));
        assertThat(columns()).containsExactly("id", "_mixed_2");
    }

    @Test
    void theColumnsOfTwoHistoriesStayApart() {
        cluster.createTable("docs", 1);

        ControlClient fresh = addAColumnInEachHistory();

        cluster.runSeconds(30);
        assertThat(columns()).containsExactly("id", "clicks");
        assertThat(catalog().views().all()).isEmpty();
        assertThat(cluster.await(fresh.listKeptData()))
                .extracting(KeptData::getName)
                .containsExactly("view pay", "column docs.salary");
        assertThat(cluster.node("witness").agent.catalog().version())
                .isEqualTo(catalog().version());
    }

    @Test
    void noColumnIsAddedOnTheWordOfAServerThatMissedTheLastOne() {
        cluster.createTable("docs", 1);
        Node absent = cluster.node(replicas(cluster.tablets().getFirst()).getFirst());
        NodeMemory.OnHeap gatewayMemory = cluster.gateway.memory.copy();
        Runnable goBack = copyControllers();
        absent.crash();
        addColumn("salary");
        cluster.nodes.values().forEach(Node::crash);
        cluster.gateway.memory = gatewayMemory;
        List.of(cluster.gateway, absent).forEach(Node::restart);
        goBack.run();
        ControlClient fresh = new ControlClient(cluster.gateway.process, cluster.gateway.agent);
        Column clicks = Column.of("clicks", ColumnType.BIGINT);

        cluster.assertRefused(fresh.addColumn("docs", clicks), SqlState.NOT_IN_PREREQUISITE_STATE);

        cluster.nodes.values().stream().filter(node -> !node.process.isAlive()).forEach(Node::restart);
        cluster.runSeconds(2);
        cluster.await(fresh.addColumn("docs", clicks));
        assertThat(columns()).containsExactly("id", "salary", "clicks");
    }

    /** Only a node that is down remembers the first column, and it returns after the second. Gives a client of the restarted gateway. */
    private ControlClient addAColumnInEachHistory() {
        Node witness = cluster.start("witness", NodeRole.GATEWAY);
        Map<Node, NodeMemory.OnHeap> memories = new LinkedHashMap<>();
        cluster.nodes.values().forEach(node -> memories.put(node, node.memory.copy()));
        memories.remove(witness);
        Runnable goBack = copyControllers();
        addColumn("salary");
        ViewDescriptor.Builder view = ViewDescriptor.newBuilder().setName("pay").setSql("table docs");
        view.addSourcesBuilder()
                .setWrittenName("docs")
                .setName("docs")
                .addAllColumns(List.of("id", "salary"))
                .addReadColumns(1);
        cluster.await(client.createView(view.build(), false));
        cluster.runSeconds(2);
        cluster.nodes.values().forEach(Node::crash);
        memories.forEach((node, memory) -> node.memory = memory);
        memories.keySet().forEach(Node::restart);
        cluster.controllers().forEach(Node::crash);
        goBack.run();
        ControlClient fresh = new ControlClient(cluster.gateway.process, cluster.gateway.agent);
        cluster.await(fresh.addColumn("docs", Column.of("clicks", ColumnType.BIGINT)));
        witness.restart();
        return fresh;
    }

    @Test
    void aForgottenSplitAndForceAreLearnedAgain() {
        cluster.createTable("docs", 1);
        Runnable goBack = copyControllers();
        cluster.await(client.splitTablet("docs", Key.of(5L)));
        List<Node> lost = loseMajority(cluster.tablets().getFirst());
        for (TabletListing tablet : cluster.tablets()) {
            cluster.await(client.forceTablet(tablet.getRoute().getTabletId(), false));
        }
        List<Long> successors = tabletIds();
        goBack.run();
        lost.forEach(Node::restart);

        cluster.runUntil(() -> cluster.allReady() && tabletIds().equals(successors) && replicasHeld() == 6);
        lost.forEach(node -> assertThat(setAsideOn(node)).hasSize(2));
    }

    @Test
    void aForceReturnsOnlyOnceEveryGatewayInReachHasHeardAndNamesTheOthers() {
        cluster.createTable("docs", 1);
        TabletListing tablet = cluster.tablets().getFirst();
        Node late = cluster.start("late", NodeRole.GATEWAY);
        Node away = cluster.start("away", NodeRole.GATEWAY);
        cluster.runSeconds(2);
        loseMajority(tablet);
        cluster.world
                .network()
                .hold(packet -> List.of(ControlMethods.READ_CATALOG, ControlMethods.WITNESS_CATALOG)
                                .contains(packet.method())
                        && Stream.of(packet.from(), packet.to()).anyMatch(Set.of("late", "away")::contains));

        CompletableFuture<String> force = client.forceTablet(tablet.getRoute().getTabletId(), false);
        cluster.runSeconds(10);
        away.crash();
        cluster.runSeconds(20);
        assertThat(force).isNotDone();
        cluster.world.network().release();

        assertThat(cluster.await(force)).endsWith("have not been told: away");
        assertThat(late.agent.catalog().requireTable("docs").descriptor().getAbandonedTabletIdsList())
                .containsExactly(tablet.getRoute().getTabletId());
    }

    @Test
    void aForceWaitsForTheDrainOfALostGatewayAndReachesOneThatHearsOnlyTabletServers() {
        cluster.createTable("docs", 1);
        TabletListing tablet = cluster.tablets().getFirst();
        long id = tablet.getRoute().getTabletId();
        Node late = cluster.start("late", NodeRole.GATEWAY);
        Node away = cluster.start("away", NodeRole.GATEWAY);
        cluster.runSeconds(2);
        loseMajority(tablet);
        away.crash();
        cluster.world
                .network()
                .hold(packet -> packet.method().equals(ControlMethods.READ_CATALOG)
                        && (packet.from().equals("late") || packet.to().equals("late")));

        cluster.assertRefused(client.forceTablet(id, false), SqlState.NOT_IN_PREREQUISITE_STATE);
        cluster.await(client.drainNode("away"));

        assertThat(cluster.await(client.forceTablet(id, false))).endsWith("have not been told: away");
        assertThat(late.agent.catalog().requireTable("docs").descriptor().getAbandonedTabletIdsList())
                .containsExactly(id);
    }

    @Test
    void aForceThatFindsNoReplicaNeedsConsentAndTheReplicasThatReturnAreSetAside() {
        cluster.createTable("docs", 1);
        TabletListing tablet = cluster.tablets().getFirst();
        long id = tablet.getRoute().getTabletId();
        List<Node> lost = replicas(tablet).stream().map(cluster::node).toList();
        lost.forEach(Node::crash);

        cluster.assertRefused(client.forceTablet(id, false), SqlState.NOT_IN_PREREQUISITE_STATE);
        assertThat(cluster.tablets())
                .singleElement()
                .extracting(TabletListing::getDetail)
                .asString()
                .endsWith("force_tablet(" + id + ", accept_data_loss => true, accept_empty => true)");
        cluster.await(client.forceTablet(id, true));
        lost.forEach(Node::restart);

        cluster.runUntil(() -> lost.stream().allMatch(node -> setAsideOn(node).equals(Set.of(id))));
    }

    @Test
    void controllersThatAForceLeftBehindStopWhenTheyElectALeaderOfTheirOwn() {
        cluster.createTable("docs", 1);
        cluster.runSeconds(5);
        List<String> halts = new ArrayList<>();
        for (String name : List.of("c2", "c3")) {
            cluster.node(name).process.onHalt((reason, _) -> halts.add(reason));
            cluster.nodes.keySet().stream()
                    .filter(other -> !List.of("c2", "c3").contains(other))
                    .forEach(other -> cluster.world.network().cut(name, other));
        }
        cluster.node("c1").crash();
        cluster.settings.put("controller.force_recovery", "c1@1");
        cluster.node("c1").restart();
        cluster.runSeconds(15);
        cluster.createTable("later", 1);

        // The two that were left behind go on hearing nothing of c1's group.
        cluster.world
                .network()
                .hold(packet -> packet.message() instanceof GroupBatch
                        && (packet.from().equals("c1") || packet.to().equals("c1")));
        cluster.world.network().heal();
        cluster.runSeconds(30);

        assertThat(halts).singleElement().asString().contains("were forced");
        assertThat(cluster.leader().name()).isEqualTo("c1");
        assertThat(catalog().tables()).hasSize(2);
    }

    @Test
    void aReplicaWithoutDataIsRemovedOnceItsTabletHasEndedAndNoSooner() {
        cluster.createTable("docs", 1);
        long id = tabletIds().getFirst();
        ModelTablets.Server server = cluster.model.servers.get(
                cluster.tablets().getFirst().getRoute().getReplicas(2).getId());
        server.empty.add(id);
        cluster.runSeconds(5);
        assertThat(server.replicas).contains(id);
        cluster.await(client.dropTable("docs"));
        cluster.runUntil(() -> replicasHeld() == 0);

        server.replicas.add(id);

        cluster.runUntil(() -> replicasHeld() == 0);
    }

    @Test
    void aLateCopyOfAForceThatWasRefusedForcesNothing() {
        cluster.createTable("docs", 1);
        TabletListing tablet = cluster.tablets().getFirst();
        List<Node> lost = replicas(tablet).stream().map(cluster::node).toList();
        lost.forEach(Node::crash);
        cluster.runSeconds(5);
        cluster.world.network().rememberRequests(24);
        cluster.assertRefused(
                client.forceTablet(tablet.getRoute().getTabletId(), false), SqlState.NOT_IN_PREREQUISITE_STATE);
        lost.getFirst().restart();

        for (int copy = 0; copy < 20; copy++) {
            cluster.runSeconds(1);
            cluster.world.network().repeatOldRequests();
        }

        assertThat(tabletIds()).containsExactly(tablet.getRoute().getTabletId());
    }

    @Test
    void aTabletThatOnlyAnOldCopyShowsAsUnstartedIsNotMadeAgain() {
        cluster.settings.put("controller.repair_after", "5s");
        cluster.createTable("first", 1);
        cluster.world.network().hold(packet -> packet.method().equals(TabletAdminMethods.CREATE));
        CompletableFuture<String> created = client.createTable("docs", VirtualCluster.SCHEMA, List.of(), List.of());
        Runnable goBack = copyControllers();
        cluster.world.network().release();
        cluster.await(created);
        TabletListing tablet = cluster.tablets().getLast();
        long id = tablet.getRoute().getTabletId();
        replicas(tablet).forEach(name -> cluster.node(name).crash());

        goBack.run();
        cluster.runSeconds(30);

        assertThat(cluster.tablets().getLast().getDetail())
                .endsWith("force_tablet(" + id + ", accept_data_loss => true, accept_empty => true)");
        assertThat(cluster.await(client.forceTablet(id, true))).contains("all its rows are lost");
    }

    /** To controllers that are restored with their memory, a node that lived on has a later time in the same epoch. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void controllersThatAreBehindANodeSkipTheIdsAndVersionsThatTheyMayHaveForgotten(boolean heardByHeartbeat) {
        cluster.createTable("docs", 1);
        Catalog before = catalog();
        NodeClock clock = cluster.gateway.agent.clock();
        long ahead = clock.lowerBoundMicros() + 60_000_000;
        cluster.world
                .network()
                .hold(packet -> !heardByHeartbeat
                        && packet.from().equals("gateway")
                        && packet.method().equals(ControlMethods.HEARTBEAT));
        cluster.runSeconds(1);
        clock.observe(
                clock.latest().toBuilder()
                        .setNowMicros(ahead)
                        .setCeilingMicros(ahead)
                        .build(),
                cluster.gateway.process.nanoTime());
        if (heardByHeartbeat) {
            cluster.runSeconds(2);
        }

        cluster.createTable("later", 1);

        assertThat(cluster.table("later").getId()).isGreaterThan(ahead);
        assertThat(catalog().accountsFor(before.version() + 1)).isFalse();
    }

    /** Two worlds of one seed are a machine and its copy with memory, until their clients act at different instants. */
    @Test
    void controllersThatAreRestoredWithTheirMemoryGiveOutOtherIdsAndVersions() {
        VirtualCluster restored = new VirtualCluster(1, 6);
        for (VirtualCluster each : List.of(cluster, restored)) {
            each.createTable("docs", 1);
        }
        assertThat(restored.table("docs")).isEqualTo(cluster.table("docs"));
        cluster.await(client.splitTablet("docs", Key.of(5L)));
        cluster.createTable("payroll", 1);
        Catalog lost = catalog();

        restored.world.runFor(Duration.ofMillis(1));
        restored.await(restored.client.splitTablet("docs", Key.of(9L)));
        restored.createTable("clicks", 1);

        Set<Long> shared = new HashSet<>(restored.model.groups.keySet());
        shared.retainAll(cluster.model.groups.keySet());
        assertThat(shared).as("only the tablet that was split").hasSize(1);
        Catalog present = restored.await(restored.gateway.agent.refreshCatalog());
        assertThat(present.accountsFor(lost.version())).isFalse();
        assertThat(present.gaveOut(lost.requireTable("payroll").id())).isFalse();
        assertThat(lost.accountsFor(present.version())).isFalse();
        assertThat(lost.gaveOut(present.requireTable("clicks").id())).isFalse();
    }

    @Test
    void aScheduleThatWasEndedStaysSo() {
        schedule(Duration.ofDays(7));
        Runnable goBack = copyControllers();
        cluster.call(
                BackupMethods.COMMAND,
                BackupCommand.newBuilder().setUnschedule("/backups").build());

        goBack.run();

        assertThat(schedules()).as("the schedules after the rollback").isEmpty();
    }

    @Test
    void aKeepThatWasLengthenedStaysSo() {
        schedule(Duration.ofDays(7));
        Runnable goBack = copyControllers();
        schedule(Duration.ofDays(365));
        long keepMicros = schedules().getFirst().getKeepMicros();

        goBack.run();

        assertThat(schedules().getFirst().getKeepMicros())
                .as("the keep after the rollback")
                .isEqualTo(keepMicros);
    }

    @Test
    void anIdThatNoTableHadCannotBeDiscarded() {
        cluster.createTable("docs", 1);

        cluster.assertRefused(client.discardTable(cluster.table("docs").getId() - 1), SqlState.UNDEFINED_OBJECT);
    }

    private void schedule(Duration keep) {
        BackupSchedule.Builder daily = BackupSchedule.newBuilder()
                .setLocation("/backups")
                .setEveryMicros(TimeUnit.DAYS.toMicros(1))
                .setFullEveryMicros(TimeUnit.DAYS.toMicros(1))
                .setKeepMicros(TimeUnit.MICROSECONDS.convert(keep));
        cluster.call(
                BackupMethods.COMMAND,
                BackupCommand.newBuilder().setSchedule(daily).build());
    }

    private List<BackupSchedule> schedules() {
        return cluster.call(BackupMethods.LIST, Empty.getDefaultInstance()).getSchedulesList();
    }

    @Test
    void itIsNotSafeToStopTheLastReplicaOfAForgottenTable() {
        Runnable goBack = copyControllers();
        cluster.createTable("payroll", 1);
        TabletListing tablet = cluster.tablets().getFirst();
        goBack.run();
        loseMajority(tablet);
        Node last = cluster.node(replicas(tablet).getLast());
        assertThat(kept()).hasSize(1);

        assertThat(cluster.await(new CopyCheck(last.process, last.agent).objectionToStopping()))
                .as("the objection")
                .isPresent();
    }

    /** Returns what stops all the controllers, and starts them from their disks as they are now. */
    private Runnable copyControllers() {
        cluster.runSeconds(2);
        List<Runnable> restores = new ArrayList<>();
        for (Node controller : cluster.controllers()) {
            MemoryDisk disk = controller.disk.copy();
            NodeMemory.OnHeap memory = controller.memory.copy();
            restores.add(() -> {
                controller.disk = disk;
                controller.memory = memory;
                controller.restart();
            });
        }
        return () -> {
            cluster.runSeconds(2);
            cluster.controllers().stream()
                    .filter(node -> node.process.isAlive())
                    .forEach(Node::crash);
            restores.forEach(Runnable::run);
            cluster.runSeconds(10);
        };
    }

    private List<Node> loseMajority(TabletListing tablet) {
        List<Node> lost =
                replicas(tablet).subList(0, 2).stream().map(cluster::node).toList();
        lost.forEach(Node::crash);
        return lost;
    }

    private void addColumn(String name) {
        cluster.await(client.addColumn("docs", Column.of(name, ColumnType.BIGINT)));
    }

    private List<String> columns() {
        return cluster.table("docs").getSchema().getColumnsList().stream()
                .map(ColumnDescriptor::getName)
                .toList();
    }

    private Catalog catalog() {
        return cluster.await(cluster.gateway.agent.refreshCatalog());
    }

    private List<KeptData> kept() {
        return cluster.await(client.listKeptData());
    }

    private List<Long> tabletIds() {
        return cluster.tablets().stream()
                .map(tablet -> tablet.getRoute().getTabletId())
                .toList();
    }

    private Set<Long> setAsideOn(Node node) {
        return cluster.model.servers.get(node.process.self().getId()).setAside;
    }

    private int replicasHeld() {
        return cluster.model.servers.values().stream()
                .mapToInt(server -> server.replicas.size())
                .sum();
    }
}
