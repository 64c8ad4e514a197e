package io.minitable.query.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.WatermarkReply;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.scheduling.Requester;
import io.minitable.sql.tree.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampleVersionsTest {
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");

    @TempDir
    Path folder;

    @Test
    void shardsAreAskedForDigestsOnlyOnceTheUpgradeIsFinished() {
        KnownFields.requireAllowed(requestUnder(Build.CURRENT.oldest()), Build.CURRENT.oldest());

        assertThat(requestUnder(Build.NEWEST).getSubscription().getWantsDigests())
                .isTrue();
    }

    private SampleQueryRequest requestUnder(ClusterVersion version) {
        var asked = new CompletableFuture<SampleQueryRequest>();
        Rpc shard = Reflection.newProxy(Rpc.class, (_, _, arguments) -> {
            if (!(arguments[2] instanceof SampleQueryRequest query)) {
                return completedFuture(Empty.getDefaultInstance());
            }
            asked.complete(query);
            return completedFuture(QueryPage.newBuilder()
                    .setKeys(query.getKeys())
                    .setReadAt(query.getWatermark())
                    .build());
        });
        var meters = new SimpleMeterRegistry();
        var spools = new Spools(folder, new MemoryAccount(128 << 20), new Settings(Map.of()), meters);
        Shards shards = new SampleFetcher(shard, spools, meters).shards(viewUnder(version), new Cancellation());

        var _ = SampleVersions.of(new Table.Stored("t", 1, SCHEMA), shards);
        return asked.resultNow();
    }

    private static SampleView viewUnder(ClusterVersion version) {
        CatalogState.Builder catalog = CatalogState.newBuilder();
        catalog.getClusterVersionBuilder().setActive(version.number());
        catalog.addTablesBuilder()
                .setId(1)
                .setSchema(Messages.of(SCHEMA))
                .addShardsBuilder()
                .addReplicasBuilder()
                .setAddress("s1");
        WatermarkReply.Builder reply = WatermarkReply.newBuilder();
        reply.addTablesBuilder().setTableId(1);
        return new SampleView(
                new WatermarkReading(reply.build(), new Catalog(catalog.build()), null, Set.of()),
                1,
                System.nanoTime() + Duration.ofMinutes(1).toNanos(),
                Requester.UNKNOWN,
                Trace.NONE,
                new ShardWork(new ShardWork.Terms(true, Duration.ZERO, Duration.ZERO), new AtomicBoolean()),
                () -> {});
    }
}
