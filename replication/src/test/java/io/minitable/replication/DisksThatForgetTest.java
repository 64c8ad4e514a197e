package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.simulation.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DisksThatForgetTest {
    private final TestGroups groups = new TestGroups(2, 4);
    private final World world = groups.world;
    private final TestNode first = groups.nodes.get(0);
    private final TestNode second = groups.nodes.get(1);
    private final TestNode third = groups.nodes.get(2);

    /** The write is on the first and second nodes only. Then the first stops, and the second forgets it. */
    private long forgetAWrite(TestNode.Backup backup) {
        world.network().isolate(third.self.getAddress());
        long index = groups.write(GROUP, 10);
        first.crash();
        second.restore(backup);
        world.network().heal();
        world.runFor(Duration.ofSeconds(30));
        return index;
    }

    @Test
    void anOldDiskWaitsForTheNodeThatHasWhatItForgot() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        long index = forgetAWrite(second.backUp());
        assertThat(groups.leader(GROUP)).isEmpty();
        assertThat(second.group(GROUP).status().waitingFor()).containsExactly(first.self);
        first.start();
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        groups.awaitSettled(GROUP);
    }

    @Test
    void aDiskFromBeforeTheGroupExistedWaitsForTheNodeThatHasTheWrites() {
        TestNode.Backup empty = second.backUp();
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        long index = forgetAWrite(empty);
        assertThat(groups.leader(GROUP)).isEmpty();
        first.start();
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        groups.awaitSettled(GROUP);
    }

    @Test
    void aSplitThatIsAppliedAgainDoesNotMakeItsChildNew() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        TestNode.Backup backup = second.backUp();
        world.await(first.group(GROUP).propose(ByteString.copyFromUtf8("split 2")));
        groups.awaitSettled(2);
        world.network().isolate(third.self.getAddress());
        groups.write(2, 3);
        first.crash();
        second.restore(backup);
        world.network().heal();
        world.runFor(Duration.ofSeconds(30));
        assertThat(second.store.state(2)).isPresent();
        assertThat(groups.leader(2)).isEmpty();
    }

    @Test
    void twoThatStoppedCleanlyGoOnWithoutAThirdWhoseDiskWasEmptied() {
        groups.found(GROUP, 3);
        for (TestNode emptied : List.of(first, second, third)) {
            long index = groups.write(GROUP, 5);
            groups.nodes.forEach(TestNode::stopCleanly);
            groups.nodes.forEach(node -> {
                if (node.equals(emptied)) {
                    node.wipe();
                } else {
                    node.start();
                }
            });
            assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
            groups.move(GROUP, groups.nodes.subList(0, 3));
            groups.awaitSettled(GROUP);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void anOldCopyIsNotTrustedInPlaceOfAnEmptiedDisk(boolean killed, boolean copiedWhileStopped) {
        Consumer<TestNode> stop = killed ? TestNode::kill : TestNode::stopCleanly;
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        stop.accept(second);
        TestNode.Backup backup = second.backUp();
        second.start();
        groups.awaitSettled(GROUP);
        backup = copiedWhileStopped ? backup : second.backUp();
        stop.accept(third);
        groups.write(GROUP, 10);
        first.wipe();
        second.restore(backup);
        third.start();
        world.runFor(Duration.ofSeconds(30));
        assertThat(groups.leader(GROUP)).isEmpty();
        assertThat(second.group(GROUP).status().waitingFor()).hasSize(1);
    }

    @Test
    void aLateAppendLeavesNoReplicaOfAGroupThatItsSenderHasForgotten() {
        TestNode.Backup beforeTheGroup = first.backUp();
        List<TestNode> founders = List.of(first, second, third);
        third.process.pause();
        groups.create(first, GROUP, founders);
        groups.create(second, GROUP, founders);
        groups.write(GROUP, 1);
        first.host.dissolve(GROUP);
        second.host.dissolve(GROUP);
        first.restore(beforeTheGroup);
        third.process.resume();
        groups.await("a blank replica", () -> third.host.group(GROUP).isPresent());
        groups.await("it to go", () -> third.host.groups().isEmpty());
    }

    @Test
    void theWordOfALeaderIsNotEnough() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        third.crash();
        second.restart();
        CompletableFuture<Long> write = groups.propose(first, GROUP);
        world.runFor(Duration.ofSeconds(30));
        assertThat(write).isCompletedExceptionally();
        assertThat(second.group(GROUP).status().waitingFor()).containsExactly(third.self);
    }

    @Test
    void anOldDiskDoesNotWaitForAVoterThatWasReplacedSince() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        TestNode.Backup backup = second.backUp();
        third.crash();
        groups.move(GROUP, List.of(first, second, groups.nodes.get(3)));
        second.restore(backup);
        groups.awaitSettled(GROUP);
        assertThat(second.group(GROUP).status().waitingFor()).isEmpty();
    }

    @Test
    void foundersThatMayHaveLivedBeforeWaitForEachOther() {
        List<TestNode> founders = groups.nodes.subList(0, 3);
        third.crash();
        groups.history.nextGroupId = GROUP + 1;
        for (TestNode node : List.of(first, second)) {
            node.restart();
            groups.create(node, GROUP, founders);
        }
        world.runFor(Duration.ofSeconds(10));
        assertThat(groups.leader(GROUP)).isEmpty();
        third.start();
        groups.write(GROUP, 1);
        groups.awaitSettled(GROUP);
    }

    @Test
    void aForcedReplicaGoesOnAloneAndTheOthersGiveWay() {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        forgetAWrite(second.backUp());
        groups.history.forget(GROUP);
        world.await(third.group(GROUP).force());
        groups.write(GROUP, 3);
        third.restart();
        first.start();
        groups.awaitSettled(GROUP);
        assertThat(first.store.state(GROUP)).isEmpty();
        groups.move(GROUP, groups.nodes.subList(0, 3));
        groups.awaitSettled(GROUP);
        assertThat(first.store.state(GROUP)).isEqualTo(third.store.state(GROUP));
    }

    @Test
    void aTornTailIsDroppedWithoutAlarm() {
        groups.found(GROUP, 1);
        long index = groups.write(GROUP, 10);
        first.crash();
        String last = first.disk.list().getLast();
        first.disk.write(last, first.disk.size(last), ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 0, 0, 0, 9, 5}));
        first.start();
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        first.restart();
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index + 2);
        assertThat(damageCount(first)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 9, 14, 60, 300})
    void aCorruptLogIsNoticedAndFilledFromTheOthers(int offset) {
        groups.found(GROUP, 3);
        groups.write(GROUP, 400);
        first.crash();
        first.disk.corrupt(first.disk.list().getFirst(), offset);
        first.start();
        assertThat(damageCount(first)).isEqualTo(1);
        groups.write(GROUP, 1);
        groups.awaitSettled(GROUP);
    }

    private static double damageCount(TestNode node) {
        return node.process
                .meters()
                .counter("minitable.replication.log.damaged", "host", "test")
                .count();
    }
}
