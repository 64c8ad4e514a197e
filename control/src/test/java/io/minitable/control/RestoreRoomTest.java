package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.state.Restores;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import org.junit.jupiter.api.Test;

class RestoreRoomTest {
    @Test
    void aRestoredTableCountsOnceAgainstTheCatalogsLimit() {
        VirtualCluster cluster = new VirtualCluster(1, 3);
        SchemaDescriptor.Builder schema = Messages.of(VirtualCluster.SCHEMA).toBuilder();
        schema.getColumnsBuilder(0).setDefaultSql("1" + " ".repeat(1 << 20));
        FinishRestore.Builder finish = FinishRestore.newBuilder().setWhole(true);
        for (int table = 0; table < 5; table++) {
            String staged = Restores.STAGING_PREFIX + table;
            cluster.await(cluster.client.beginRestore(
                    CreateTable.newBuilder()
                            .setName(staged)
                            .setRestoringAs("t" + table)
                            .setSchema(schema)
                            .build(),
                    0));
            finish.addTableIds(cluster.table(staged).getId());
            finish.getDefinitionsBuilder()
                    .addTablesBuilder()
                    .setName("t" + table)
                    .setSchema(schema);
        }

        cluster.await(cluster.client.finishRestore(finish.build()));

        assertThat(cluster.gateway.agent.catalog().tables())
                .extracting(Catalog.Table::name)
                .containsExactly("t0", "t1", "t2", "t3", "t4");
    }
}
