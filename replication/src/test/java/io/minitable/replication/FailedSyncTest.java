package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A sync fails, the node halts, and it is started again on a machine whose cache still has the records. */
class FailedSyncTest {
    private final TestGroups groups = new TestGroups(1, 1, Map.of());

    @Test
    void whatRecoveryFindsInTheCacheSurvivesAPowerCut() {
        TestNode node = groups.found(GROUP, 1);
        node.process.onHalt((_, _) -> {});
        node.disk.failNextSync();
        var _ = groups.propose(node, GROUP);
        groups.await("the halt", () -> !node.isUp());
        node.start();
        long index = groups.write(GROUP, 1);

        node.restart();

        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
    }
}
