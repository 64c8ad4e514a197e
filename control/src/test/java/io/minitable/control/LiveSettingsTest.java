package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Key;
import io.minitable.core.LiveSettings;
import io.minitable.core.SqlState;
import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.SetReplicasRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a change reaches the nodes, what is refused, and what each setting of the controllers does. */
class LiveSettingsTest {
    private final VirtualCluster cluster = new VirtualCluster(3, 9);

    @BeforeEach
    void awaitTheNodes() {
        cluster.runUntil(() -> cluster.nodes.values().stream().allMatch(node -> node.agent.isHealthy()));
    }

    @Test
    void aChangeReachesThoseThatAreUpBeforeItReturnsAndTheOthersWhenTheyCome() {
        cluster.node("t1").crash();
        cluster.cutOff("t2");

        assertThat(set("backup.bytes_per_second", "2048 kb"))
                .contains("t1", "t2")
                .doesNotContain("t3");

        assertThat(cluster.nodes.values())
                .filteredOn(node -> backupPace(node) != 2 << 20)
                .map(VirtualCluster.Node::name)
                .containsExactly("t1", "t2");
        cluster.leader().crash();
        cluster.world.network().heal();
        cluster.node("t1").restart();
        cluster.start("later", NodeRole.TABLET);
        cluster.runUntil(() -> cluster.nodes.values().stream().allMatch(node -> backupPace(node) == 2 << 20));
    }

    @Test
    void aNodeStartsWithItsLastValuesThoughNoControllerRunsAndResetGoesBackToItsOwn() {
        set("backup.bytes_per_second", "2MB");
        cluster.runSeconds(1);
        cluster.nodes.values().forEach(VirtualCluster.Node::crash);
        cluster.settings.put("backup.bytes_per_second", "3MB");

        cluster.node("t1").restart();
        assertThat(backupPace(cluster.node("t1"))).isEqualTo(2 << 20);

        cluster.controllers().forEach(VirtualCluster.Node::restart);
        VirtualCluster.Node later = cluster.start("later", NodeRole.GATEWAY);
        cluster.runUntil(() -> backupPace(later) == 2 << 20);
        cluster.await(new ControlClient(later.process, later.agent)
                .alterSettings(AlterSettings.newBuilder().setResetAll(true).build()));
        cluster.runUntil(() -> backupPace(cluster.node("t1")) == 3 << 20);
    }

    @Test
    void whatIsRefusedReachesNoNode() {
        set("tablet.max_cursors", "50");

        for (String value : List.of("fast", "", "0", "-1", "512", "1.5GB", "1000GB", "99999999999999999999")) {
            cluster.assertRefused(send("controller.split_bytes", value), SqlState.INVALID_PARAMETER_VALUE);
        }
        cluster.assertRefused(send("controller.repair_after", "60"), SqlState.INVALID_PARAMETER_VALUE);
        cluster.assertRefused(send("controller.outage_patience", "5s"), SqlState.INVALID_PARAMETER_VALUE);
        assertThatThrownBy(() -> set("tablet.max_queries", "49"))
                .hasMessageContaining("tablet.max_cursors (50) must not be above tablet.max_queries (49)");
        for (String name :
                List.of("controller.tablet_replicas", "replication.tick", "sample.retention", "backup.locations")) {
            cluster.assertRefused(send(name, "1"), new SqlState("55P02"));
        }
        cluster.assertRefused(send("controller.balanse", "off"), SqlState.UNDEFINED_OBJECT);
        cluster.assertRefused(
                cluster.client.alterSettings(AlterSettings.newBuilder()
                        .addReset("controller.balanse")
                        .build()),
                SqlState.UNDEFINED_OBJECT);

        assertThat(stored()).isEqualTo(Map.of("tablet.max_cursors", "50"));
    }

    @Test
    void ofTwoChangesAtOnceThatDoNotFitEachOtherOneIsRefused() {
        List<CompletableFuture<String>> both =
                List.of(send("sample.max_cursors", "500"), send("sample.max_queries", "200"));
        cluster.runUntil(() -> both.stream().allMatch(CompletableFuture::isDone));

        assertThat(both).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
        assertThat(stored()).hasSize(1);
    }

    @Test
    void aRepairThatIsAlmostDueCanBePutOffAndBroughtForward() {
        cluster.createTable("docs", 30);
        cluster.node("t1").crash();
        cluster.runSeconds(10);

        set("controller.repair_after", "1h");
        cluster.runSeconds(60);
        assertThat(cluster.listing("t1").getReplicas()).isPositive();

        set("controller.repair_after", "1min");
        cluster.runUntil(() -> cluster.listing("t1").getReplicas() == 0);
    }

    @Test
    void anOutageGetsThePatienceThatWasSet() {
        cluster.createTable("docs", 30);
        set("controller.outage_patience", "1min");
        List.of("t1", "t2", "t3").forEach(name -> cluster.node(name).crash());

        cluster.runSeconds(50);
        assertThat(cluster.listing("t1").getState()).isEqualTo("down");
        cluster.runSeconds(30);
        assertThat(cluster.listing("t1").getState()).isEqualTo("gone");
    }

    @Test
    void aTabletSplitsByTheNewSize() {
        onlyTablet().bytes = 100 << 20;
        assertSplitsOnlyAfter("controller.split_bytes", "64MB");
    }

    @Test
    void aTabletSplitsByTheNewLoad() {
        onlyTablet().writesPerSecond = 1_000;
        assertSplitsOnlyAfter("controller.split_writes_per_second", "900");
    }

    @Test
    void aHotTabletSplitsByTheNewPatience() {
        set("controller.split_patience", "1h");
        onlyTablet().writesPerSecond = 9_000;
        assertSplitsOnlyAfter("controller.split_patience", "0s");
    }

    @Test
    void loadMovesReplicasByTheNewPatience() {
        set("controller.balance_patience", "1d");
        cluster.createTable("docs", 45);
        cluster.runSeconds(10);
        int before = cluster.listing("t1").getReplicas();
        cluster.model.groups.values().stream()
                .filter(group -> group.tablet
                        .getVotersList()
                        .contains(cluster.node("t1").process.self()))
                .forEach(group -> group.writesPerSecond = 1_000);
        cluster.runSeconds(300);
        assertThat(cluster.listing("t1").getReplicas()).isEqualTo(before);

        set("controller.balance_patience", "1min");
        cluster.runSeconds(20);
        assertThat(cluster.listing("t1").getReplicas()).isLessThan(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aNewServerIsFilledOnlyWhileBalanceIsOnAndBySoManyCopiesAtOnce(int moves) {
        cluster.createTable("docs", 45);
        set("controller.balance", "off");
        set("controller.moves_per_server", Integer.toString(moves));
        VirtualCluster.Node added = cluster.start("new", NodeRole.TABLET);
        cluster.runSeconds(60);
        assertThat(cluster.listing("new").getReplicas()).isZero();

        Set<Long> movingIds = new HashSet<>();
        cluster.world.network().hold(packet -> {
            if (packet.message() instanceof SetReplicasRequest move
                    && move.getVotersList().contains(added.process.self())) {
                movingIds.add(move.getTabletId());
                return true;
            }
            return false;
        });
        set("controller.balance", "on");
        cluster.runUntil(() -> !movingIds.isEmpty());
        cluster.runSeconds(1);
        assertThat(movingIds).hasSize(moves);
    }

    private ModelTablets.Group onlyTablet() {
        cluster.createTable("docs", 1);
        ModelTablets.Group group = cluster.model.groups.values().iterator().next();
        group.splitKey = Key.of(500L).toByteString();
        return group;
    }

    private void assertSplitsOnlyAfter(String name, String value) {
        cluster.runSeconds(90);
        assertThat(cluster.tablets()).hasSize(1);
        set(name, value);
        cluster.runUntil(() -> cluster.tablets().size() == 2);
    }

    private Map<String, String> stored() {
        return cluster.await(cluster.gateway.agent.refreshCatalog()).state().getSettingsMap();
    }

    private static long backupPace(VirtualCluster.Node node) {
        return node.process.settings().get(LiveSettings.BACKUP_PACE);
    }

    private String set(String name, String value) {
        return cluster.await(send(name, value));
    }

    private CompletableFuture<String> send(String name, String value) {
        return cluster.client.alterSettings(
                AlterSettings.newBuilder().putSet(name, value).build());
    }
}
