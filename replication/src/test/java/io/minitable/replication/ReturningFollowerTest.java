package io.minitable.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.replication.consensus.Message;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has missed 2,000 entries in each of its groups, whose leaders' disks take 10 ms for an average read. */
class ReturningFollowerTest {
    private static final int GROUPS = 12;

    private final TestGroups groups = new TestGroups(1, 3, Map.of());
    private final World world = groups.world;
    private final TestNode returning = groups.nodes.getLast();

    @BeforeEach
    void fallBehind() {
        groupIds().forEach(id -> groups.found(id, 3));
        groupIds().forEach(groups::awaitSettled);
        world.network().isolate(returning.self.getAddress());
        world.runFor(Duration.ofSeconds(5));
        for (int round = 0; round < 10; round++) {
            writeToEach(200);
        }
        groups.nodes.forEach(
                node -> node.process.setMaxWorkTime(name -> name.endsWith("log-read"), Duration.ofMillis(20)));
        world.network().heal();
    }

    @Test
    void itGetsThemInSlices() {
        Map<Long, Integer> entriesByTenthOfASecond = new HashMap<>();
        world.network()
                .tap(packet -> Packets.messages(packet, Message.Append.class)
                        .forEach(append -> entriesByTenthOfASecond.merge(
                                world.nowNanos() / 100_000_000,
                                append.message().entries().size(),
                                Integer::sum)));

        groupIds().forEach(groups::awaitSettled);

        assertThat(entriesByTenthOfASecond.values()).allMatch(entries -> entries < 4_000);
    }

    @Test
    void itCatchesUpThoughNewWritesComeFasterThanSlices() {
        for (int round = 0; round < 60; round++) {
            writeToEach(100);
        }

        assertThat(groupIds()).allMatch(id -> returning.group(id).status().appliedIndex() > 7_500);
    }

    private void writeToEach(int count) {
        groupIds().forEach(id -> {
            TestNode leader = groups.awaitLeader(id);
            for (int write = 0; write < count; write++) {
                var _ = groups.propose(leader, id);
            }
        });
        world.runFor(Duration.ofMillis(50));
    }

    private static LongStream groupIds() {
        return LongStream.rangeClosed(1, GROUPS);
    }
}
