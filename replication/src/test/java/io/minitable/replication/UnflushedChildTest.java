package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a crash, a split's child that was never flushed has only its log, until its parent applies the split again. */
class UnflushedChildTest {
    private static final long CHILD = 2;
    private static final long OTHER = 3;

    private final TestGroups groups = new TestGroups(1, 3);
    private final World world = groups.world;
    private final List<TestNode> nodes = groups.nodes;
    private long written;

    private void splitAndWriteWithoutAFlush(int writes) {
        TestNode leader = groups.found(GROUP, 3);
        nodes.forEach(node -> node.store.flushes = false);
        world.await(leader.group(GROUP).propose(ByteString.copyFromUtf8("split " + CHILD)));
        written = groups.write(CHILD, writes);
    }

    @Test
    void itsLogIsKeptThoughTheDisksAreFull() {
        splitAndWriteWithoutAFlush(300);
        for (TestNode node : nodes) {
            node.disk.setFreeBytes(200L << 20);
            node.restart();
            node.store.backlogged = true;
        }
        world.runFor(Duration.ofSeconds(3));

        nodes.forEach(node -> node.store.backlogged = false);

        assertTheChildHasItsWrites();
    }

    @Test
    void itsLogMovesAlongWhileTheParentCannotCommit() {
        splitAndWriteWithoutAFlush(5);
        nodes.forEach(node -> world.network().isolate(node.self.getAddress()));
        nodes.forEach(TestNode::restart);

        for (TestNode node : nodes) {
            long busyGroup = OTHER + nodes.indexOf(node);
            groups.create(node, busyGroup, List.of(node));
            groups.write(busyGroup, 5000);
            assertThat(node.disk.list()).hasSizeLessThan(16);
        }

        assertThat(nodes).anyMatch(node -> node.store.state(CHILD).isEmpty());
        world.network().heal();
        assertTheChildHasItsWrites();
    }

    private void assertTheChildHasItsWrites() {
        assertThat(groups.write(CHILD, 1)).isGreaterThan(written);
        groups.awaitSettled(CHILD);
    }
}
