package io.minitable.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Gate;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.DescribeTableResponse;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CommitGateTest {
    private static final TableDescriptor TABLE = TableDescriptor.newBuilder()
            .setId(1)
            .setName("t")
            .setSchema(Messages.of(TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id")))
            .build();

    private final World world = new World(1);
    private int clusterVersion = Gate.ATOMIC_COMMITS.since().number() - 1;

    @Test
    void commitsBeginWithTheUpgradeThoughTheTableWasOpenedBefore() {
        VirtualProcess controller = world.start("controller", Settings.defaults());
        controller
                .rpc()
                .serve(
                        RoutingMethods.DESCRIBE_TABLE,
                        _ -> completedFuture(DescribeTableResponse.newBuilder()
                                .setTable(TABLE)
                                .setClusterVersion(clusterVersion)
                                .build()));
        controller
                .rpc()
                .serve(
                        RoutingMethods.LOCATE,
                        _ -> CompletableFuture.failedFuture(SqlState.UNDEFINED_TABLE.error("it has no tablets")));
        MinitableClient client = MinitableClient.on(
                world.start("client", Settings.defaults()), List.of("controller"), ClientOptions.DEFAULTS);
        Table table = world.await(client.tableAsync("t"));
        List<TableWrite> writes = List.of(new TableWrite(table, Write.erase(table.key(1L))));

        assertFails(client::beginCommit, SqlState.FEATURE_NOT_SUPPORTED);
        assertFails(() -> world.await(client.commit(writes)), SqlState.FEATURE_NOT_SUPPORTED);

        clusterVersion++;
        assertFails(() -> world.await(client.commit(writes)), SqlState.UNDEFINED_TABLE);
        assertThat(client.hasAtomicCommits()).isTrue();
    }

    private static void assertFails(Runnable call, SqlState state) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(state));
    }
}
