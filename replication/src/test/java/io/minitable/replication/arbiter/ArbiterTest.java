package io.minitable.replication.arbiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Settings;
import io.minitable.protocol.ArbiterRequest;
import io.minitable.protocol.SpentTicket;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArbiterTest {
    private final World world = new World(1);
    private final MemoryDisk disk = new MemoryDisk();

    @Test
    void ticketsThatCouldNotBeReadCountWhenTheyCan() {
        assertThat(startAndSpend(1, 7)).isEqualTo(7);
        disk.makeUnreadable("arbiter", 0);
        assertThat(startAndSpend(2, 3)).isEqualTo(3);
        disk.list().forEach(disk::makeReadable);

        assertThat(startAndSpend(1, 1)).isEqualTo(7);
        assertThat(startAndSpend(2, 1)).isEqualTo(3);
    }

    /** Gives the node's highest ticket. */
    private long startAndSpend(long nodeId, long number) {
        Settings settings = new Settings(Map.of());
        VirtualProcess process = world.start("arbiter", settings);
        Arbiter.start(process, "test", disk);
        ArbiterRequest request = ArbiterRequest.newBuilder()
                .setSpend(SpentTicket.newBuilder().setNodeId(nodeId).setNumber(number))
                .build();
        SpentTicket highest = world.await(process.rpc()
                        .call(process.self().getAddress(), Arbiter.method("test"), request, Duration.ofSeconds(5)))
                .getHighest();
        process.crash();
        return highest.getNumber();
    }
}
