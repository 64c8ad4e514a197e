package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupMembers;
import io.minitable.replication.consensus.Message;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With arbiters, a restarted replica goes on without a missing member whenever that is safe, and never otherwise. */
class OneDeadOneRestartedTest {
    private static final long CHILD = 2;
    private static final Duration A_WHILE = Duration.ofSeconds(3);

    private final TestGroups groups = new TestGroups(2, 4).withArbiters();
    private final World world = groups.world;
    private final VirtualNetwork network = world.network();
    private final TestNode first = groups.nodes.get(0);
    private final TestNode second = groups.nodes.get(1);
    private final TestNode third = groups.nodes.get(2);
    private final TestNode spare = groups.nodes.get(3);

    @BeforeEach
    void found() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        world.runFor(A_WHILE);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0", "1, 2"})
    void oneMayLosePowerAfterAnotherHasDied(int dead, int restarted) {
        groups.nodes.get(dead).crash();
        groups.arbiters.getFirst().crash();
        for (int start = 0; start < 3; start++) {
            world.runFor(A_WHILE);
            long index = groups.write(GROUP, 5);
            groups.nodes.get(restarted).restart();
            world.runFor(A_WHILE);
            assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        }
    }

    @Test
    void aWholeDiskNeedsNoWordFromALeaderThatDiedWhileItWasStopped() {
        second.stopCleanly();
        long index = groups.write(GROUP, 5);
        first.crash();
        second.start();

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void twoThatLosePowerTogetherNeedEachOther() {
        first.crash();
        second.restart();
        assertBlocked();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyFromBeforeAFenceWasLiftedIsNotTrusted(boolean arbitersAreDown) {
        first.process.pause();
        world.runFor(A_WHILE);
        TestNode.Backup fencing = second.backUp();
        if (arbitersAreDown) {
            groups.arbiters.forEach(TestNode::crash);
        }
        first.process.resume();
        world.runFor(Duration.ofSeconds(10));
        groups.awaitSettled(GROUP);
        writeWithoutThirdAndGoBackTo(fencing);
    }

    @Test
    void aCopyFromTheEndOfAnIncarnationIsNotTrustedAfterAnotherWentOnFromIt() {
        network.isolate(third.self.getAddress());
        second.stopCleanly();
        TestNode.Backup whole = second.backUp();
        second.start();
        world.runFor(A_WHILE);
        writeWithoutThirdAndGoBackTo(whole);
    }

    private void writeWithoutThirdAndGoBackTo(TestNode.Backup backup) {
        network.isolate(third.self.getAddress());
        world.runFor(A_WHILE);
        long index = groups.write(GROUP, 5);
        first.crash();
        groups.arbiters.forEach(TestNode::restart);
        second.restore(backup);
        network.heal();
        assertBlocked();

        first.start();
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void aDeadNodesLateMessagesMakeNoReplicaWaitForIt() {
        network.isolate(third.self.getAddress());
        world.runFor(A_WHILE);
        long index = groups.write(GROUP, 5);
        groups.arbiters.forEach(TestNode::crash);
        network.hold(Packets.sentBy(first));
        world.runFor(Duration.ofMillis(500));
        first.crash();
        network.heal();
        world.runFor(Duration.ofSeconds(7));
        network.release();
        world.runFor(A_WHILE);
        groups.arbiters.forEach(TestNode::start);

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void aFencedNodeIsTakenBackAfterAThirdHasDied() {
        network.isolate(third.self.getAddress());
        world.runFor(A_WHILE);
        long index = groups.write(GROUP, 5);
        assertThat(second.count("fenced")).isEqualTo(1);
        first.crash();
        network.heal();

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void anArbiterTellsAProcessThatWasRestoredWithItsMemoryWhenNoMemberCan() {
        third.crash();
        world.runFor(A_WHILE);
        Runnable restore = second.snapshotWithMemory();
        world.runFor(A_WHILE);
        groups.write(GROUP, 5);
        first.wipe();
        restore.run();
        third.start();
        assertBlocked();
    }

    @Test
    void aTombstoneOfALostHistoryKeepsNoReplicaFromJoining() {
        third.host.evict(
                GROUP,
                GroupMembers.newBuilder()
                        .setIndex(groups.write(GROUP, 1) + 3)
                        .addAllVoters(TestGroups.refs(List.of(first, second, spare)))
                        .build());
        long index = groups.write(GROUP, 10);
        second.restart();

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void aLearnerThatRestartsIsAdmittedAgain() {
        third.crash();
        network.hold(Packets.sentBy(spare).and(Packets.carrying(Message.Ack.class, _ -> true)));
        List<TestNode> wanted = List.of(first, second, spare);
        groups.await(
                "the learner", () -> !groups.steer(GROUP, TestGroups.refs(wanted)) && spare.count("rejoined") == 1);
        spare.restart();
        network.hold(_ -> false);

        groups.move(GROUP, wanted);
        assertThat(spare.count("joined_as_learner")).isEqualTo(1);
    }

    @Test
    void aWholeDiskCannotHaveHadTheChildOfASplitThatItMissed() {
        third.kill();
        world.runFor(A_WHILE);
        world.await(first.group(GROUP).propose(ByteString.copyFromUtf8("split " + CHILD)));
        long index = groups.write(CHILD, 5);
        second.wipe();
        third.start();
        world.runFor(Duration.ofSeconds(10));

        assertThat(groups.write(CHILD, 1)).isGreaterThan(index);
    }

    @Test
    void aChildThatJoinedWithoutOneFounderCanRestartWithoutItLater() {
        third.stopCleanly();
        world.await(groups.awaitLeader(GROUP).group(GROUP).propose(ByteString.copyFromUtf8("split " + CHILD)));
        groups.write(CHILD, 1);
        second.process.pause();
        third.start();
        groups.await("the child to join", () -> third.count("joined_as_new") == 1);
        second.process.resume();
        world.runFor(Duration.ofSeconds(10));
        long index = groups.write(CHILD, 1);

        second.crash();
        world.runFor(A_WHILE);
        third.stopCleanly();
        third.start();
        world.runFor(A_WHILE);

        assertThat(groups.write(CHILD, 1)).isGreaterThan(index);
    }

    private void assertBlocked() {
        world.runFor(Duration.ofSeconds(30));
        assertThat(groups.leader(GROUP)).isEmpty();
    }
}
