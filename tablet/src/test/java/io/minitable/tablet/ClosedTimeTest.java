package io.minitable.tablet;

import static io.minitable.tablet.Requests.puts;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosedTimeTest {
    private final VirtualServers cluster = new VirtualServers(Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterLeaderWhoseClockIsBehindCommitsAboveIt(boolean afterPowerCut) {
        cluster.write(puts(0, 1, "a"));
        Server leader = cluster.leader(0);
        List<Server> servers = cluster.servers.subList(0, 3);
        servers.stream()
                .filter(server -> !server.equals(leader))
                .forEach(server -> server.process.setWallClockError(Duration.ofHours(-1)));
        long index = cluster.led(0).appliedIndex();
        cluster.world.runFor(Duration.ofSeconds(5));
        long closed = cluster.led(0).last();
        assertThat(cluster.led(0).appliedIndex()).isEqualTo(index);
        assertThat(closed - cluster.led(0).lastEntry()).isGreaterThan(4_000_000);

        leader.losePower();
        if (afterPowerCut) {
            servers.stream().filter(server -> !server.equals(leader)).forEach(Server::losePower);
            for (Server server : servers) {
                server.restart();
                server.process.setWallClockError(Duration.ofHours(-1));
            }
        }

        assertThat(cluster.write(puts(1, 2, "b")).getFirst()).isGreaterThan(closed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatIsCutOffClosesNothingThatItsSuccessorWrites(boolean stillHears) {
        cluster.write(puts(0, 1, "a"));
        cluster.servers.subList(0, 3).forEach(server -> cluster.awaitSameRows(0, server));
        cluster.until(() -> cluster.servers.stream().allMatch(server -> server.role.isHealthy()));
        Server old = cluster.leader(0);
        String address = old.node().getAddress();
        cluster.world
                .network()
                .hold(packet -> packet.from().equals(address)
                        || (!stillHears && packet.to().equals(address)));
        Predicate<Server> succeeds = server ->
                !server.equals(old) && !server.role.tablets().leading().isEmpty();
        cluster.until(() -> cluster.servers.stream().anyMatch(succeeds));
        Server successor = cluster.servers.stream().filter(succeeds).findFirst().orElseThrow();

        long timestamp = cluster.call(successor, TabletMethods.WRITE, cluster.next(puts(1, 2, "b")))
                .getCommitTimestamps(0);
        cluster.world.runFor(Duration.ofSeconds(3));

        assertThat(old.holding(0).last()).isLessThan(timestamp);
    }
}
