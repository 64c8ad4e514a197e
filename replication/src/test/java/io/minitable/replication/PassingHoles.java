package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.simulation.World;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * One seeded run: leaders are deposed with entries that never commit, and then the nodes start in any order, each time with other
 * pages unreadable. No byte is harmed, so the group has to go on with every write once all pages read.
 */
final class PassingHoles {
    private static final Map<String, String> SHORT_LOGS =
            Map.of("replication.segment_bytes", "16kb", "replication.retained_log_bytes", "16kb");

    private final TestGroups groups;
    private final World world;
    private final RandomGenerator random;
    private long acknowledged;

    PassingHoles(long seed) {
        groups = new TestGroups(seed, 3, seed % 2 == 0 ? Map.of() : SHORT_LOGS);
        world = groups.world;
        random = world.random();
    }

    void run() {
        groups.found(GROUP, 3);
        for (int round = 0; round < 3; round++) {
            groups.nodes.forEach(node -> node.store.flushes = random.nextBoolean());
            acknowledged = groups.write(GROUP, random.nextInt(1, 100));
            deposeTheLeader();
            for (int start = random.nextInt(1, 5); start > 0; start--) {
                stopAll();
                groups.nodes.stream().filter(_ -> random.nextInt(4) > 0).forEach(this::startWithHoles);
                world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 300 : 3000)));
                groups.leader(GROUP).ifPresent(this::proposeSome);
                world.runFor(Duration.ofMillis(random.nextInt(100)));
            }
            stopAll();
            groups.nodes.forEach(TestNode::start);
            assertThat(groups.write(GROUP, 1)).isGreaterThan(acknowledged);
            groups.awaitSettled(GROUP);
        }
    }

    private void deposeTheLeader() {
        TestNode leader = groups.awaitLeader(GROUP);
        world.network().isolate(leader.self.getAddress());
        proposeSome(leader);
        world.runFor(Duration.ofMillis(50));
        leader.kill();
        world.network().heal();
        acknowledged = groups.write(GROUP, random.nextInt(1, 200));
        world.runFor(Duration.ofMillis(random.nextInt(2000)));
    }

    private void proposeSome(TestNode leader) {
        for (int count = random.nextInt(150); count > 0; count--) {
            var _ = groups.propose(leader, GROUP).thenAccept(index -> acknowledged = Math.max(acknowledged, index));
        }
    }

    private void stopAll() {
        for (TestNode node : groups.nodes) {
            node.kill();
            node.disk.list().forEach(node.disk::makeReadable);
        }
    }

    private void startWithHoles(TestNode node) {
        for (String name : node.disk.list()) {
            int size = (int) node.disk.size(name);
            while (size > 0 && random.nextInt(5) < 2) {
                node.disk.makeUnreadable(name, random.nextInt(size));
            }
        }
        try {
            node.start();
        } catch (UncheckedIOException _) {
            // The last write cannot be read, so the node refuses to start.
            node.kill();
        }
    }
}
