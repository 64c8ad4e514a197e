package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.state.Restores;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Messages;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForgottenRestoreTest {
    private static final String STAGED = Restores.STAGING_PREFIX + 1;
    private static final String NAME = "restored";

    @Test
    void controllersThatGoBackToTheMiddleOfARestoreRecallItsSamples() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        scene.world.await(scene.cluster
                .control()
                .beginRestore(
                        CreateTable.newBuilder()
                                .setName(STAGED)
                                .setRestoringAs(NAME)
                                .setSchema(Messages.of(Workload.SCHEMA))
                                .build(),
                        0));
        scene.runSeconds(2);
        List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
        List<SimulatedNode.Backup> copies =
                controllers.stream().map(SimulatedNode::backUp).toList();
        FinishRestore.Builder finish = FinishRestore.newBuilder()
                .addTableIds(scene.cluster.catalog().requireTable(STAGED).id());
        finish.getDefinitionsBuilder()
                .addTablesBuilder()
                .setName(NAME)
                .setSchema(Messages.of(Workload.SCHEMA))
                .addSampleRates("10%");
        scene.world.await(scene.cluster.control().finishRestore(finish.build()));
        scene.runSeconds(2);

        controllers.forEach(SimulatedNode::crash);
        for (int i = 0; i < controllers.size(); i++) {
            controllers.get(i).restore(copies.get(i));
        }
        scene.runSeconds(20);

        assertThat(scene.cluster.catalog().requireTable(NAME).descriptor().getSampleRatesList())
                .containsExactly("10%");
        assertThat(scene.cluster.catalog().requireTable(NAME).descriptor().getRestoringAs())
                .as("the mark that keeps expiry and fences away")
                .isEmpty();
        scene.workload.awaitFresh(NAME);
    }
}
