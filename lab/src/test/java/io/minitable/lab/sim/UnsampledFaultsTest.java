package io.minitable.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A column goes out of the samples and comes back while rows change. Every read of a shard is checked at the end. */
class UnsampledFaultsTest {

    private final SampleScene scene = new SampleScene(3, Map.of(), "30%", "100%");

    @Test
    void theChangeLogLeavesItOutOnceNoShardWantsIt() {
        scene.workload.addCommits();
        scene.churn();
        leaveOut(true);
        awaitShards();
        scene.runSeconds(1);
        long written = scene.put(1);

        LocalTablet tablet = requireNonNull(scene.leader(1)
                .tabletServer()
                .tablets()
                .find(scene.cluster.catalog().requireTable(SampleScene.TABLE).id(), Key.of(1L)));
        assertThat(tablet.changes(KeyRange.only(Key.of(1L)), HashBand.ALL, written - 1, written, 1 << 20)
                        .changes())
                .singleElement()
                .satisfies(change ->
                        assertThat(requireNonNull(change.after()).value()).containsExactly(0));

        leaveOut(false);
        awaitShards();
        scene.finish();
    }

    @Test
    void aShardThatWantsItBackIsNotFedFromALogThatLacksIt() {
        leaveOut(true);
        awaitShards();
        scene.churn();
        scene.runSeconds(1);

        // The leaders hear of the new shards, and can send them snapshots, before their logs have the column again.
        scene.network.hold(packet -> packet.method().name().startsWith("replication.tablet."));
        scene.world.runFor(Duration.ofMillis(100));
        var _ = alter(false);
        scene.world.runFor(Duration.ofMillis(700));
        scene.network.release();

        awaitShards();
        scene.finish();
    }

    @Test
    void theSamplesAnswerThroughChangesThatOvertakeEachOtherAndSplitsMergesAndRestarts() {
        scene.workload.addCommits();
        scene.churn();
        for (int round = 0; round < 6; round++) {
            leaveOut(round % 2 == 0);
            scene.world.runFor(Duration.ofMillis(300L * round));
            assertThat(scene.reading().isReady(scene.table().id(), Sample.ofRows(Rate.WHOLE)))
                    .isTrue();
            switch (round % 3) {
                case 0 -> scene.split(5);
                case 1 -> scene.merge(5);
                default -> scene.cluster.nodes(NodeRole.SAMPLE).getFirst().restart();
            }
        }
        awaitShards();
        scene.finish();
        assertThat(scene.count("sample.audit.mismatches")).isZero();
    }

    private void leaveOut(boolean isUnsampled) {
        scene.world.await(alter(isUnsampled));
    }

    private CompletableFuture<String> alter(boolean isUnsampled) {
        Catalog.Table table = scene.table();
        Column value = table.schema().columns().get(1).withUnsampled(isUnsampled);
        return scene.cluster.control().alterTable(table, table.schema().withColumn(1, value), List.of());
    }

    private void awaitShards() {
        scene.cluster.await("shards with the table's columns", () -> {
            Catalog.Table table = scene.table();
            return table.descriptor().getShardsList().stream()
                    .allMatch(shard -> !shard.getBuilding()
                            && Messages.unsampledCells(shard)
                                    .equals(table.schema().unsampledCells()));
        });
    }
}
