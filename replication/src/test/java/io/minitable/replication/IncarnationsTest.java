package io.minitable.replication;

import static io.minitable.replication.Packets.carrying;
import static io.minitable.replication.Packets.sentBy;
import static io.minitable.replication.Packets.sentTo;
import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupLives;
import io.minitable.protocol.GroupMessage;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * A life that starts from an older disk must get a higher number than the life before it, whatever that one's history.
 * Otherwise a copy from the end of the earlier life would pass for current beside an emptied disk.
 */
class IncarnationsTest {
    private static final long CHILD = 2;

    private final TestGroups groups = new TestGroups(2, 5);
    private final World world = groups.world;
    private final VirtualNetwork network = world.network();
    private final TestNode first = groups.nodes.get(0);
    private final TestNode forgetful = groups.nodes.get(1);
    private final TestNode third = groups.nodes.get(2);
    private final List<TestNode> founders = List.of(first, forgetful, third);
    private final TestNode.Backup beforeTheGroup = forgetful.backUp();

    @Test
    void noOldCopyIsTrustedAfterAFirstLife() {
        groups.found(GROUP, 3);
        assertThatACopyIsNotTrustedAfterAnotherLife(GROUP, first, third);
    }

    @Test
    void noOldCopyIsTrustedAfterALifeThatLearnedLateThatItWasTheFirst() {
        forgetful.host.expectNewGroupsFrom(Long.MAX_VALUE);
        network.cut(forgetful.self.getAddress(), third.self.getAddress());
        groups.found(GROUP, 3);
        forgetful.host.expectNewGroupsFrom(GROUP);
        groups.await("it to join", () -> forgetful.count("joined_as_new") == 1);
        network.heal();
        assertThatACopyIsNotTrustedAfterAnotherLife(GROUP, first, third);
    }

    /** It joins only once a voter has stored its number. */
    @Test
    void noOldCopyIsTrustedAfterALifeThatLearnedThatWhileCutOffFromAll() {
        forgetful.host.expectNewGroupsFrom(Long.MAX_VALUE);
        network.isolate(forgetful.self.getAddress());
        groups.found(GROUP, 3);
        forgetful.host.expectNewGroupsFrom(GROUP);
        world.runFor(Duration.ofSeconds(5));
        assertThat(forgetful.count("joined_as_new")).isZero();
        network.heal();
        groups.awaitSettled(GROUP);
        assertThatACopyIsNotTrustedAfterAnotherLife(GROUP, first, third);
    }

    @Test
    void noOldCopyIsTrustedAfterAFirstLifeThatWasForgottenWhileBlankAndInvitedAgain() {
        network.hold(sentTo(forgetful).and(carrying(GroupMessage::hasReport)));
        groups.create(first, GROUP, founders);
        groups.create(third, GROUP, founders);
        groups.await("its inquiry to be answered", () -> network.heldCount() > 0);
        network.isolate(forgetful.self.getAddress());
        groups.await("it to be forgotten", () -> forgetful.host.groups().isEmpty());
        network.hold(
                sentBy(forgetful).and(carrying(message -> message.getInquiry().getIncarnation() > 1)));
        network.heal();
        groups.awaitSettled(GROUP);
        network.hold(_ -> false);
        assertThatACopyIsNotTrustedAfterAnotherLife(GROUP, first, third);
    }

    @Test
    void noOldCopyIsTrustedAfterTheFirstLifeOfAChildWhoseIdIsOlderThanTheProcess() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        forgetful.host.expectNewGroupsFrom(CHILD + 1);
        world.await(first.group(GROUP).propose(ByteString.copyFromUtf8("split " + CHILD)));
        assertThatACopyIsNotTrustedAfterAnotherLife(CHILD, first, third);
    }

    @Test
    void noOldCopyIsTrustedAfterALifeWhoseWitnessesWereReplaced() {
        TestNode fourth = groups.nodes.get(3);
        TestNode fifth = groups.nodes.get(4);
        foundAndLiveAgain();
        groups.move(GROUP, List.of(forgetful, fourth, fifth));
        first.wipe();
        third.wipe();
        assertThatACopyIsNotTrustedAfterAnotherLife(GROUP, fourth, fifth);
    }

    @Test
    void noOldCopyIsTrustedAfterALifeWhoseWitnessesWentBackToOldDisksInTurn() {
        List<TestNode.Backup> backups = List.of(first.backUp(), third.backUp());
        foundAndLiveAgain();
        first.restore(backups.getFirst());
        groups.awaitSettled(GROUP);
        third.restore(backups.getLast());
        assertThatACopyIsNotTrustedAfterAnotherLife(GROUP, first, third);
    }

    @Test
    void noOldCopyIsTrustedAfterALifeThatAWitnessForgotWhenItWentBackToAnOldDisk() {
        groups.found(GROUP, 3);
        TestNode.Backup copy = copyAtTheEndOfALife(GROUP);
        TestNode.Backup unaware = third.backUp();
        forgetful.start();
        groups.awaitSettled(GROUP);
        third.restore(unaware);
        assertThatItIsNotTrusted(copy, GROUP, first, third);
    }

    @Test
    void noOldCopyIsTrustedAfterALifeThatAWitnessForgotWhileItWasStillJoining() {
        groups.found(GROUP, 3);
        TestNode.Backup copy = copyAtTheEndOfALife(GROUP);
        TestNode.Backup unaware = third.backUp();
        Predicate<Packet> itsInquiries = sentBy(forgetful).and(carrying(GroupMessage::hasInquiry));
        network.hold(itsInquiries.and(sentTo(first)));
        forgetful.start();
        world.runFor(Duration.ofMillis(100));
        assertThat(forgetful.group(GROUP).status().waitingFor()).containsExactly(first.self);

        network.hold(itsInquiries);
        third.restore(unaware);
        groups.await("the witness to join", () -> third.count("rejoined") == 1);
        network.hold(itsInquiries.and(sentTo(third)));
        assertThatItIsNotTrusted(copy, GROUP, first, third);
    }

    /** A blank replica knows no members, not even itself. */
    @Test
    void aWitnessThatRejoinsStoresTheLifeOfABlankReplica() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        Predicate<Packet> itsInquiries = sentBy(forgetful).and(carrying(GroupMessage::hasInquiry));
        network.hold(itsInquiries);
        forgetful.restore(beforeTheGroup);
        groups.await("a blank replica", () -> forgetful.host.group(GROUP).isPresent());
        third.restart();
        groups.await("the witness to join", () -> third.count("rejoined") == 1);

        List<GroupLives.Known> reported = new ArrayList<>();
        network.observe(packet -> Packets.messages(packet).stream()
                .filter(_ -> sentBy(third).test(packet))
                .forEach(message -> reported.addAll(message.getReport().getIncarnationsList())));
        first.restart();
        world.runFor(Duration.ofSeconds(1));
        assertThat(reported).anyMatch(life -> life.getNodeId() == forgetful.self.getId() && life.getIncarnation() == 2);
    }

    private void foundAndLiveAgain() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        forgetful.restart();
        groups.awaitSettled(GROUP);
    }

    private TestNode.Backup copyAtTheEndOfALife(long groupId) {
        groups.awaitSettled(groupId);
        forgetful.stopCleanly();
        return forgetful.backUp();
    }

    private void assertThatACopyIsNotTrustedAfterAnotherLife(long groupId, TestNode emptied, TestNode witness) {
        TestNode.Backup copy = copyAtTheEndOfALife(groupId);
        forgetful.restore(beforeTheGroup);
        assertThatItIsNotTrusted(copy, groupId, emptied, witness);
    }

    /** Only the emptied disk and the present life get the last writes, so the group must block. */
    private void assertThatItIsNotTrusted(TestNode.Backup copy, long groupId, TestNode emptied, TestNode witness) {
        groups.awaitSettled(groupId);
        witness.stopCleanly();
        groups.write(groupId, 10);
        network.hold(_ -> false);
        emptied.wipe();
        forgetful.restore(copy);
        witness.start();
        world.runFor(Duration.ofSeconds(30));
        assertThat(groups.leader(groupId)).isEmpty();
    }
}
