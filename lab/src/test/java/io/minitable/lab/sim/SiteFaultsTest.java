package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.protocol.SnapshotChunk;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The failures that would most easily make a sample drift, staged on half of the sites of four keys each. */
class SiteFaultsTest {
    /** The first key of a sampled site, which no sample of rows up to 50% holds. */
    private static final long X = LongStream.iterate(4, key -> key + 4)
            .filter(key -> Key.of(key / 4).hash() >= 0 && Key.of(key).hash() < 0)
            .findFirst()
            .orElseThrow();

    @Test
    void aPutHeldWhileItsSiteIsSplitAndMovedDoesNotResurrectItsRow() {
        SampleScene scene = new SampleScene(1, Map.of(), "10%");
        sampleSites(scene);
        scene.workload.awaitFresh(TABLE);
        String oldLeader = scene.leader(X).name();
        scene.network.hold(packet -> packet.from().equals(oldLeader)
                && scene.deliveries.carries(
                        packet,
                        segment -> segment.getBandsList().stream().anyMatch(band -> band.getChangesCount() > 0)));
        scene.put(X);
        scene.runUntil(() -> scene.network.heldCount() >= 4);
        scene.split(X + 2);
        scene.moveOffLeader(X);
        scene.stopHolding();
        scene.delete(X);
        scene.runSeconds(5);
        long skipped = scene.count("sample.skipped.changes");

        scene.finish();

        assertThat(scene.count("sample.skipped.changes")).isGreaterThan(skipped);
    }

    @Test
    void pausedServersCatchUpInBothSamplingsFromTheChangeLog() {
        SampleScene scene = new SampleScene(3, Map.of(), "30%");
        sampleSites(scene);
        scene.workload.awaitFresh(TABLE);
        long installed = scene.count("sample.snapshot.rows");
        scene.churn();
        List.of("s1", "s2").forEach(name -> scene.cluster.node(name).pause());
        scene.runSeconds(30);
        scene.delete(X);

        scene.finish();

        assertThat(scene.count("forward.messages catch_up")).isPositive();
        assertThat(scene.count("sample.snapshot.rows")).isEqualTo(installed);
    }

    @Test
    void aStalledBackfillHoldsNoOtherSampleBackAndWritesBackNoOldRow() {
        SampleScene scene = new SampleScene(1, Map.of(), "10%");
        scene.network.hold(packet -> packet.message() instanceof SnapshotChunk);
        sampleSites(scene);
        scene.runUntil(() -> scene.network.heldCount() >= 2);
        scene.delete(X);
        long put = scene.put(X + 1);
        scene.runSeconds(3);

        assertThat(scene.watermark()).isGreaterThan(put);
        scene.finish();
    }

    @Test
    void aSiteThatOutgrowsItsShardIsSpreadOverSeveral() {
        SampleScene scene = new SampleScene(1, Map.of("controller.shard_rows", "3"));
        sampleSites(scene);
        scene.churn();
        scene.split(X + 2);

        scene.cluster.await(
                "a shard that starts within the site",
                () -> scene.shards().stream()
                        .anyMatch(shard -> !shard.getBuilding()
                                && Key.from(shard.getKeys().getStart()).equals(Key.of(X + 2))));
        scene.finish();
    }

    private static void sampleSites(SampleScene scene) {
        scene.workload.addSiteColumns(TABLE);
        scene.world.await(scene.cluster.control().createSample(TABLE, Rate.parse("50%"), "run"));
    }
}
