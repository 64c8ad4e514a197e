package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.SqlState;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Controllers are restored with their memory and date, and carry out more commands than the catalog lists gaps for before a
 * server of the lost history returns. Two worlds of one seed stand for the two histories.
 */
class LongAfterARestoreTest {
    private static final int MANY = 40;

    private final VirtualCluster lost = new VirtualCluster(1, 3);
    private final VirtualCluster restored = new VirtualCluster(1, 3);

    @BeforeEach
    void shareAPast() {
        lost.createTable("docs", 1);
        restored.createTable("docs", 1);
        assertThat(restored.table("docs")).isEqualTo(lost.table("docs"));
        restored.world.runFor(Duration.ofMillis(1));
    }

    @Test
    void aForgottenTableIsKeptAndCanBeRecoveredAndDropped() {
        lost.createTable("payroll", 1);
        long payroll = lost.table("payroll").getId();
        makeTables(restored, MANY);

        returnFromTheLostHistory(true);

        assertThat(replicasOf(payroll)).as("the forgotten table's replicas").isEqualTo(3);
        assertThat(kept()).extracting(KeptData::getName).containsExactly("payroll");
        restored.await(restored.client.recoverTable(payroll, "payroll"));
        restored.runUntil(restored::allReady);
        restored.await(restored.client.dropTable("payroll"));
        restored.runUntil(() -> replicasOf(payroll) == 0);
        assertThat(kept()).isEmpty();
    }

    @Test
    void itDoesNotTakeTheNameOfATableThatIsStillBeingDropped() {
        lost.createTable("payroll", 1);
        long payroll = lost.table("payroll").getId();
        returnFromTheLostHistory(true);
        restored.world.network().hold(packet -> packet.method().equals(TabletAdminMethods.SEAL));
        restored.assertRefused(restored.client.dropTable("docs"), SqlState.OUTCOME_UNKNOWN);

        restored.assertRefused(restored.client.recoverTable(payroll, "docs"), SqlState.NOT_IN_PREREQUISITE_STATE);

        restored.world.network().release();
        restored.await(restored.client.recoverTable(payroll, "docs"));
        assertThat(restored.table("docs").getId()).isEqualTo(payroll);
    }

    @Test
    void oneThatNoNodeRemembersIsKeptUntilItIsDiscarded() {
        lost.createTable("payroll", 1);
        long payroll = lost.table("payroll").getId();
        makeTables(restored, MANY);

        returnFromTheLostHistory(false);

        assertThat(replicasOf(payroll)).as("the forgotten table's replicas").isEqualTo(3);
        assertThat(kept()).extracting(KeptData::getTableId).containsExactly(payroll);
        restored.await(restored.client.discardTable(payroll));
        restored.runUntil(() -> replicasOf(payroll) == 0);
    }

    @Test
    void aTableThatIsDroppedUnderANameThatItHadLostIsKept() {
        long docs = lost.table("docs").getId();
        lost.await(lost.client.rename("docs", "archive"));
        restored.world.network().hold(packet -> packet.method().equals(TabletAdminMethods.SEAL));
        restored.assertRefused(restored.client.dropTable("docs"), SqlState.OUTCOME_UNKNOWN);

        returnFromTheLostHistory(true);

        assertThat(kept()).extracting(KeptData::getName).containsExactly("archive");
        restored.await(restored.client.recoverTable(docs, "archive"));
        restored.runUntil(restored::allReady);
        assertThat(replicasOf(docs)).isEqualTo(3);
    }

    @Test
    void aForgottenColumnComesBack() {
        lost.await(lost.client.addColumn("docs", Column.of("salary", ColumnType.BIGINT)));
        makeTables(restored, MANY);

        returnFromTheLostHistory(true);

        assertThat(restored.table("docs").getSchema().getColumnsList())
                .extracting(ColumnDescriptor::getName)
                .containsExactly("id", "salary");
    }

    @Test
    void aServerThatMerelyMissedManyCommandsDeletesWhatWasDropped() {
        long docs = restored.table("docs").getId();
        restored.start("t4", NodeRole.TABLET);
        restored.runSeconds(2);
        Node absent = restored.node(
                VirtualCluster.replicas(restored.tablets().getFirst()).getFirst());
        absent.crash();
        restored.runSeconds(10);
        restored.await(restored.client.dropTable("docs"));
        makeTables(restored, MANY);
        restored.controllers().forEach(Node::crash);
        restored.controllers().forEach(Node::restart);

        absent.restart();

        restored.runUntil(() -> replicasOf(docs) == 0);
        assertThat(kept()).isEmpty();
        assertThat(absent.agent.catalog().state().getRecalledVersionsList()).isEmpty();
    }

    @Test
    void aNewTableStaysInServiceHoweverLongTheLostHistoryWas() {
        for (int i = 0; i < MANY; i++) {
            lost.await(lost.client.truncateTable("docs"));
        }
        restored.createTable("clicks", 1);

        returnFromTheLostHistory(true);

        assertThat(kept())
                .as("the tables that are out of service")
                .extracting(KeptData::getName)
                .containsOnly("docs");
    }

    private static void makeTables(VirtualCluster cluster, int count) {
        for (int i = 0; i < count; i++) {
            cluster.createTable("table" + i, 1);
        }
    }

    /** The tablet servers start with the lost history's replicas, and perhaps with its catalog. */
    private void returnFromTheLostHistory(boolean remembersCatalog) {
        lost.runSeconds(2);
        lost.model.groups.forEach(restored.model.groups::putIfAbsent);
        for (String name : List.of("t1", "t2", "t3")) {
            Node server = restored.node(name);
            long id = server.process.self().getId();
            server.crash();
            restored.model.servers.get(id).replicas.addAll(lost.model.servers.get(id).replicas);
            if (remembersCatalog) {
                server.memory = lost.node(name).memory.copy();
            }
            server.restart();
        }
        restored.runSeconds(60);
    }

    private long replicasOf(long tableId) {
        return restored.model.servers.values().stream()
                .flatMap(server -> server.replicas.stream())
                .filter(tabletId -> restored.model.groups.get(tabletId).tablet.getTableId() == tableId)
                .count();
    }

    private List<KeptData> kept() {
        return restored.await(restored.client.listKeptData());
    }
}
