package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.rpc.RestartNeeded;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Read errors on every replica at a start, with no byte harmed. */
class PassingReadErrorsTest {
    private static final long BUSY = 2;
    private static final int PAGE_BYTES = 4096;

    /** The nodes' logs differ in length by less. */
    private static final int SKEW_BYTES = 500;

    private final TestGroups groups = new TestGroups(2, 3, Map.of());
    private final World world = groups.world;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anEndThatReadsAtTheSecondTryIsNotCutOff(int voters) {
        groups.found(GROUP, voters);
        long index = groups.write(GROUP, 300);
        for (TestNode node : groups.nodes.subList(0, voters)) {
            node.crash();
            node.disk.failReads(file(node), 1 + Math.ceilDiv(size(node), PAGE_BYTES));
            node.start();
        }

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        assertThat(groups.nodes).allMatch(node -> node.disk.aside().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, PAGE_BYTES})
    void aPageThatFailedThroughSeveralStartsCountsAtTheNext(int offset) {
        groups.found(GROUP, 3);
        long index = groups.write(GROUP, 300);
        groups.nodes.forEach(node -> node.disk.makeUnreadable(file(node), offset));
        assertStoppedThroughRestarts();

        assertGoesOnOnceAllIsRead(index);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pagesThatHidTheEndOfAQuietGroupOrAllOfItCountAtTheNextStart(boolean all) {
        groups.found(BUSY, 3);
        groups.write(BUSY, 100);
        int start = size(groups.nodes.getFirst());
        groups.found(GROUP, 3);
        long index = groups.write(GROUP, all ? 3 : 200);
        hideTheEndFrom(all ? start : size(groups.nodes.getFirst()));
        assertStoppedThroughRestarts();

        assertGoesOnOnceAllIsRead(index);
    }

    @Test
    void anUnflushedChildWhoseRecordsWereAllHiddenIsNotMadeAnew() {
        TestNode leader = groups.found(BUSY, 3);
        groups.nodes.forEach(node -> node.store.flushes = false);
        groups.awaitSettled(BUSY);
        groups.nodes.forEach(node -> node.store.backlogged = true);
        var _ = leader.group(BUSY).propose(ByteString.copyFromUtf8("split " + GROUP));
        while (size(leader) < PAGE_BYTES + SKEW_BYTES * 2) {
            groups.nodes.forEach(node -> node.host.raiseFloor(world.nowNanos()));
            world.runFor(Duration.ofMillis(10));
        }
        groups.nodes.forEach(node -> node.store.backlogged = false);
        long index = groups.write(GROUP, 3);
        hideTheEndFrom(PAGE_BYTES + SKEW_BYTES);
        assertStoppedThroughRestarts();

        assertGoesOnOnceAllIsRead(index);
    }

    /** Makes all that was written from an offset on unreadable, after another group has written beyond it. */
    private void hideTheEndFrom(int start) {
        int end = size(groups.nodes.getFirst());
        groups.write(BUSY, 200);
        for (TestNode node : groups.nodes) {
            for (int offset = start - SKEW_BYTES; offset < end + SKEW_BYTES; offset++) {
                node.disk.makeUnreadable(file(node), offset);
            }
        }
    }

    @Test
    void aNodeWhoseDamageReadsAgainAsksForANewStart() {
        groups.found(GROUP, 3);
        groups.write(GROUP, 300);
        groups.nodes.forEach(node -> node.disk.makeUnreadable(file(node), PAGE_BYTES));
        assertStoppedThroughRestarts();
        TestNode node = groups.nodes.getFirst();
        node.disk.makeReadable(file(node));

        assertThatThrownBy(() -> world.runFor(TestGroups.PATIENCE)).hasRootCauseInstanceOf(RestartNeeded.class);
    }

    @Test
    void aDeposedLeadersEntriesThatFilledAHoleAreNotCommittedWhenItReadsAgain() {
        TestNode deposed = groups.found(GROUP, 3);
        TestNode damaged = groups.followers(GROUP).getFirst();
        TestNode sound = groups.followers(GROUP).getLast();
        groups.nodes.forEach(node -> node.store.flushes = false);
        groups.write(GROUP, 150);
        int offset = size(damaged);
        world.network().isolate(deposed.self.getAddress());
        for (int write = 0; write < 5; write++) {
            var _ = groups.propose(deposed, GROUP);
        }
        world.runFor(Duration.ofMillis(50));
        deposed.crash();
        world.network().heal();
        long index = groups.write(GROUP, 300);
        groups.nodes.forEach(TestNode::crash);
        damaged.disk.makeUnreadable(file(damaged), offset);
        damaged.start();
        deposed.start();
        world.runFor(Duration.ofSeconds(3));

        damaged.disk.makeReadable(file(damaged));
        damaged.restart();
        world.runFor(Duration.ofSeconds(3));
        sound.start();

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        groups.awaitSettled(GROUP);
    }

    @Test
    void aSecondHoleThatHidesTheRecordOfTheFirstLeavesTheReplicaDamaged() {
        TestNode deposed = groups.found(GROUP, 3);
        TestNode damaged = groups.followers(GROUP).getFirst();
        groups.nodes.forEach(node -> node.store.flushes = false);
        long sharedIndex = groups.write(GROUP, 400);
        deposed.crash();
        long index = groups.write(GROUP, 300);
        groups.nodes.forEach(TestNode::crash);
        int oldEnd = size(damaged);
        damaged.disk.makeUnreadable(file(damaged), PAGE_BYTES);
        damaged.disk.makeUnreadable(file(damaged), oldEnd - 2 * PAGE_BYTES);
        deposed.start();
        // It fetches what the deposed leader has, and goes on with its own entries up to the later page.
        damaged.start();
        groups.await(
                "the first page to be filled",
                () -> damaged.group(GROUP).status().lastIndex() > sharedIndex + 1);
        world.runFor(Duration.ofMillis(20));
        groups.nodes.forEach(TestNode::crash);
        damaged.disk.makeReadable(file(damaged));
        damaged.disk.makeUnreadable(file(damaged), oldEnd - SKEW_BYTES);
        damaged.disk.makeUnreadable(file(damaged), oldEnd + SKEW_BYTES);
        damaged.start();

        assertThat(damaged.group(GROUP).status().lastIndex()).isStrictlyBetween(sharedIndex, index);
        assertThat(damaged.group(GROUP).status().damaged()).isTrue();
    }

    @Test
    void aFileIsKeptWhileItsUnreadPageMayHoldWhatAReplicaLacks() {
        TestGroups small = new TestGroups(
                2, 3, Map.of("replication.segment_bytes", "16kb", "replication.retained_log_bytes", "16kb"));
        small.found(GROUP, 3);
        small.nodes.forEach(node -> node.store.flushes = false);
        long index = small.write(GROUP, 300);
        for (TestNode node : small.nodes) {
            node.disk.makeUnreadable(node.disk.list().getFirst(), 0);
            node.restart();
        }
        small.world.runFor(Duration.ofSeconds(10));

        for (TestNode node : small.nodes) {
            node.disk.list().forEach(node.disk::makeReadable);
            node.restart();
        }
        assertThat(small.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void thatFileGoesAsideWholeOnceTheLogNeedsItsRoom() {
        TestGroups small = new TestGroups(
                2,
                3,
                Map.of(
                        "replication.segment_bytes", "16kb",
                        "replication.retained_log_bytes", "16kb",
                        "replication.max_log_bytes", "512kb"));
        small.found(GROUP, 3);
        small.nodes.forEach(node -> node.store.flushes = false);
        small.write(GROUP, 300);
        TestNode watched = small.nodes.getFirst();
        String first = watched.disk.list().getFirst();
        ByteString whole = ByteString.copyFrom(watched.disk.read(first, 0, (int) watched.disk.size(first)));
        for (TestNode node : small.nodes) {
            node.disk.makeUnreadable(node.disk.list().getFirst(), 0);
            node.restart();
            node.store.flushes = true;
        }

        small.found(BUSY, 3);
        for (int round = 0; round < 500 && watched.disk.list().contains(first); round++) {
            small.write(BUSY, 50);
            small.world.runFor(Duration.ofSeconds(1));
        }

        assertThat(watched.disk.list()).doesNotContain(first);
        assertThat(watched.disk.aside().values()).anyMatch(kept -> kept.startsWith(whole));
    }

    private void assertStoppedThroughRestarts() {
        for (int start = 0; start < 2; start++) {
            groups.nodes.forEach(TestNode::restart);
            world.runFor(Duration.ofSeconds(10));
            assertThat(groups.leader(GROUP)).isEmpty();
        }
    }

    private void assertGoesOnOnceAllIsRead(long index) {
        groups.nodes.forEach(node -> node.disk.makeReadable(file(node)));
        groups.nodes.forEach(TestNode::restart);
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        groups.awaitSettled(GROUP);
        groups.nodes.forEach(TestNode::restart);
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index + 1);
    }

    private static int size(TestNode node) {
        return (int) node.disk.size(file(node));
    }

    private static String file(TestNode node) {
        List<String> files = node.disk.list();
        assertThat(files).hasSize(1);
        return files.getFirst();
    }
}
