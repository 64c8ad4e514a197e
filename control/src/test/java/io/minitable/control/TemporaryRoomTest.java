package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.rpc.cluster.TemporaryName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Any user may make temporary tables, which share the catalog with all else. */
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

    private CompletableFuture<String> create(String name, int bytes) {
        TableSchema schema = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), padding(bytes)), "id");
        return cluster.client.createTable(name, schema, List.of(), List.of());
    }

    private static Column padding(int bytes) {
        return Column.of("pad" + bytes, ColumnType.TEXT).withDefaultValue("x".repeat(bytes));
    }
}
