package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.protocol.NodeRole;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tablet moves to new servers. Its former ones are restored from before those existed, and reach only a client that has been idle since. */
class FormerServersTest {
    private static final long KEY = 40;

    private final SampleScene scene = new SampleScene(1, Map.of("controller.repair_after", "5min"), "100%");
    private final List<SimulatedNode> former = scene.replicas(KEY);
    private final SimulatedNode far = scene.cluster.add("far", NodeRole.SAMPLE);

    /** If the client is paused during the moves and the controllers then restart, no leader remembers those as news. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyNeitherAnswerItNorTakeItsWrites(boolean missesTheNews) {
        ClientOptions options = ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(15));
        MinitableClient client = MinitableClient.named("loader", far.process(), SimulatedCluster.CONTROLLERS, options);
        Table table = scene.world.await(client.tableAsync(SampleScene.TABLE));
        scene.world.await(table.put(List.of(KEY, 1L)));
        scene.runSeconds(3);
        Map<SimulatedNode, SimulatedNode.Backup> backups = new LinkedHashMap<>();
        former.forEach(node -> backups.put(node, node.backUp()));

        if (missesTheNews) {
            far.pause();
        }
        moveToNewServers();
        if (missesTheNews) {
            scene.cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
            scene.cluster.heal();
        }
        scene.runSeconds(10);

        former.forEach(SimulatedNode::crash);
        scene.cluster.cutOff(Stream.concat(former.stream(), Stream.of(far)).toList());
        backups.forEach(SimulatedNode::restore);
        scene.runSeconds(10);

        assertThatThrownBy(() -> scene.world.await(table.get(Key.of(KEY))))
                .hasMessageContaining("did not answer in time");
        assertThatThrownBy(() -> scene.world.await(table.put(List.of(KEY, 2L))))
                .hasMessageContaining("did not answer in time");
    }

    private void moveToNewServers() {
        for (SimulatedNode old : former) {
            SimulatedNode added = scene.cluster.add("new-" + old.name(), NodeRole.TABLET);
            scene.runSeconds(3);
            scene.world.await(scene.cluster
                    .control()
                    .moveTablet(scene.tablet(KEY).getRoute().getTabletId(), old.name(), added.name()));
        }
    }
}
