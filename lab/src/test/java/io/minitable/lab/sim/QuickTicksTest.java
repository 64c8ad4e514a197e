package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tablet servers tick quickly while their tables are read, and each tick is cheap. */
class QuickTicksTest {
    private final SampleScene scene = new SampleScene(16, Map.of(), "50%", "100%");

    @Test
    void aTableThatIsReadHasYoungWatermarksForNoMoreSyncs() {
        scene.runSeconds(12);
        long unreadSyncs = syncsInTwoSeconds();
        var _ = scene.watermark();
        scene.runSeconds(1);

        assertThat(syncsInTwoSeconds()).isLessThan(unreadSyncs * 12 / 10);
        for (int read = 0; read < 200; read++) {
            assertThat(scene.ageMillis()).isLessThan(25);
        }
    }

    @Test
    void aTableThatNobodyReadsGoesBackToTheUsualTick() {
        var _ = scene.watermark();
        scene.runSeconds(1);
        int whileRead = deliveriesInASecond().size();
        scene.runSeconds(11);

        assertThat(deliveriesInASecond()).hasSizeBetween(whileRead / 5, whileRead / 3);
    }

    @Test
    void tabletsWithWritesStayInTheListAndSendOnlyTheirChanges() {
        scene.churn();
        scene.runSeconds(3);

        List<Delivery> deliveries = deliveriesInASecond();

        assertThat(deliveries).flatMap(Delivery::getSegmentsList).isEmpty();
        assertThat(deliveries)
                .flatMap(delivery -> delivery.getIdle().getStepsList())
                .anyMatch(step -> step.getBandsCount() > 0);
        scene.finish();
    }

    private List<Delivery> deliveriesInASecond() {
        List<Delivery> deliveries = new ArrayList<>();
        scene.network.observe(packet -> {
            if (packet.message() instanceof Delivery delivery) {
                deliveries.add(delivery);
            }
        });
        scene.runSeconds(1);
        return List.copyOf(deliveries);
    }

    private long syncsInTwoSeconds() {
        Timer syncs = scene.cluster
                .nodes(NodeRole.TABLET)
                .getFirst()
                .process()
                .meters()
                .get("minitable.replication.log.sync")
                .timer();
        long before = syncs.count();
        scene.runSeconds(2);
        return syncs.count() - before;
    }
}
