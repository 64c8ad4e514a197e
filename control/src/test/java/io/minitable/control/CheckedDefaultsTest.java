package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.control.state.Restores;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import org.junit.jupiter.api.Test;

class CheckedDefaultsTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 3);

    private void define(String name, Catalog checked) {
        ViewDescriptor.Builder function = ViewDescriptor.newBuilder().setName(name + "(integer)");
        function.getFunctionBuilder().setName(name);
        cluster.await(cluster.client.createFunction(function.build(), false, checked));
    }

    @Test
    void aFunctionThatWasCheckedBeforeARestoreBeganTakesNoCallInItsDefaults() {
        Catalog before = cluster.gateway.agent.catalog();
        SchemaDescriptor.Builder schema = Messages.of(VirtualCluster.SCHEMA).toBuilder();
        schema.getColumnsBuilder(0).setDefaultSql("Price(1)");
        cluster.await(cluster.client.beginRestore(
                CreateTable.newBuilder()
                        .setName(Restores.STAGING_PREFIX + 0)
                        .setRestoringAs("t")
                        .setSchema(schema)
                        .build(),
                0));

        assertThatThrownBy(() -> define("price", before)).hasMessageContaining("restored meanwhile");

        define("other", before);
        define("price", cluster.gateway.agent.catalog());
        assertThat(cluster.gateway.agent.catalog().views().all()).hasSize(2);
    }
}
