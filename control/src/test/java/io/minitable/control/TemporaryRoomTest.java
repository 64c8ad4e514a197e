package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CreateView;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.TemporaryName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Any user may make temporary tables and views, which share the catalog with all else. */
class TemporaryRoomTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 3);

    @Test
    void theyLeaveRoomForLastingTables() {
        for (int bytes = 4 << 20; bytes > 100; bytes /= 2) {
            cluster.await(create(new TemporaryName(1, 1, "t" + bytes).toString(), bytes)
                    .exceptionally(_ -> ""));
        }

        assertThat(cluster.await(create("docs", 10_000))).isEmpty();
    }

    @Test
    void soDoViews() {
        fillWithViews(bytes -> new TemporaryName(1, 1, "v" + bytes).toString());

        assertThat(cluster.await(create("docs", 10_000))).isEmpty();
    }

    @Test
    void aUserCanBeLimitedHoweverFullTheCatalogIs() {
        cluster.await(
                cluster.client.createRole(SqlRole.newBuilder().setName("ada").build()));
        fillWithViews(bytes -> "v" + bytes);
        EditRole.Builder ada = EditRole.newBuilder().setName("ada");

        assertThatThrownBy(() -> cluster.await(cluster.client.editRole(
                        ada.clone().putSettings("app.note", "x".repeat(100)).build())))
                .hasMessageContaining("catalog would exceed");
        assertThat(cluster.await(cluster.client.editRole(ada.setConnectionLimit(0)
                        .putSettings("idle_in_transaction_session_timeout", "1s")
                        .putSettings("minitable.allow_large_scans", "off")
                        .build())))
                .isEmpty();
    }

    private void fillWithViews(IntFunction<String> names) {
        for (int bytes = 4 << 20; bytes > 0; bytes /= 2) {
            var view = ViewDescriptor.newBuilder().setName(names.apply(bytes)).setSql("x".repeat(bytes));
            cluster.await(cluster.client
                    .change(CatalogChange.newBuilder()
                            .setCreateView(CreateView.newBuilder().setView(view)))
                    .exceptionally(_ -> ""));
        }
    }

    private CompletableFuture<String> create(String name, int bytes) {
        TableSchema schema = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), padding(bytes)), "id");
        return cluster.client.createTable(name, schema, List.of(), List.of());
    }

    private static Column padding(int bytes) {
        return Column.of("pad" + bytes, ColumnType.TEXT).withDefaultValue("x".repeat(bytes));
    }
}
