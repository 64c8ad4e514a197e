package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All voters have gone back and on. Then all start together, one from the history that was lost. Their machines keep no time, which tells as little as a lost clock that was ahead. */
class LongLostHistoryTest {
    private final TestGroups groups = new TestGroups(2, 3);
    private final TestNode stranger = groups.nodes.getFirst();

    @Test
    void itGivesWayWhileItsLogRemembersWhereTheyParted() {
        startTogetherAfter(8);
    }

    @Test
    @KnownBug(
            value =
                    "without a later time, voters that have all just started cannot tell a history that is over 64 terms ahead",
            failsWith = "the times that it gave way")
    void itGivesWayThoughItHasTrimmedOver64Terms() {
        startTogetherAfter(100);
    }

    private void startTogetherAfter(int lostElections) {
        groups.found(GROUP, 3);
        List<TestNode.Backup> older = backUp();
        for (int election = 0; election < lostElections; election++) {
            groups.nodes.forEach(TestNode::restart);
            groups.write(GROUP, 10);
        }
        TestNode.Backup lost = backUp().getFirst();
        groups.history.forget(GROUP);
        groups.history.forgetLeaders();
        groups.world.network().observe(new KeptPromises(groups)::observe);
        groups.nodes.forEach(node -> node.restore(older.get(groups.nodes.indexOf(node))));
        groups.write(GROUP, 3);
        groups.awaitSettled(GROUP);
        groups.nodes.forEach(TestNode::stopCleanly);

        stranger.restore(lost);
        groups.nodes.subList(1, 3).forEach(TestNode::start);
        groups.world.runFor(Duration.ofSeconds(10));

        assertThat(stranger.count("parted")).as("the times that it gave way").isEqualTo(1);
    }

    private List<TestNode.Backup> backUp() {
        groups.write(GROUP, 1);
        groups.awaitSettled(GROUP);
        return groups.nodes.stream().map(TestNode::backUp).toList();
    }
}
