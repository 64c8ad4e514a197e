package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupMembers;
import io.minitable.replication.consensus.Message;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group goes on by itself after it loses one node for good, whenever that is safe. */
class OneLostDiskTest {
    private static final long CHILD = 2;

    private final TestGroups groups = new TestGroups(3, 4);
    private final World world = groups.world;
    private final TestNode first = groups.nodes.get(0);
    private final TestNode second = groups.nodes.get(1);
    private final TestNode third = groups.nodes.get(2);
    private final TestNode spare = groups.nodes.get(3);

    /** The first node leads. The victim is lost after each of the move's events in turn, and never answers again. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 3", "2, 0", "2, 1", "2, 2", "2, 3"})
    void anyMachineMayBeLostAtAnyInstantOfAMove(int leaver, int victim) {
        Set<String> stages = new TreeSet<>();
        for (int instant = 0; instant < 400 && !stages.contains("moved"); instant++) {
            TestGroups moving = new TestGroups(1, 4);
            moving.found(GROUP, 3);
            long index = moving.write(GROUP, 3);
            List<TestNode> wanted = new ArrayList<>(moving.nodes);
            wanted.remove(leaver);
            stages.add(runMove(moving, wanted, instant));
            List<TestNode> survivors = new ArrayList<>(moving.nodes);
            survivors.remove(victim).crash();
            moving.world.runFor(Duration.ofSeconds(5));
            assertThat(moving.leader(GROUP)).as("a leader before any new wish").isPresent();
            moving.move(GROUP, survivors);
            assertThat(moving.write(GROUP, 1)).isGreaterThan(index);
        }
        assertThat(stages).contains("3 voters, 1 learners", "4 voters, 0 learners", "moved");
    }

    /** A replica moves within its zone, so the loss of that zone takes both ends. */
    @ParameterizedTest
    @CsvSource({"0", "2"})
    void bothEndsMayBeLostAtAnyInstantOfAMove(int leaver) {
        Set<String> stages = new TreeSet<>();
        for (int instant = 0; instant < 400 && !stages.contains("moved"); instant++) {
            TestGroups moving = new TestGroups(1, 5);
            moving.found(GROUP, 3);
            long index = moving.write(GROUP, 3);
            List<TestNode> wanted = new ArrayList<>(moving.nodes.subList(0, 4));
            TestNode left = wanted.remove(leaver);
            stages.add(runMove(moving, wanted, instant));

            left.crash();
            wanted.removeLast().crash();
            moving.world.runFor(Duration.ofSeconds(5));
            assertThat(moving.write(GROUP, 1)).isGreaterThan(index);
            wanted.add(moving.nodes.getLast());
            moving.move(GROUP, wanted);
        }
        assertThat(stages).contains("4 voters, 0 learners", "moved");
    }

    /** Runs until a log or a leader has changed so many times, or the move is over. Says how far it got. */
    private static String runMove(TestGroups moving, List<TestNode> wanted, int changes) {
        for (int change = 0; change < changes; change++) {
            List<Object> before = progress(moving);
            if (moving.steer(GROUP, TestGroups.refs(wanted))) {
                return "moved";
            }
            var _ = moving.world.runUntil(() -> !progress(moving).equals(before), Duration.ofSeconds(1));
        }
        GroupMembers members = moving.nodes.get(1).group(GROUP).members();
        return members.getVotersCount() + " voters, " + members.getLearnersCount() + " learners";
    }

    private static List<Object> progress(TestGroups moving) {
        return moving.nodes.stream()
                .<Object>map(node -> node.host.group(GROUP).map(group -> List.of(group.status(), group.members())))
                .toList();
    }

    @Test
    void fourVotersCommitNothingOnOneThatStaysAndOneEndOfTheMove() {
        groups.found(GROUP, 3);
        groups.move(GROUP, List.of(first, second, third));
        // The leader is the one to leave, and nobody repeats the wish at its successor.
        first.group(GROUP).setVoters(TestGroups.refs(List.of(second, third, spare)));
        world.runFor(Duration.ofSeconds(5));
        TestNode leader = groups.awaitLeader(GROUP);
        assertThat(leader.group(GROUP).members().getVotersCount()).isEqualTo(4);
        assertThat(leader).isEqualTo(second);
        first.process.pause();
        groups.write(GROUP, 1);
        third.process.pause();
        List<CompletableFuture<?>> requests =
                List.of(groups.propose(leader, GROUP), leader.group(GROUP).readBarrier());
        world.runFor(Duration.ofSeconds(5));
        assertThat(requests).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void aLearnerThatMayHaveLivedBeforeNeedsNoWordFromTheDeadVoterThatItReplaces() {
        groups.found(GROUP, 3);
        spare.restart();
        third.crash();
        groups.move(GROUP, List.of(first, second, spare));
        assertThat(spare.count("joined_as_learner")).isEqualTo(1);
    }

    @Test
    void aDeadNodeIsNeverMadeAMemberThatOthersWouldWaitFor() {
        groups.found(GROUP, 3);
        spare.crash();
        first.group(GROUP).setVoters(TestGroups.refs(List.of(first, second, spare)));
        world.runFor(Duration.ofSeconds(2));
        List.of(first, second, third).forEach(TestNode::restart);
        groups.awaitSettled(GROUP);
    }

    @Test
    void aFounderThatLearnsLateThatItsGroupIsNewIsStillVouchedForAtItsNextStart() {
        List<TestNode> founders = List.of(first, second, third);
        third.host.expectNewGroupsFrom(Long.MAX_VALUE);
        String slow = second.process.self().getAddress();
        String late = third.process.self().getAddress();
        world.network().hold(packet -> packet.from().equals(slow) && packet.to().equals(late));
        founders.forEach(node -> groups.create(node, GROUP, founders));
        world.runFor(Duration.ofMillis(300));
        third.host.expectNewGroupsFrom(GROUP);
        world.runFor(Duration.ofMillis(200));
        world.network().release();
        long index = groups.write(GROUP, 3);
        groups.awaitSettled(GROUP);

        founders.forEach(TestNode::kill);
        second.wipe();
        List.of(first, third).forEach(TestNode::start);

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void aFounderThatMissedTheFoundingNeedsNoWordFromOneThatIsLost() {
        List<TestNode> founders = List.of(first, second, third);
        groups.create(first, GROUP, founders);
        groups.create(second, GROUP, founders);
        world.network().isolate(third.self.getAddress());
        long index = groups.write(GROUP, 10);
        second.crash();
        world.network().heal();
        groups.move(GROUP, List.of(first, third, spare));
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        assertThat(third.count("joined_as_new")).isEqualTo(1);
    }

    @Test
    void aFounderThatMissedASplitAndGetsTheChildAsASnapshotNeedsNoWordFromOneThatIsLost() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        world.network().isolate(third.self.getAddress());
        world.await(first.group(GROUP).propose(ByteString.copyFromUtf8("split " + CHILD)));
        groups.write(GROUP, 1000);
        long index = groups.write(CHILD, 10);
        second.crash();
        world.network().heal();
        groups.move(CHILD, List.of(first, third, spare));
        assertThat(groups.write(CHILD, 1)).isGreaterThan(index);
        assertThat(third.count("joined_as_new")).isEqualTo(1);
    }

    @Test
    void aLaggardTakesAnOlderSnapshotThanItsLostLeaderOffered() {
        long filler = 9;
        groups.found(GROUP, 3);
        groups.found(filler, 1);
        groups.awaitSettled(GROUP);
        Set<Long> offered = new TreeSet<>();
        world.network().hold(packet -> {
            Packets.messages(packet, Message.Append.class).stream()
                    .map(Packets.Raft::message)
                    .filter(Message.Append::oldest)
                    .forEach(append -> offered.add(append.previousIndex()));
            return Packets.sentBy(first).and(Packets.sentTo(third)).test(packet);
        });
        long index = groups.write(GROUP, 1000);
        world.network().cutOneWay(first.self.getAddress(), second.self.getAddress());
        groups.await("the leader to trim its whole log", () -> {
            groups.write(filler, 20);
            return offered.contains(index);
        });
        assertThat(second.group(GROUP).status().appliedIndex()).isLessThan(index);

        first.crash();
        world.network().release(Packets.carrying(Message.Append.class, append -> append.previousIndex() == index));

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void twoThatWereKilledGoOnWithoutAThirdWhoseDiskWasEmptied() {
        world.network().rememberRequests(1000);
        groups.found(GROUP, 3);
        for (TestNode emptied : List.of(first, second, third)) {
            long index = groups.write(GROUP, 5);
            world.network().repeatOldRequests();
            world.runFor(Duration.ofSeconds(1));
            groups.nodes.forEach(TestNode::kill);
            emptied.wipe();
            groups.nodes.stream().filter(node -> !node.isUp()).forEach(TestNode::start);
            assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
            groups.move(GROUP, List.of(first, second, third));
            assertThat(groups.nodes.stream()
                            .mapToDouble(node -> node.count("joined_as_vouched_for"))
                            .sum())
                    .isEqualTo(2);
        }
    }

    @Test
    void aFounderThatHeardOfAChildBeforeItAppliedTheSplitIsVouchedForAfterAKill() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        third.host.expectNewGroupsFrom(CHILD + 1);
        world.network().hold(Packets.sentTo(third));
        world.await(first.group(GROUP).propose(ByteString.copyFromUtf8("split " + CHILD)));
        groups.write(CHILD, 1);
        world.network().release(Packets.about(CHILD).and(Packets.about(GROUP).negate()));
        world.runFor(Duration.ofMillis(300));
        assertThat(third.group(CHILD).status().lastIndex()).isZero();
        world.network().release(Packets.about(GROUP));
        world.runFor(Duration.ofMillis(50));
        world.network().release();
        groups.awaitSettled(CHILD);

        long index = groups.write(CHILD, 1);
        groups.nodes.forEach(TestNode::kill);
        second.wipe();
        groups.nodes.stream().filter(node -> !node.isUp()).forEach(TestNode::start);

        assertThat(groups.write(CHILD, 1)).isGreaterThan(index);
    }

    @Test
    void afterALossOfPowerNoDiskCanShowThatItIsCurrent() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        first.wipe();
        second.restart();
        third.restart();
        world.runFor(Duration.ofSeconds(30));
        assertThat(groups.leader(GROUP)).isEmpty();
    }
}
