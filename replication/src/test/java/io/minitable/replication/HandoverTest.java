package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group takes no writes while it hands over, so it must not wait long for a successor that will not come. */
class HandoverTest {
    private final TestGroups groups = new TestGroups(1, 3);
    private final TestNode leader = groups.found(GROUP, 3);
    private final TestNode follower = groups.followers(GROUP).getFirst();

    @BeforeEach
    void settle() {
        groups.world.runFor(Duration.ofSeconds(70));
    }

    @Test
    void aNodeThatIsAboutToStopIsHandedNothing() {
        follower.host.declineLeadership();
        groups.world.runFor(Duration.ofMillis(10));

        leader.group(GROUP).transferLeadership(follower.self);

        assertTakesAWrite();
    }

    @Test
    void aHandoverToANodeThatHasJustDiedIsSoonGivenUp() {
        follower.crash();

        leader.group(GROUP).transferLeadership(follower.self);
        groups.world.runFor(Duration.ofMillis(250));

        assertTakesAWrite();
    }

    @Test
    void aNodeThatHasJustStartedIsTheLastChoice() {
        for (TestNode restarted : groups.followers(GROUP)) {
            restarted.restart();
            groups.world.runFor(Duration.ofSeconds(5));

            assertThat(leader.group(GROUP).successors()).hasSize(2).endsWith(restarted.self);
        }
    }

    private void assertTakesAWrite() {
        CompletableFuture<Long> write = groups.propose(leader, GROUP);
        groups.world.runFor(Duration.ofMillis(20));
        assertThat(write).isCompleted();
    }
}
