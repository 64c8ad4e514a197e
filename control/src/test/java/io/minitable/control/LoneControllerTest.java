package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.VirtualCluster.Node;
import io.minitable.control.agent.CopyCheck;
import io.minitable.control.agent.NodeAgent;
import io.minitable.control.agent.NodeMemory;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.SqlRole;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster with one controller, whose machine is to be retired. */
class LoneControllerTest {
    private final World world = new World(1);
    private final Node first = new Node("c1", NodeRole.CONTROLLER, "c1");
    private final Node gateway = new Node("gateway", NodeRole.GATEWAY, "c1");

    private final class Node {
        private final NodeRole role;
        private final NodeMemory memory = new NodeMemory.OnHeap();
        private final MemoryDisk disk = new MemoryDisk();
        private VirtualProcess process;
        private NodeAgent agent;

        Node(String name, NodeRole role, String... join) {
            this.role = role;
            run(world.start(name, new Settings(Map.of())), join);
        }

        void restart(String... join) {
            process.crash();
            run(world.start(process.self(), new Settings(Map.of())), join);
        }

        private void run(VirtualProcess started, String... join) {
            process = started;
            agent = NodeAgent.start(process, List.of(join), List.of(role), memory);
            if (role == NodeRole.CONTROLLER) {
                var _ = ControllerRole.start(process, agent, disk);
            }
            world.runFor(Duration.ofSeconds(10));
        }
    }

    @BeforeEach
    void fillTheCatalog() {
        world.await(client().createRole(SqlRole.newBuilder().setName("ann").build()));
    }

    @Test
    void itBecomesOneOfThreeAndIsThenReplaced() {
        String[] three = {"c1", "c2", "c3"};
        first.restart(three);
        Node second = new Node("c2", NodeRole.CONTROLLER, three);
        Node third = new Node("c3", NodeRole.CONTROLLER, three);
        String[] later = {"c2", "c3", "c4"};
        var _ = new Node("c4", NodeRole.CONTROLLER, later);
        List.of(second, third, gateway).forEach(node -> node.restart(later));

        retireTheFirst();
    }

    @Test
    void anotherTakesItsPlace() {
        var _ = new Node("c2", NodeRole.CONTROLLER, "c1", "c2", "c3");

        retireTheFirst();
    }

    @Test
    void itIsNotSafeToStopWhileAGatewayKnowsNoOther() {
        String[] three = {"c1", "c2", "c3"};
        first.restart(three);
        var _ = new Node("c2", NodeRole.CONTROLLER, three);
        var _ = new Node("c3", NodeRole.CONTROLLER, three);
        Optional<String> objection = world.await(new CopyCheck(first.process, first.agent).objectionToStopping());

        first.process.crash();
        world.runFor(Duration.ofSeconds(20));

        boolean served = world.await(gateway.agent.refreshCatalog().handle((_, failure) -> failure == null));
        assertThat(objection.isPresent() || served)
                .as("an objection, or a catalog")
                .isTrue();
    }

    private void retireTheFirst() {
        world.await(client().drainNode("c1"));
        first.process.crash();

        assertThat(world.await(gateway.agent.refreshCatalog()).state().getRolesList())
                .extracting(SqlRole::getName)
                .containsExactly("ann");
    }

    private ControlClient client() {
        return new ControlClient(gateway.process, gateway.agent);
    }
}
