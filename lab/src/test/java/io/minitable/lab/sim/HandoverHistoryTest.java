package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.Rate;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A shard that replaces others must reach as far back as they do in each sample, not only in the youngest. */
class HandoverHistoryTest {
    private static final Key MIDDLE = Key.of(20L);

    @Test
    void aSampleThatIsAddedDuringAMergeOfShardsCostsTheOlderOneNoHistory() {
        SampleScene scene = new SampleScene(1, Map.of("sample.retention", "40s"), "30%");
        scene.world.await(scene.cluster.samples().splitShard(TABLE, MIDDLE));
        scene.runSeconds(2);
        long before = scene.watermark();
        scene.runSeconds(2);

        var _ = scene.cluster.samples().mergeShard(scene.table(), MIDDLE);
        scene.runSeconds(3);
        scene.createSample("100%");
        scene.runSeconds(15);

        assertThat(scene.isReadable("30%", before)).isTrue();
        scene.runSeconds(40);
        assertThat(scene.shards()).hasSize(1);
    }

    @Test
    void norDoesAFirstSampleOfRowsCostOneBySiteAny() {
        SampleScene scene = new SampleScene(1, Map.of("sample.retention", "40s"), "30%");
        scene.workload.addSiteColumns(TABLE);
        scene.world.await(scene.cluster.control().createSample(TABLE, Rate.parse("50%"), "run"));
        scene.runSeconds(5);
        scene.world.await(scene.cluster.control().dropSample(TABLE, Rate.parse("30%")));
        scene.world.await(scene.cluster.control().splitTablet(TABLE, MIDDLE));
        scene.world.await(scene.cluster.samples().splitShard(TABLE, MIDDLE));
        scene.runSeconds(2);
        var bySite = scene.table().samples().getFirst();
        long before = scene.watermark();
        scene.runSeconds(2);

        var _ = scene.cluster.samples().mergeShard(scene.table(), MIDDLE);
        scene.runSeconds(3);
        scene.createSample("100%");
        scene.runSeconds(15);

        assertThat(scene.isReadable(bySite, before)).isTrue();
    }

    @Test
    void norDoesItUnderWrites() {
        SampleScene scene = new SampleScene(2, Map.of("sample.retention", "20s"), "30%");
        scene.world.await(scene.cluster.samples().splitShard(TABLE, MIDDLE));
        scene.churn();
        scene.runSeconds(20);
        long early = scene.watermark() - 5_000_000;
        CompletableFuture<String> merge = scene.cluster.samples().mergeShard(scene.table(), MIDDLE);
        scene.runSeconds(2);

        scene.createSample("100%");
        scene.runSeconds(8);

        assertThat(scene.isReadable("30%", early)).isTrue();
        scene.cluster.await("the merge", merge::isDone);
        scene.finish();
    }
}
