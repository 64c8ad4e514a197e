package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullLogsTest {
    private final TestGroups groups =
            new TestGroups(1, 3, Map.of("replication.segment_bytes", "2kb", "replication.retained_log_bytes", "1mb"));

    private void leaveFree(long bytes) {
        groups.nodes.forEach(node -> node.disk.setFreeBytes(bytes));
        groups.world.runFor(Duration.ofSeconds(5));
    }

    @Test
    void aLogThatIsShortOfRoomGivesUpWhatItRetains() {
        TestNode leader = groups.found(GROUP, 3);
        groups.write(GROUP, 1000);
        leaveFree(400 << 20);
        assertThat(leader.disk.list()).hasSizeGreaterThan(15);
        leaveFree(200 << 20);
        assertThat(leader.disk.list()).hasSizeLessThan(10);
    }

    @Test
    void aGroupThatHasNoOtherVotersGetsTheLastRoom() {
        TestNode leader = groups.found(GROUP, 3);
        leaveFree(20 << 20);
        assertThat(leader.group(GROUP).room()).isEqualTo(Room.NONE);
        assertThat(groups.write(GROUP, 1)).isPositive();
        leaveFree(1 << 20);
        assertThat(groups.propose(groups.awaitLeader(GROUP), GROUP)).isCompletedExceptionally();
    }

    @Test
    void aFullLogKeepsTheEntriesOfAGroupWhoseMachinesAreAllToBeMended() {
        TestNode leader = groups.found(GROUP, 3);
        groups.write(GROUP, 1000);
        groups.awaitSettled(GROUP);
        int files = leader.disk.list().size();
        groups.nodes.forEach(node -> node.group(GROUP).rebuild());
        leaveFree(200 << 20);
        assertThat(leader.disk.list()).hasSizeGreaterThanOrEqualTo(files);
    }
}
