package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.Futures;
import io.minitable.rpc.NotLeaderException;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicatedGroupTest {
    private final TestGroups groups = new TestGroups(1, 5);
    private final World world = groups.world;
    private final List<TestNode> nodes = groups.nodes;

    @Test
    void aGroupOfOneKeepsItsWritesThroughACrash() {
        groups.found(GROUP, 1);
        long index = groups.write(GROUP, 300);
        nodes.getFirst().restart();
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void aFollowerNamesTheLeader() {
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        assertThatThrownBy(
                        () -> world.await(groups.propose(groups.followers(GROUP).getFirst(), GROUP)))
                .isInstanceOfSatisfying(
                        NotLeaderException.class,
                        refusal -> assertThat(refusal.leaderAddress()).isEqualTo(leader.self.getAddress()));
    }

    @Test
    void writesResumeWellWithinTwoVirtualSecondsOfTheLeadersDeath() {
        TestNode leader = groups.found(GROUP, 3);
        groups.write(GROUP, 10);
        leader.crash();
        long startNanos = world.nowNanos();
        groups.write(GROUP, 1);
        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(1500));
    }

    @Test
    void aLeaderThatIsCutOffConfirmsNoReadAndNoWrite() {
        TestNode leader = groups.found(GROUP, 3);
        world.network().isolate(leader.self.getAddress());
        CompletableFuture<Long> write = groups.propose(leader, GROUP);
        assertThatThrownBy(() -> world.await(leader.group(GROUP).readBarrier())).isInstanceOf(NotLeaderException.class);
        assertThatThrownBy(() -> world.await(write))
                .matches(failure -> MinitableException.from(failure).is(SqlState.OUTCOME_UNKNOWN));
    }

    @Test
    void aLeaderWhoseDiskHangsHandsOver() {
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        leader.process.setMaxWorkTime(Duration.ofHours(1));
        var _ = groups.propose(leader, GROUP);
        world.runFor(Duration.ofSeconds(1));
        assertThat(groups.awaitLeader(GROUP)).isNotEqualTo(leader);
        assertThat(groups.write(GROUP, 1)).isPositive();
    }

    @Test
    void aLeaderWhoseDiskIsFullHandsOver() {
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        leader.disk.setFreeBytes(1000);
        groups.await("the full disk to be seen", leader.host::isDiskFull);
        world.runFor(Duration.ofSeconds(1));
        assertThat(groups.awaitLeader(GROUP)).isNotEqualTo(leader);
        assertThat(groups.write(GROUP, 1)).isPositive();
        assertThat(leader.group(GROUP).status().caughtUp()).isFalse();

        leader.disk.setFreeBytes(Long.MAX_VALUE);
        groups.awaitSettled(GROUP);
    }

    @Test
    void aLeaderStaysAndServesReadsWhenEveryDiskFillsUp() {
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        for (long freeBytes : List.of(200L << 20, 1000L)) {
            nodes.forEach(node -> node.disk.setFreeBytes(freeBytes));
            world.runFor(Duration.ofSeconds(3));
        }
        assertThat(groups.leader(GROUP)).contains(leader);
        world.await(leader.group(GROUP).readBarrier());
    }

    @Test
    void leadershipIsHandedOver() {
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        TestNode target = groups.followers(GROUP).getLast();
        leader.group(GROUP).transferLeadership(target.self);
        world.runFor(Duration.ofMillis(50));
        assertThat(groups.leader(GROUP)).contains(target);
    }

    @Test
    void writesDoNotWaitForASuccessorThatIsBehind() {
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        TestNode target = groups.followers(GROUP).getLast();
        target.process.hangWorkers(_ -> true);
        for (int write = 0; write < 30; write++) {
            if (write >= 7) {
                leader.group(GROUP).transferLeadership(target.self);
            }
            var written = leader.group(GROUP).propose(ByteString.copyFromUtf8("write " + write));
            world.runFor(Duration.ofMillis(50));
            assertThat(written).isCompleted();
        }
    }

    @Test
    void aSplitsChildElectsWithoutWaitingForATimeout() {
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        world.await(leader.group(GROUP).propose(ByteString.copyFromUtf8("split 2")));
        world.runFor(Duration.ofMillis(30));
        assertThat(groups.leader(2)).contains(leader);
    }

    @Test
    void aChildThatWasNeverFlushedKeepsItsWritesWhenAllNodesCrash() {
        TestNode leader = groups.found(GROUP, 3);
        world.await(leader.group(GROUP).propose(ByteString.copyFromUtf8("split 2")));
        long index = groups.write(2, 5);
        assertThat(leader.store.flushed).doesNotContainKey(2L);
        nodes.forEach(TestNode::restart);
        assertThat(groups.write(2, 1)).isGreaterThan(index);
        groups.awaitSettled(2);
    }

    @Test
    void aGroupGrowsMovesAwayFromItsLeaderComesBackAndShrinks() {
        groups.found(GROUP, 1);
        for (List<TestNode> voters :
                List.of(nodes.subList(0, 3), nodes.subList(2, 5), nodes.subList(0, 3), nodes.subList(4, 5))) {
            groups.write(GROUP, 20);
            groups.move(GROUP, voters);
            groups.awaitSettled(GROUP);
            assertThat(nodes.stream().filter(node -> node.store.state(GROUP).isPresent()))
                    .containsExactlyElementsOf(voters);
        }
    }

    @Test
    void aNodeThatWasRemovedHasAStatusWhileItIsAddedAgain() {
        groups.found(GROUP, 3);
        groups.move(GROUP, List.of(nodes.get(0), nodes.get(1), nodes.get(3)));
        groups.awaitSettled(GROUP);
        TestNode returning = nodes.get(2);
        groups.await(
                "its replica",
                () -> !groups.steer(GROUP, TestGroups.refs(nodes.subList(0, 3)))
                        && returning.host.group(GROUP).isPresent());
        assertThat(returning.group(GROUP).status().hasState()).isFalse();
    }

    @Test
    void aDeadReplicaIsReplaced() {
        groups.found(GROUP, 3);
        groups.write(GROUP, 20);
        nodes.get(1).wipe();
        groups.move(GROUP, nodes.subList(0, 3));
        nodes.get(0).crash();
        groups.write(GROUP, 1);
        groups.awaitSettled(GROUP);
        assertThat(nodes.get(1).count("snapshot_installed")).isEqualTo(1);
    }

    @Test
    void oneSnapshotIsEnoughEvenIfTheLogTurnsOverMeanwhile() {
        groups.found(GROUP, 3);
        nodes.forEach(node -> node.store.chunkTime = Duration.ofSeconds(1));
        List<NodeRef> wanted = TestGroups.refs(List.of(nodes.get(0), nodes.get(1), nodes.get(3)));
        groups.await("the move", () -> groups.write(GROUP, 2) > 0 && groups.steer(GROUP, wanted));
        assertThat(groups.history.lastIndex(GROUP)).isGreaterThan(500);
        assertThat(nodes.get(3).count("snapshot_installed")).isEqualTo(1);
    }

    @Test
    void aSnapshotOfThousandsOfChunksIsReadNoFasterThanItIsStored() {
        TestNode source = groups.found(GROUP, 1);
        TestNode target = nodes.get(1);
        nodes.forEach(node -> node.store.chunkCount = 4000);
        source.store.chunkTime = Duration.ZERO;
        target.process.setMaxWorkTime(Duration.ofMillis(20));
        groups.await("the move", () -> {
            assertThat(source.store.chunksGiven - target.store.chunksStored).isLessThanOrEqualTo(2);
            return groups.steer(GROUP, TestGroups.refs(nodes.subList(0, 2)));
        });
        assertThat(target.store.chunksStored).isEqualTo(4000);
    }

    @Test
    void aStuckGroupKeepsItsEntriesButNoOldSegment() {
        TestNode leader = groups.found(GROUP, 3);
        groups.found(2, 1);
        world.network().isolate(leader.self.getAddress());
        var _ = groups.propose(leader, GROUP);
        long lastIndex = leader.group(GROUP).status().lastIndex();
        groups.write(2, 3000);
        world.runFor(Duration.ofSeconds(2));
        assertThat(leader.count("entries_relocated")).isPositive();
        assertThat(leader.disk.list())
                .filteredOn(name -> name.startsWith("log-"))
                .hasSizeLessThan(6);
        leader.restart();
        assertThat(leader.group(GROUP).status().lastIndex()).isEqualTo(lastIndex);
    }

    @Test
    void aMachineThatFallsBehindMakesTheLeaderRefuse() {
        TestNode leader = groups.found(GROUP, 3);
        leader.store.backlogged = true;
        List<CompletableFuture<Long>> accepted =
                Stream.generate(() -> groups.propose(leader, GROUP)).limit(32).toList();
        assertThatThrownBy(() -> world.await(groups.propose(leader, GROUP)))
                .matches(failure -> MinitableException.from(failure).is(SqlState.OVERLOADED));
        leader.store.backlogged = false;
        assertThat(world.await(Futures.all(accepted))).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void aFullDiskIsReportedAndRefusesWrites() {
        TestNode leader = groups.found(GROUP, 1);
        leader.disk.setFreeBytes(1000);
        groups.await("the full disk to be seen", leader.host::isDiskFull);
        assertThat(groups.propose(leader, GROUP)).isCompletedExceptionally();
        leader.disk.setFreeBytes(Long.MAX_VALUE);
        groups.await("the space to be seen", () -> !leader.host.isDiskFull());
        assertThat(groups.write(GROUP, 1)).isPositive();
    }

    @Test
    void aDamagedMachineIsRebuiltEvenOnTheLeader() {
        TestNode leader = groups.found(GROUP, 3);
        groups.write(GROUP, 5);
        leader.group(GROUP).rebuild();
        groups.awaitSettled(GROUP);
        assertThat(leader.count("snapshot_installed")).isEqualTo(1);
    }

    @Test
    void aDissolvedGroupLeavesEveryNodeAndCannotBeCreatedAgain() {
        TestNode leader = groups.found(GROUP, 3);
        leader.host.dissolve(GROUP);
        groups.await(
                "the group to end",
                () -> nodes.stream().allMatch(node -> node.host.groups().isEmpty()));
        world.runFor(Duration.ofSeconds(1));
        leader.restart();
        groups.create(leader, GROUP, nodes.subList(0, 3));
        assertThat(leader.host.groups()).isEmpty();
        assertThat(leader.store.state(GROUP)).isEmpty();
    }
}
