package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.rpc.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store judges by a machine whether it has the last copy of some writes, so the machine must have had all that is committed. */
class UnappliedEntriesTest {
    private final TestGroups groups = new TestGroups(1, 4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatIsReplayingEndsOnlyAfterThat(boolean isRemoved) {
        groups.found(GROUP, 3);
        TestNode slow = groups.followers(GROUP).getFirst();
        slow.store.flushes = false;
        long index = groups.write(GROUP, 10);
        groups.world.runFor(Duration.ofSeconds(2));
        slow.crash();
        if (isRemoved) {
            groups.move(GROUP, groups.nodes.stream().filter(TestNode::isUp).toList());
        } else {
            groups.write(GROUP, 6000);
        }

        slow.start();
        slow.store.prepared = new CompletableFuture<>();
        groups.world.runFor(Duration.ofSeconds(5));
        Futures.complete(slow.store.prepared);
        groups.awaitSettled(GROUP);

        assertThat(slow.store.destroyedIndex).isGreaterThanOrEqualTo(index);
    }
}
