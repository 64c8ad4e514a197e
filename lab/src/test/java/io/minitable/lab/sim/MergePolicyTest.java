package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Key;
import io.minitable.protocol.ShardDescriptor;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When tablets and shards merge by themselves, and when they must not. */
class MergePolicyTest {
    @Test
    void whatSplitBySizeMergesOnceItIsEmptiedButAnOperatorsBoundariesStay() {
        SampleScene scene = new SampleScene(
                2,
                Map.of(
                        "controller.split_bytes",
                        "400",
                        "controller.shard_rows",
                        "12",
                        "controller.merge_patience",
                        "2s"),
                "100%");
        scene.split(50);
        scene.world.await(scene.cluster.samples().splitShard(TABLE, Key.of(50L)));
        scene.cluster.await(
                "many splits",
                () -> scene.cluster.tablets().size() > 6 && scene.shards().size() > 5);

        LongStream.range(0, Workload.KEYS).forEach(scene::delete);

        scene.cluster.await(
                "the merges",
                () -> scene.cluster.tablets().size() == 3 && scene.shards().size() == 2);
        scene.runSeconds(30);
        assertThat(scene.cluster.tablets())
                .map(tablet -> Key.from(tablet.getRoute().getKeys().getStart()))
                .containsExactly(Key.EMPTY, Key.of(32L), Key.of(50L));
        assertThat(scene.shards())
                .map(shard -> Key.from(shard.getKeys().getStart()))
                .containsExactly(Key.EMPTY, Key.of(50L));
        scene.finish();
    }

    @Test
    void aTableOfSteadySizeNeitherMergesNorSplitsOnceItHasSettled() {
        SampleScene scene = new SampleScene(
                1,
                Map.of(
                        "controller.split_bytes",
                        "600",
                        "controller.shard_rows",
                        "12",
                        "controller.merge_patience",
                        "1s"),
                "100%");
        scene.runSeconds(60);
        List<Long> tabletIds = tabletIds(scene);
        List<ShardDescriptor> shards = scene.shards();

        for (int round = 0; round < 10; round++) {
            LongStream.range(0, Workload.KEYS).forEach(scene::put);
            scene.runSeconds(5);
        }

        assertThat(tabletIds(scene)).hasSizeGreaterThan(3).isEqualTo(tabletIds);
        assertThat(scene.shards()).hasSizeGreaterThan(3).isEqualTo(shards);
    }

    @Test
    void anOperatorMergesATabletThatIsTooLargeForOneEntryAndAShard() {
        SampleScene scene = new SampleScene(2, Map.of("tablet.merge_bytes", "400"), "100%");
        scene.world.await(scene.cluster.samples().splitShard(TABLE, Key.of(20L)));
        scene.churn();

        scene.merge(40);
        scene.world.await(scene.cluster.samples().mergeShard(scene.table(), Key.of(40L)));

        assertThat(scene.cluster.tablets()).hasSize(1);
        assertThat(scene.shards()).hasSize(1);
        assertThat(scene.count("tablet.merges")).isGreaterThan(1);
        scene.finish();
    }

    @Test
    void aMergeThatWouldSplitAgainIsRefused() {
        SampleScene scene = new SampleScene(2, Map.of("controller.split_bytes", "2kb"), "100%");
        scene.runSeconds(10);

        assertThatThrownBy(() -> scene.merge(40)).hasMessageContaining("split again");
    }

    private static List<Long> tabletIds(SampleScene scene) {
        return scene.cluster.tablets().stream()
                .map(tablet -> tablet.getRoute().getTabletId())
                .toList();
    }
}
