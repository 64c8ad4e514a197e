package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.replication.disk.MemoryDisk;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that has lost its end, or all of itself, and shows no sign of it but the store beside it. */
class StoreAheadOfLogTest {
    private final TestGroups groups = new TestGroups(2, 3, Map.of());
    private final World world = groups.world;
    private final TestNode first = groups.nodes.getFirst();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneSuchLogIsFilledFromTheOthers(boolean emptied) {
        groups.found(GROUP, 3);
        long index = writeAndLose(List.of(first), emptied);
        groups.nodes.forEach(TestNode::restart);

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        groups.awaitSettled(GROUP);
        assertThat(first.group(GROUP).status().damaged()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGroupDoesNotGoOnFromAShorterLog(boolean emptied) {
        groups.found(GROUP, 3);
        groups.write(GROUP, 10);
        groups.awaitSettled(GROUP);
        first.crash();
        List<TestNode> later = groups.nodes.subList(1, 3);
        writeAndLose(later, emptied);
        for (int start = 0; start < 2; start++) {
            groups.nodes.forEach(TestNode::restart);
            world.runFor(Duration.ofSeconds(10));
            assertThat(groups.leader(GROUP)).isEmpty();
            assertThat(later).allMatch(node -> node.group(GROUP).status().damaged());
        }
    }

    @Test
    void aStoreThatCameFromASnapshotIsNotReplacedByAnOlderOne() {
        groups.found(GROUP, 1);
        groups.write(GROUP, 10);
        groups.move(GROUP, groups.nodes);
        groups.awaitSettled(GROUP);
        first.crash();
        List<TestNode> later = groups.nodes.subList(1, 3);
        long index = writeAndLose(later, true);
        groups.nodes.forEach(TestNode::restart);
        world.runFor(Duration.ofSeconds(10));

        assertThat(groups.leader(GROUP)).isEmpty();
        assertThat(later).allMatch(node -> node.store.state(GROUP).orElseThrow().index() == index);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aForceGoesOnFromTheStore(int voters) {
        groups.found(GROUP, voters);
        long index = writeAndLose(groups.nodes.subList(0, voters), false);
        groups.nodes.forEach(TestNode::restart);
        world.runFor(Duration.ofSeconds(10));
        assertThat(groups.leader(GROUP)).isEmpty();
        assertThat(first.group(GROUP).status().furthestIndex()).isEqualTo(index);

        world.await(first.group(GROUP).force());
        long forcedIndex = groups.write(GROUP, 1);
        first.restart();
        assertThat(groups.write(GROUP, 1)).isGreaterThan(forcedIndex);
    }

    @Test
    void aGroupDoesNotGoOnFromADeposedLeadersEntriesThatReachAsFar() {
        TestNode deposed = groups.found(GROUP, 3);
        TestNode ahead = groups.followers(GROUP).getFirst();
        TestNode forgetful = groups.followers(GROUP).getLast();
        groups.write(GROUP, 10);
        groups.awaitSettled(GROUP);
        TestNode.Backup older = forgetful.backUp();
        depose(deposed);
        long index = writeAndLose(List.of(ahead), false);
        forgetful.crash();

        forgetful.restore(older);
        ahead.start();
        deposed.start();
        world.runFor(Duration.ofSeconds(10));

        assertThat(groups.leader(GROUP)).isEmpty();
        assertThat(ahead.group(GROUP).status().lastTerm())
                .as("the term by which a force ranks it")
                .isGreaterThan(deposed.group(GROUP).status().lastTerm());
        world.await(ahead.group(GROUP).force());
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLogThatLostWhatHadReplacedItsOwnEntriesDoesNotApplyThose(boolean othersForget) {
        TestNode deposed = groups.found(GROUP, 3);
        List<TestNode> others = groups.followers(GROUP);
        groups.write(GROUP, 10);
        groups.awaitSettled(GROUP);
        List<TestNode.Backup> older = others.stream().map(TestNode::backUp).toList();
        depose(deposed);
        MemoryDisk deposedLog = deposed.disk.copy();
        groups.write(GROUP, 1);
        deposed.start();
        long index = writeAndLose(List.of(deposed), false);
        deposed.disk = deposedLog;

        if (othersForget) {
            others.forEach(node -> node.restore(older.get(others.indexOf(node))));
        }
        deposed.start();
        world.runFor(Duration.ofSeconds(10));

        if (othersForget) {
            assertThat(groups.leader(GROUP)).isEmpty();
            world.await(deposed.group(GROUP).force());
        }
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        groups.awaitSettled(GROUP);
    }

    @Test
    void aStoreOfALostHistoryGivesWayThoughItsLogIsFromBeforeTheyParted() {
        groups.found(GROUP, 3);
        groups.write(GROUP, 10);
        groups.awaitSettled(GROUP);
        TestNode.Backup mixed = goBackAndMix();

        first.restore(mixed);
        groups.await("it to give way", () -> first.count("parted") == 1);

        groups.write(GROUP, 1);
        groups.awaitSettled(GROUP);
    }

    @Test
    void aStoreIsRefusedBesideALogThatHasCommittedAnotherHistory() {
        groups.found(GROUP, 3);
        groups.write(GROUP, 10);
        groups.awaitSettled(GROUP);
        TestNode.Backup lost = goBackAndMix();

        assertThatThrownBy(() -> first.restore(new TestNode.Backup(first.self, first.disk, lost.flushed())))
                .hasMessageContaining("are of different histories");
    }

    /** Has all nodes go back and on. Gives the first one's log from before that, with its store from the history that was lost. */
    private TestNode.Backup goBackAndMix() {
        List<TestNode.Backup> older =
                groups.nodes.stream().map(TestNode::backUp).toList();
        writeAndLose(groups.nodes, false);
        TestNode.Backup mixed = new TestNode.Backup(first.self, older.getFirst().disk(), first.store.flushed);
        groups.history.forget(GROUP);
        groups.nodes.forEach(node -> node.restore(older.get(groups.nodes.indexOf(node))));
        groups.write(GROUP, 20);
        groups.awaitSettled(GROUP);
        return mixed;
    }

    /** Crashes the leader with many entries that nobody else has. */
    private void depose(TestNode leader) {
        world.network().isolate(leader.self.getAddress());
        for (int write = 0; write < 20; write++) {
            var _ = groups.propose(leader, GROUP);
        }
        world.runFor(Duration.ofMillis(50));
        leader.crash();
        world.network().heal();
    }

    /** Has the stores flush some writes, and then puts older logs in place, as a copy of a running node's folder may. */
    private long writeAndLose(List<TestNode> nodes, boolean emptied) {
        List<MemoryDisk> older = nodes.stream()
                .map(node -> emptied ? new MemoryDisk() : node.disk.copy())
                .toList();
        long index = groups.write(GROUP, 8);
        groups.awaitSettled(GROUP);
        nodes.forEach(node -> world.await(node.store.flush()));
        for (int node = 0; node < nodes.size(); node++) {
            nodes.get(node).crash();
            nodes.get(node).disk = older.get(node);
        }
        return index;
    }
}
