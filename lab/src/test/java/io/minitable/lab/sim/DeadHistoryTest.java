package io.minitable.lab.sim;

import static io.minitable.lab.sim.SampleScene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.protocol.NodeRole;
import io.minitable.tablet.api.LocalTablet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that once had some keys come back from old copies and elect a leader, while the keys live on elsewhere. */
class DeadHistoryTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "100%");
    private final List<SimulatedNode> samples = scene.cluster.nodes(NodeRole.SAMPLE);
    private final List<SimulatedNode> former = scene.replicas(KEY);
    private final List<SimulatedNode> present = List.of(
            scene.outsider(KEY), scene.cluster.add("t5", NodeRole.TABLET), scene.cluster.add("t6", NodeRole.TABLET));
    private final Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFormerServersOfATabletThatMovedFeedNoSample(boolean samplesMissTheMove) {
        if (samplesMissTheMove) {
            samples.forEach(SimulatedNode::pause);
        }
        backUp();
        moveAway(KEY);

        writeAndBringBackTheFormer();

        assertNothingIsLost();
    }

    @Test
    void theFormerServersOfATabletThatWasAbsorbedFeedNoSample() {
        scene.split(KEY);
        moveAway(0);
        backUp();
        scene.merge(KEY);

        writeAndBringBackTheFormer();

        assertNothingIsLost();
    }

    @Test
    void aParentFromBeforeItsSplitNeitherFeedsNorServesTheKeysOfItsChild() {
        backUp();
        scene.split(KEY);
        moveAway(KEY);

        writeAndBringBackTheFormer();

        assertThat(scene.tablet(0).getDetail()).contains("gone back in time");
        assertThat(former)
                .noneMatch(node -> Optional.ofNullable(
                                node.tabletServer().tablets().find(scene.table().id(), Key.of(KEY)))
                        .filter(LocalTablet::leading)
                        .isPresent());
        assertThat(samples).allMatch(sample -> sample.disks().samples().aside().isEmpty());
    }

    private void backUp() {
        scene.runSeconds(2);
        former.forEach(node -> backups.put(node, node.backUp()));
    }

    private void moveAway(long key) {
        for (int position = 0; position < former.size(); position++) {
            scene.runSeconds(2);
            scene.world.await(scene.cluster
                    .control()
                    .moveTablet(
                            scene.tablet(key).getRoute().getTabletId(),
                            former.get(position).name(),
                            present.get(position).name()));
        }
    }

    private void writeAndBringBackTheFormer() {
        scene.put(KEY);
        scene.runSeconds(3);
        present.forEach(SimulatedNode::pause);
        scene.runSeconds(1);
        long pausedAt = scene.cluster.operator().agent().clock().upperBoundMicros();

        former.forEach(SimulatedNode::crash);
        backups.forEach(SimulatedNode::restore);
        samples.forEach(SimulatedNode::revive);
        scene.runSeconds(10);

        assertThat(scene.watermark()).isLessThan(pausedAt);
        present.forEach(SimulatedNode::revive);
        scene.runSeconds(10);
    }

    private void assertNothingIsLost() {
        scene.workload.awaitFresh(TABLE);
        scene.finish();
        assertThat(scene.cluster.lostWrites()).isEmpty();
        assertThat(samples).allMatch(sample -> sample.disks().samples().aside().isEmpty());
    }
}
