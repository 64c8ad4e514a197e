package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.ControlClient;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.SqlRole;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node gives a command as soon as it has started. */
class FirstCommandTest {
    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(world, Map.of(), 3, 2);

    @Test
    void itSucceedsThoughItIsAnsweredBeforeTheFirstHeartbeat() {
        cluster.awaitHealthy();
        world.network()
                .hold(packet -> packet.from().equals("g3") && packet.method().equals(ControlMethods.HEARTBEAT));
        SimulatedNode gateway = cluster.add("g3", NodeRole.GATEWAY);

        CompletableFuture<String> command = new ControlClient(gateway.process(), gateway.agent())
                .createRole(SqlRole.newBuilder().setName("ada").build());
        world.runFor(Duration.ofMillis(500));
        world.network().release();

        world.await(command);
        assertThat(gateway.agent().catalog().state().getRolesList()).hasSize(1);
    }
}
