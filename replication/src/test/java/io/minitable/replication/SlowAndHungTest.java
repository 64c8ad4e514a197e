package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.simulation.World;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks and links that work slowly, and disks that do not answer at all. */
class SlowAndHungTest {
    private static final Duration FOR_EVER = Duration.ofDays(1_000);

    private final TestGroups groups = new TestGroups(1, 3).withArbiters();
    private final World world = groups.world;
    private final TestNode leader = groups.found(GROUP, 3);

    @BeforeEach
    void settle() {
        groups.awaitSettled(GROUP);
        world.runFor(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {800, 2_000, 4_000})
    void slowDisksElectALeaderAfterASplitAndAfterADeath(int longestSyncMillis) {
        groups.nodes.forEach(node -> node.process.setMaxWorkTime(Duration.ofMillis(longestSyncMillis)));

        world.await(leader.group(GROUP).propose(ByteString.copyFromUtf8("split 2")));
        assertThat(groups.write(2, 3)).isPositive();

        leader.crash();
        assertThat(groups.write(GROUP, 3)).isPositive();
    }

    @Test
    void aFollowerWhoseDiskHangsKeepsNoRestartedOneOut() {
        TestNode hung = groups.followers(GROUP).getFirst();
        TestNode restarted = groups.followers(GROUP).getLast();
        hung.process.setMaxWorkTime(FOR_EVER);
        long index = groups.write(GROUP, 1);

        restarted.stopCleanly();
        restarted.start();

        groups.await("it to join", () -> restarted.count("rejoined") == 1);
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }

    @Test
    void aLeaderWhoseDiskHangsIsReplacedThoughItCannotHandOver() {
        TestNode follower = groups.followers(GROUP).getFirst();
        leader.process.setMaxWorkTime(FOR_EVER);
        follower.process.pause();
        world.runFor(Duration.ofSeconds(2));
        follower.process.resume();

        groups.await(
                "another leader",
                () -> groups.leader(GROUP).filter(node -> !node.equals(leader)).isPresent());

        assertThat(groups.write(GROUP, 1)).isPositive();
    }

    @Test
    void aNodeTakesPartAgainOnceItsDiskAnswers() {
        TestNode follower = groups.followers(GROUP).getFirst();
        follower.process.setMaxWorkTime(Duration.ofMinutes(1));
        groups.write(GROUP, 1);
        world.runFor(Duration.ofMillis(10));
        follower.process.setMaxWorkTime(Duration.ofMillis(1));

        groups.await("it to be fenced", () -> leader.count("fenced") == 1);

        groups.write(GROUP, 1);
        groups.awaitSettled(GROUP);
    }

    @Test
    void anEntryThatTakesSecondsToArriveDeposesNobody() {
        long term = leader.group(GROUP).term();
        world.network().setBytesPerSecond(4 << 20);

        world.await(leader.group(GROUP).propose(ByteString.copyFrom(new byte[12 << 20])));

        groups.awaitSettled(GROUP);
        assertThat(groups.awaitLeader(GROUP).group(GROUP).term()).isEqualTo(term);
        assertThat(groups.nodes).allMatch(node -> node.count("fenced") == 0);
    }
}
