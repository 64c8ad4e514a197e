package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.Delivery;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tablets without writes send nothing of their own, and still keep the watermark moving. */
class IdleTabletsTest {
    private final SampleScene scene = new SampleScene(16, Map.of(), "50%", "100%");

    @Test
    void noMessageNamesAnIdleTablet() {
        scene.runSeconds(30);

        assertIdleAndFresh();
    }

    @Test
    void theyRestAgainAfterAWriteAndAfterASampleServerHasForgottenTheirList() {
        scene.runSeconds(30);
        long timestamp = scene.put(7);
        scene.runUntil(() -> scene.watermark() >= timestamp);
        SimulatedNode sample = scene.cluster.nodes(NodeRole.SAMPLE).getFirst();
        sample.crash();
        sample.revive();
        scene.runSeconds(10);

        assertIdleAndFresh();
    }

    private void assertIdleAndFresh() {
        List<Object> named = new ArrayList<>();
        scene.network.observe(packet -> {
            if (packet.message() instanceof GroupBatch batch
                    && packet.from().startsWith("t")
                    && !batch.getRaft().isEmpty()) {
                named.add(batch);
            } else if (packet.message() instanceof Delivery delivery) {
                named.addAll(delivery.getSegmentsList());
                named.addAll(delivery.getIdle().getListList());
            }
        });
        scene.runSeconds(5);

        assertThat(named).isEmpty();
        assertThat(scene.ageMillis()).isLessThan(150);
        scene.finish();
    }
}
