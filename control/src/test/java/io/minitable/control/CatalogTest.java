package io.minitable.control;

import static io.minitable.control.VirtualCluster.SCHEMA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.simulation.VirtualNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CatalogTest {
    private static final Rate TENTH = Rate.parse("0.1%");
    private static final Rate ONE = Rate.parse("1%");

    private final VirtualCluster cluster = new VirtualCluster(1, 3);
    private final ControlClient client = cluster.client;

    @Test
    void aNewTableHasStartedTabletsAndShardsOnTwoSampleServers() {
        List.of("s1", "s2", "s3").forEach(name -> cluster.start(name, NodeRole.SAMPLE));
        cluster.runSeconds(3);
        List<Key> keys = List.of(Key.of(20L), Key.of(10L), Key.of(20L));

        cluster.await(client.createTable("docs", SCHEMA, keys, List.of(Key.of(15L))));

        assertThat(cluster.tablets())
                .allMatch(tablet -> tablet.getRoute().getLeaderId() != 0)
                .extracting(tablet -> Key.from(tablet.getRoute().getKeys().getStart()))
                .containsExactly(Key.EMPTY, Key.of(10L), Key.of(20L));
        assertThat(cluster.table("docs").getShardsList()).hasSize(2).allMatch(shard -> shard.getReplicasCount() == 2);
    }

    @Test
    void aChangeReachesEveryNodeWithinMilliseconds() {
        cluster.createTable("docs", 1);
        cluster.runSeconds(2);

        cluster.await(client.createSample("docs", ONE));
        cluster.world.runFor(Duration.ofMillis(10));

        assertThat(cluster.nodes.values())
                .allMatch(node ->
                        node.agent.catalog().requireTable("docs").descriptor().getBandsCount() == 1);
    }

    @Test
    void noNameIsFreedWhileAGatewayMayNotHearOfIt() {
        cluster.createTable("docs", 1);
        cluster.await(client.addColumn("docs", Column.of("title", ColumnType.TEXT)));
        VirtualCluster.Node silent = cluster.start("silent", NodeRole.GATEWAY);
        cluster.runSeconds(3);
        silent.crash();
        cluster.runSeconds(5);

        cluster.assertRefused(client.rename("docs", "pages"), SqlState.NOT_IN_PREREQUISITE_STATE);
        cluster.assertRefused(dropColumn(1), SqlState.NOT_IN_PREREQUISITE_STATE);

        cluster.await(client.drainNode("silent"));
        assertThat(cluster.await(dropColumn(1))).contains("silent");
        assertThat(cluster.table("docs").getSchema().getColumns(1).getDropped()).isTrue();
    }

    @Test
    void aRenameDoesNotSucceedIfAGatewayFallsSilentDuringIt() {
        cluster.createTable("docs", 1);
        cluster.start("heard", NodeRole.GATEWAY);
        VirtualCluster.Node silent = cluster.start("silent", NodeRole.GATEWAY);
        cluster.runSeconds(3);
        silent.crash();

        cluster.assertRefused(client.rename("docs", "pages"), SqlState.OUTCOME_UNKNOWN);
        assertThat(cluster.table("pages").getName()).isEqualTo("pages");
    }

    @Test
    void droppingAColumnDoesNotSucceedUntilAMajorityOfEachTabletCanRefuseIt() {
        cluster.createTable("docs", 1);
        cluster.await(client.addColumn("docs", Column.of("title", ColumnType.TEXT)));
        cluster.await(client.addColumn("docs", Column.of("body", ColumnType.TEXT)));

        requireNonNull(cluster.nodes.get("t1")).crash();
        cluster.await(dropColumn(1));
        requireNonNull(cluster.nodes.get("t2")).crash();
        cluster.assertRefused(dropColumn(2), SqlState.OUTCOME_UNKNOWN);
    }

    private CompletableFuture<String> dropColumn(int position) {
        Catalog.Table docs = Catalog.Table.of(cluster.table("docs"));
        Column dropped = docs.schema().columns().get(position).asDropped(position);
        return client.alterTable(docs, docs.schema().withColumn(position, dropped), List.of());
    }

    @Test
    void mistakesGetPostgresqlsCodes() {
        cluster.createTable("docs", 1);

        cluster.assertRefused(client.createTable("docs", SCHEMA, List.of(), List.of()), SqlState.DUPLICATE_TABLE);
        cluster.assertRefused(client.dropTable("none"), SqlState.UNDEFINED_TABLE);
        cluster.assertRefused(client.dropSample("docs", ONE), SqlState.UNDEFINED_OBJECT);
        cluster.assertRefused(client.addColumn("docs", Column.of("id", ColumnType.TEXT)), SqlState.DUPLICATE_COLUMN);
        cluster.assertRefused(
                client.addColumn("docs", new Column("must", ColumnType.TEXT, true, null)), SqlState.NOT_NULL_VIOLATION);
    }

    @Test
    void aTableIsRefusedWhileItsTabletsCouldNotHaveThreeReplicas() {
        VirtualCluster small = new VirtualCluster(1, 2);

        small.assertRefused(
                small.client.createTable("docs", SCHEMA, List.of(), List.of()), SqlState.NOT_IN_PREREQUISITE_STATE);
    }

    @Test
    void aLargerRateAddsABandAndASmallerOneDoesNot() {
        cluster.createTable("docs", 1);
        List.of(TENTH, ONE, Rate.parse("0.5%"), ONE).forEach(rate -> cluster.await(client.createSample("docs", rate)));

        TableDescriptor table = cluster.table("docs");
        assertThat(table.getSampleRatesList()).containsExactly("0.1%", "0.5%", "1%");
        assertThat(table.getBandsList())
                .extracting(band -> Messages.band(band.getHashes()))
                .containsExactly(TENTH.hashes(), new HashBand(TENTH.lastHash() + 1, ONE.lastHash()));
    }

    @Test
    void aSampleThatIsMadeAgainGetsANewBandId() {
        cluster.createTable("docs", 1);
        cluster.await(client.createSample("docs", Rate.WHOLE));
        long first = cluster.table("docs").getBands(0).getId();

        cluster.await(client.dropSample("docs", Rate.WHOLE));
        assertThat(cluster.table("docs").getBandsList()).isEmpty();
        cluster.await(client.createSample("docs", Rate.WHOLE));

        assertThat(cluster.table("docs").getBands(0).getId()).isGreaterThan(first);
    }

    @Test
    void dropSealsEveryTabletBeforeItReturnsAndThenFreesTheReplicas() {
        cluster.createTable("docs", 4);

        cluster.await(client.dropTable("docs"));

        assertThat(cluster.model.groups.values()).hasSize(4).allMatch(group -> group.tablet.getSealed());
        cluster.runUntil(() -> cluster.model.servers.values().stream().allMatch(server -> server.replicas.isEmpty()));
    }

    @Test
    void aTruncatedTablesNewTabletsStartOnlyAfterTheOldOnesAreSealed() {
        cluster.createTable("docs", 2);
        cluster.await(client.createSample("docs", ONE));
        TableDescriptor old = cluster.table("docs");
        cluster.world.network().hold(packet -> packet.method().equals(TabletAdminMethods.SEAL));

        cluster.assertRefused(client.truncateTable("docs"), SqlState.OUTCOME_UNKNOWN);
        cluster.assertRefused(client.truncateTable("docs"), SqlState.OUTCOME_UNKNOWN);
        assertThat(cluster.model.groups).hasSize(2);

        cluster.world.network().release();
        cluster.runUntil(cluster::allReady);
        TableDescriptor table = cluster.table("docs");
        assertThat(cluster.tablets())
                .hasSize(2)
                .allMatch(tablet -> tablet.getRoute().getTableId() == table.getId());
        assertThat(table.getSampleRatesList()).containsExactly("1%");
        assertThat(table.getBands(0).getId()).isGreaterThan(old.getBands(0).getId());
    }

    @Test
    void changesAreMadeOnceThoughMessagesAreLostRepeatedAndLate() {
        cluster.createTable("warm", 1);
        cluster.world
                .network()
                .setConditions(
                        new VirtualNetwork.Conditions(Duration.ofMillis(5), 0.03, 0.3, 0.05, Duration.ofSeconds(2)));

        for (int round = 0; round < 10; round++) {
            cluster.await(client.createTable("docs", SCHEMA, List.of(), List.of()));
            cluster.await(client.addColumn("docs", Column.of("title", ColumnType.TEXT)));
            cluster.await(client.dropTable("docs"));
        }

        cluster.runSeconds(5);
        assertThat(cluster.gateway.agent.catalog().table("docs")).isEmpty();
        assertThat(cluster.model.groups).hasSize(11);
    }

    @Test
    void rolesAreCreatedAlteredAndDropped() {
        SqlRole ada =
                SqlRole.newBuilder().setName("ada").setScramVerifier("first").build();
        SqlRole altered = ada.toBuilder()
                .setKind(SqlRole.Kind.ADMIN)
                .setScramVerifier("second")
                .build();
        EditRole edit = EditRole.newBuilder()
                .setName("ada")
                .setKind(SqlRole.Kind.ADMIN)
                .setScramVerifier("second")
                .build();

        cluster.assertRefused(client.editRole(edit), SqlState.UNDEFINED_OBJECT);
        cluster.await(client.createRole(ada));
        cluster.assertRefused(client.createRole(ada), SqlState.DUPLICATE_OBJECT);
        cluster.await(client.editRole(edit));
        assertThat(cluster.gateway.agent.catalog().state().getRolesList()).containsExactly(altered);

        cluster.await(client.dropRole("ada"));
        assertThat(cluster.gateway.agent.catalog().state().getRolesList()).isEmpty();
    }
}
