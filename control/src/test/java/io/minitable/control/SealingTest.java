package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.state.Restores;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.CreateTabletRequest;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.simulation.VirtualNetwork;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nothing that ends a table succeeds, and its name is not taken again, while one of its tablets could take a write. */
class SealingTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 3);
    private final ControlClient client = cluster.client;
    private final VirtualNetwork network = cluster.world.network();

    @Test
    void aDropWaitsForTheTabletsThatATruncationLeftUnsealed() {
        cluster.createTable("docs", 1);
        network.hold(packet -> packet.method().equals(TabletAdminMethods.SEAL));
        CompletableFuture<String> truncation = client.truncateTable("docs");
        cluster.runSeconds(3);

        cluster.assertRefused(client.dropTable("docs"), SqlState.OUTCOME_UNKNOWN);
        cluster.assertRefused(truncation, SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void aRepeatedDropAndANewTableWaitToo() {
        cluster.createTable("docs", 1);
        cluster.createTable("next", 1);
        network.hold(packet -> packet.method().equals(TabletAdminMethods.SEAL));
        cluster.assertRefused(client.dropTable("docs"), SqlState.OUTCOME_UNKNOWN);

        cluster.assertRefused(client.dropTable("docs"), SqlState.OUTCOME_UNKNOWN);
        cluster.assertRefused(client.rename("next", "docs"), SqlState.NOT_IN_PREREQUISITE_STATE);
        cluster.assertRefused(
                client.createTable("docs", VirtualCluster.SCHEMA, List.of(), List.of()),
                SqlState.NOT_IN_PREREQUISITE_STATE);

        network.release();
        cluster.assertRefused(client.dropTable("docs"), SqlState.UNDEFINED_TABLE);
        cluster.createTable("docs", 1);
    }

    @Test
    void soDoesARestore() {
        cluster.createTable("docs", 1);
        String staged = Restores.STAGING_PREFIX + 0;
        SchemaDescriptor schema = Messages.of(VirtualCluster.SCHEMA);
        cluster.await(client.beginRestore(
                CreateTable.newBuilder()
                        .setName(staged)
                        .setRestoringAs("docs")
                        .setSchema(schema)
                        .build(),
                0));
        FinishRestore.Builder finish =
                FinishRestore.newBuilder().addTableIds(cluster.table(staged).getId());
        finish.getDefinitionsBuilder().addTablesBuilder().setName("docs").setSchema(schema);
        network.hold(packet -> packet.method().equals(TabletAdminMethods.SEAL));
        cluster.assertRefused(client.dropTable("docs"), SqlState.OUTCOME_UNKNOWN);

        cluster.assertRefused(client.finishRestore(finish.build()), SqlState.NOT_IN_PREREQUISITE_STATE);

        network.release();
        cluster.await(client.finishRestore(finish.build()));
        assertThat(cluster.table("docs").getId()).isEqualTo(finish.getTableIds(0));
    }

    /** Its neighbour could redirect a client to it. */
    @Test
    void aTabletWhoseStartIsNotKnownIsSealedToo() {
        network.hold(packet -> packet.message() instanceof CreateTabletRequest create
                && !create.getTablet().getKeys().getStart().isEmpty());
        cluster.await(client.createTable("docs", VirtualCluster.SCHEMA, List.of(Key.of(5L)), List.of()));
        CompletableFuture<String> drop = client.dropTable("docs");
        cluster.runSeconds(3);

        network.release();
        cluster.await(drop);

        assertThat(cluster.model.groups.values()).hasSize(2).allMatch(group -> group.tablet.getSealed());
    }
}
