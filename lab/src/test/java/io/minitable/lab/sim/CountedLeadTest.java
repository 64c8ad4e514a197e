package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ClusterClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Ordered mutations take a microsecond each, so large batches carry a tablet past its clock. */
class CountedLeadTest {
    private static final int CLIENTS = 16;
    private static final int MUTATIONS = 2_000;

    @Test
    void orderedBatchesBreakNoClockAndAreNotAnsweredBeforeTheirTimestamps() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        ClusterClock clock = scene.leader(0).agent().clock();
        Catalog.Table described = scene.table();
        long watermark = scene.watermark();
        List<Write> batch = LongStream.range(-MUTATIONS, 0)
                .mapToObj(key -> new Write(Mutation.Kind.ERASE, Key.of(key), ByteString.EMPTY, 0))
                .toList();

        List<CompletableFuture<Long>> leads = new ArrayList<>();
        for (int client = 0; client < CLIENTS; client++) {
            Table table = MinitableClient.on(
                            scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS)
                    .table(described);
            leads.add(table.writeInOrder(batch)
                    .getLast()
                    .thenApply(result -> result.commitTimestamp() - clock.upperBoundMicros()));
        }
        List<Long> leadsMicros = scene.world.await(Futures.all(leads));
        scene.runSeconds(2);

        assertThat(scene.reading().maxAgeMicros(watermark))
                .as("the age of an earlier watermark")
                .isPresent();
        assertThat(leadsMicros).allMatch(lead -> lead <= 1_000);
        scene.finish();
    }
}
