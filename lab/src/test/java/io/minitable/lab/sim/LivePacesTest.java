package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.NodeRole;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each kind of work is begun at a byte a second, so that it owes minutes of waiting, and must end soon after its pace is raised. */
class LivePacesTest {
    private SampleScene scene;
    private String pace;

    private void startCrawling(String name, Map<String, String> others) {
        pace = name;
        Map<String, String> settings = new HashMap<>(Map.of(
                name,
                "1",
                "tablet.forward_message_bytes",
                "400",
                "sample.retention",
                "1min",
                "controller.repair_after",
                "1h"));
        settings.putAll(others);
        scene = new SampleScene(1, settings, name.contains("snapshot") ? new String[0] : new String[] {"100%"});
    }

    private void assertEndsOnlyOnceRaised(BooleanSupplier hasEnded) {
        assertEndsOnlyOnceRaised(20, hasEnded);
    }

    private void assertEndsOnlyOnceRaised(int slowSeconds, BooleanSupplier hasEnded) {
        scene.runSeconds(slowSeconds);
        assertThat(hasEnded.getAsBoolean()).as("ended at a byte a second").isFalse();
        set(pace, "1GB");
        scene.runSeconds(8);
        assertThat(hasEnded.getAsBoolean()).as("ended at the new pace").isTrue();
    }

    private void set(String name, String value) {
        scene.world.await(scene.cluster
                .control()
                .alterSettings(AlterSettings.newBuilder().putSet(name, value).build()));
    }

    @Test
    void aBackfill() {
        startCrawling("tablet.forward_snapshot_bytes_per_second", Map.of());
        scene.createSample("100%");
        assertEndsOnlyOnceRaised(() -> scene.reading().isReady(scene.table().id(), Sample.ofRows(Rate.parse("100%"))));
    }

    @Test
    void aCatchUp() {
        startCrawling("tablet.forward_catch_up_bytes_per_second", Map.of());
        scene.cluster.nodes(NodeRole.SAMPLE).forEach(SimulatedNode::crash);
        LongStream.range(0, Workload.KEYS).forEach(scene::put);
        long last = scene.put(0);
        scene.runSeconds(5);
        scene.cluster.heal();
        assertEndsOnlyOnceRaised(() -> scene.watermark() >= last);
    }

    @Test
    void theMoveOfATablet() {
        startCrawling("tablet.transfer_bytes_per_second", Map.of());
        SimulatedNode target = scene.outsider(0);
        assertEndsOnlyOnceRaised(scene.cluster
                .control()
                .moveTablet(
                        scene.tablet(0).getRoute().getTabletId(),
                        scene.leader(0).name(),
                        target.name())::isDone);
        assertThat(scene.replicas(0)).contains(target);
    }

    @Test
    void theCopyOfAShard() {
        startCrawling("sample.copy_bytes_per_second", Map.of());
        scene.runSeconds(3);
        scene.cluster.add("s3", NodeRole.SAMPLE);
        scene.cluster.awaitHealthy();
        var _ = scene.cluster.control().drainNode("s1");
        // After 5 s the copy would be given up for a backfill.
        assertEndsOnlyOnceRaised(3, () -> scene.count("sample.copies") > 0);
    }

    @Test
    void anAudit() {
        startCrawling("sample.audit_bytes_per_second", Map.of());
        CompletableFuture<?> audit = scene.cluster.samples().audit(TABLE);
        assertEndsOnlyOnceRaised(audit::isDone);
        assertThat(audit).isCompleted();
    }

    @Test
    void aBackgroundAudit() {
        startCrawling("sample.background_audit_bytes_per_second", Map.of("sample.audit_interval", "5s"));
        assertEndsOnlyOnceRaised(() -> scene.count("sample.audit.rows") >= 2 * Workload.KEYS);
    }

    @Test
    void shardsMergeByTheNewSizeAndPatience() {
        scene = new SampleScene(4, Map.of("controller.shard_rows", "20", "controller.merge_patience", "1h"), "100%");
        scene.cluster.await("the splits", () -> scene.shards().size() == 4);

        set("controller.shard_rows", "1000");
        scene.runSeconds(30);
        assertThat(scene.shards()).hasSizeGreaterThan(1);

        set("controller.merge_patience", "1s");
        scene.cluster.await("the merges", () -> scene.shards().size() == 1);
        scene.finish();
    }
}
