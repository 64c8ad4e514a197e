package io.minitable.replication;

import static io.minitable.replication.Packets.acknowledging;
import static io.minitable.replication.Packets.appending;
import static io.minitable.replication.Packets.promoting;
import static io.minitable.replication.Packets.reportsOf;
import static io.minitable.replication.Packets.sentTo;
import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A new voter acknowledges writes that the other followers lack, and goes back to the disk that it had as a learner. The
 * leader may count those acknowledgements at any time. {@link History} fails a test in which an applied write is replaced.
 */
class ForgetfulLearnerTest {
    private final TestGroups groups = new TestGroups(2, 4);
    private final World world = groups.world;
    private final VirtualNetwork network = world.network();
    private final TestNode leader = groups.nodes.get(0);
    private final TestNode stayer = groups.nodes.get(1);
    private final TestNode spare = groups.nodes.get(3);
    private final Predicate<Packet> toOldFollowers = sentTo(spare).negate();
    private TestNode.Backup asLearner;

    @BeforeEach
    void moveUntilOnlyTheNewVoterGetsItsPromotion() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        network.hold(promoting().and(toOldFollowers));
        leader.group(GROUP).setVoters(TestGroups.refs(List.of(leader, stayer, spare)));
        assertThat(world.runUntil(() -> network.heldCount() > 0, TestGroups.PATIENCE))
                .isTrue();
        asLearner = spare.backUp();
    }

    /** An append has at most 16 entries, so the last write can be kept from a node that gets the promotion. */
    @Test
    void anAcknowledgementThatArrivesAfterTheNextLifeHasCaughtUpLosesNothing() {
        for (int write = 0; write < 20; write++) {
            var _ = groups.propose(leader, GROUP);
        }
        long lastIndex = leader.group(GROUP).status().lastIndex();
        Predicate<Packet> lastWrite = appending(entry -> entry.getIndex() == lastIndex);
        Predicate<Packet> leadersReports = reportsOf(leader);
        network.hold(
                promoting().and(toOldFollowers).or(acknowledging(lastIndex)).or(leadersReports));
        world.runFor(Duration.ofMillis(50));
        assertThat(spare.group(GROUP).status().lastIndex()).isEqualTo(lastIndex);

        network.hold(promoting().or(lastWrite).or(leadersReports));
        spare.restore(asLearner);
        world.runFor(Duration.ofMillis(50));
        network.hold(lastWrite.or(leadersReports));
        world.runFor(Duration.ofSeconds(3));
        network.release(acknowledging(lastIndex));
        world.runFor(Duration.ofMillis(50));

        loseTheLeaderForAWhile();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 200, 280})
    void anAcknowledgementThatTheLeaderAlreadyHoldsLosesNothing(int millisBeforeASecondRestart) {
        var _ = groups.propose(leader, GROUP);
        world.runFor(Duration.ofMillis(10));
        network.cutOneWay(leader.self.getAddress(), spare.self.getAddress());
        spare.restore(asLearner);
        world.runFor(Duration.ofMillis(30));

        network.release();
        network.hold(appending(entry -> !entry.hasMembers()).and(toOldFollowers));
        if (millisBeforeASecondRestart > 0) {
            world.runFor(Duration.ofMillis(millisBeforeASecondRestart));
            spare.kill();
            spare.start();
        }
        world.runFor(Duration.ofMillis(900));

        loseTheLeaderForAWhile();
    }

    @Test
    void theWordOfTwoFollowersIsNotEnough() {
        network.cutOneWay(leader.self.getAddress(), spare.self.getAddress());
        spare.restore(asLearner);
        world.runFor(Duration.ofMillis(500));
        assertThat(spare.group(GROUP).status().waitingFor()).containsExactly(leader.self);
    }

    /** What is held is never delivered. The others have time to elect, if they may, before the leader is back. */
    private void loseTheLeaderForAWhile() {
        long appliedIndex = leader.group(GROUP).status().appliedIndex();
        leader.crash();
        network.hold(_ -> false);
        network.heal();
        world.runFor(Duration.ofSeconds(5));
        leader.start();
        assertThat(groups.write(GROUP, 20)).isGreaterThan(appliedIndex);
        groups.move(GROUP, List.of(leader, stayer, spare));
        groups.awaitSettled(GROUP);
    }
}
