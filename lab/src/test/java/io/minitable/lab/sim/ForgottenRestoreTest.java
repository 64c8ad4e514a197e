package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.ControlClient;
import io.minitable.control.state.Restores;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.TemporaryName;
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
        Runnable goBack = copyTheControllers(scene);
        FinishRestore.Builder finish = FinishRestore.newBuilder()
                .addTableIds(scene.cluster.catalog().requireTable(STAGED).id());
        finish.getDefinitionsBuilder()
                .addTablesBuilder()
                .setName(NAME)
                .setSchema(Messages.of(Workload.SCHEMA))
                .addSampleRates("10%");
        scene.world.await(scene.cluster.control().finishRestore(finish.build()));

        goBack.run();

        assertThat(scene.cluster.catalog().requireTable(NAME).descriptor().getSampleRatesList())
                .containsExactly("10%");
        assertThat(scene.cluster.catalog().requireTable(NAME).descriptor().getRestoringAs())
                .as("the mark that keeps expiry and fences away")
                .isEmpty();
        scene.workload.awaitFresh(NAME);
    }

    @Test
    void thoseThatGoBackToTheMiddleOfAReloadRecallThatItsTableIsInService() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        String successor = new TemporaryName(1, 1, SampleScene.TABLE).toString();
        ControlClient reload = scene.cluster.control().meaning(scene.table());
        scene.world.await(reload.createLike(SampleScene.TABLE, successor));
        long successorId = scene.cluster.catalog().requireTable(successor).id();
        Runnable goBack = copyTheControllers(scene);
        BlockChange.Builder swap = BlockChange.newBuilder()
                .addMeantTables(ControlClient.meant(scene.table()))
                .addErasedIds(scene.table().id());
        swap.addStepsBuilder().setTruncateTable(SampleScene.TABLE).setSuccessorId(successorId);
        scene.world.await(scene.cluster.control().changeBlock(swap.build()));
        TableDescriptor reloaded = scene.table().descriptor();

        goBack.run();

        TableDescriptor recalled = scene.table().descriptor();
        assertThat(recalled.getId()).isEqualTo(successorId);
        assertThat(recalled.getSucceedsId())
                .as("the mark that keeps a block from pinning it")
                .isZero();
        assertThat(recalled.getRenamedMicros()).isEqualTo(reloaded.getRenamedMicros());
    }

    @Test
    void soIsOneThatWasForgottenWholeAndIsRecovered() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        Runnable goBack = copyTheControllers(scene);
        String successor = new TemporaryName(1, 1, SampleScene.TABLE).toString();
        scene.world.await(scene.cluster.control().meaning(scene.table()).createLike(SampleScene.TABLE, successor));
        long successorId = scene.cluster.catalog().requireTable(successor).id();
        goBack.run();

        scene.world.await(scene.cluster.control().recoverTable(successorId, NAME));

        assertThat(scene.cluster.catalog().requireTable(NAME).descriptor().getSucceedsId())
                .isZero();
    }

    @Test
    void theTimesOfRenamesAreRecalledWithTheNames() {
        SampleScene scene = new SampleScene(1, Map.of(), "100%");
        Runnable goBack = copyTheControllers(scene);
        TableSchema after =
                Workload.SCHEMA.withColumn(1, Workload.SCHEMA.columns().get(1).withName("amount"));
        scene.world.await(scene.cluster.control().alterTable(scene.table(), after, List.of()));
        scene.world.await(scene.cluster.control().rename(SampleScene.TABLE, NAME));
        TableDescriptor renamed = scene.cluster.catalog().requireTable(NAME).descriptor();

        goBack.run();

        TableDescriptor recalled = scene.cluster.catalog().requireTable(NAME).descriptor();
        assertThat(recalled.getRenamedMicros()).isPositive().isEqualTo(renamed.getRenamedMicros());
        assertThat(recalled.getColumnsRenamedMicrosMap())
                .containsOnlyKeys(1)
                .isEqualTo(renamed.getColumnsRenamedMicrosMap());
    }

    /** Gives what takes them back to the copies. */
    private static Runnable copyTheControllers(SampleScene scene) {
        scene.runSeconds(2);
        List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);
        List<SimulatedNode.Backup> copies =
                controllers.stream().map(SimulatedNode::backUp).toList();
        return () -> {
            scene.runSeconds(2);
            controllers.forEach(SimulatedNode::crash);
            for (int i = 0; i < controllers.size(); i++) {
                controllers.get(i).restore(copies.get(i));
            }
            scene.runSeconds(20);
        };
    }
}
