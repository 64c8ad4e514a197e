package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Rate;
import io.minitable.protocol.SnapshotChunk;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A larger sample is complete on one replica, which then dies. */
class LoneBackfillTest {
    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "30%");

    @Test
    void theOlderSampleStaysFreshOnTheOtherReplica() {
        scene.network.hold(packet ->
                packet.message() instanceof SnapshotChunk && packet.to().equals("s2"));
        scene.createSample("100%");
        scene.cluster.await("the larger sample", this::isWholeReady);
        scene.churn();

        scene.cluster.node("s1").crash();
        scene.runSeconds(15);

        assertThat(scene.ageMillis()).isLessThan(1_000);
        assertThat(isWholeReady()).isFalse();
        scene.network.release();
        scene.cluster.await("the larger sample", this::isWholeReady);
        scene.finish();
    }

    private boolean isWholeReady() {
        return scene.reading().isReady(scene.table().id(), Rate.WHOLE);
    }
}
