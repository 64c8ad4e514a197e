package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Rate;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.cluster.WatermarkReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** At the automatic rate a read of the source has a watermark, which a table's first sample must not start below. */
class FirstSampleTest {
    private static final Rate RATE = Rate.parse("50%");

    private final SampleScene scene = new SampleScene(2, Map.of("controller.repair_after", "5min"));
    private final long tableId = scene.table().id();
    private final WatermarkReader reader = new WatermarkReader(
            scene.cluster.operator().process(), scene.cluster.operator().agent());

    @Test
    void aSampleThatIsCompleteOnlyUpToAnEarlierTimeIsNotReady() {
        scene.network.hold(packet -> packet.message() instanceof FrontierReport);
        scene.createSample("50%");
        scene.runSeconds(5);
        List<SimulatedNode> tabletServers = scene.cluster.nodes(NodeRole.TABLET);
        tabletServers.forEach(SimulatedNode::crash);
        scene.runSeconds(1);

        long readAt = readSource();
        scene.network.release();
        scene.runSeconds(3);
        assertThat(isReady()).isFalse();

        tabletServers.forEach(SimulatedNode::revive);
        scene.cluster.await("the sample", this::isReady);
        assertThat(scene.watermark()).isGreaterThanOrEqualTo(readAt);
    }

    @Test
    void readsOfTheSourceWithoutAPauseDoNotKeepItFromBecomingReady() {
        scene.createSample("50%");
        for (int read = 0; read < 5_000 && !isReady(); read++) {
            var _ = readSource();
        }
        assertThat(isReady()).isTrue();
    }

    private boolean isReady() {
        return scene.reading().isReady(tableId, RATE);
    }

    /** Does what a gateway does before it answers from the source, and gives that answer's watermark. */
    private long readSource() {
        long now = scene.cluster.operator().agent().clock().lowerBoundMicros();
        assertThat(scene.world
                        .await(reader.readAtLeast(List.of(tableId), now, Duration.ofSeconds(2)))
                        .hasReached(tableId, now))
                .isTrue();
        return now;
    }
}
