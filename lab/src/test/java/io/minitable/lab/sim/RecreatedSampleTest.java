package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;

import io.minitable.core.Rate;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The catalog changes twice while the entry that follows its first change is in flight. */
class RecreatedSampleTest {
    private final SampleScene scene = new SampleScene(1, Map.of(), "10%", "100%");

    @Test
    void aSampleThatIsDroppedAndMadeAgainDuringOneCommitBecomesFresh() {
        SimulatedNode leader = scene.leader(0);
        scene.network.hold(packet -> packet.method().name().startsWith("replication.tablet."));
        scene.world.await(scene.cluster.control().dropSample(TABLE, Rate.WHOLE));
        awaitATickWithTheCatalog(leader);
        scene.createSample("100%");
        awaitATickWithTheCatalog(leader);

        scene.finish();
    }

    private void awaitATickWithTheCatalog(SimulatedNode node) {
        long version = scene.cluster.catalog().version();
        scene.runUntil(() -> node.agent().catalog().version() >= version);
        scene.world.runFor(Duration.ofMillis(60));
    }
}
