package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.ControlClient;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.SqlRole;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A command is in doubt while the controllers go back in time. */
class ForgottenCommandTest {
    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");
    private final List<SimulatedNode> controllers = scene.cluster.nodes(NodeRole.CONTROLLER);

    @Test
    void itsGatewayGoesOnThoughTheyHaveForgottenTheCatalogThatItWasGivenUnder() {
        ControlClient gateway = scene.cluster.control();
        List<SimulatedNode.Backup> backups =
                controllers.stream().map(SimulatedNode::backUp).toList();
        scene.world.await(gateway.createRole(role("before")));
        scene.network.hold(packet -> packet.message() instanceof OperationRequest request
                && (request.hasWithdraw()
                        || request.getChangeCatalog().getCreateRole().getName().equals("doubtful")));
        CompletableFuture<String> doubtful = gateway.createRole(role("doubtful"));
        scene.runUntil(() -> scene.network.heldCount() > 0);
        doubtful.cancel(false);
        scene.world.await(scene.cluster.control().createRole(role("meanwhile")));
        scene.runSeconds(2);

        controllers.forEach(SimulatedNode::crash);
        controllers.forEach(node -> node.restore(backups.get(controllers.indexOf(node))));
        scene.network.loseHeld();
        scene.runSeconds(20);

        scene.world.await(gateway.createRole(role("after")));
        assertThat(scene.cluster.catalog().state().getRolesList())
                .extracting(SqlRole::getName)
                .containsExactlyInAnyOrder("before", "meanwhile", "after");
    }

    private static SqlRole role(String name) {
        return SqlRole.newBuilder().setName(name).build();
    }
}
