package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.GroupEntry;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that resumes from a snapshot of its machine never starts again, so its peers have to tell it. */
class RestoredMemoryTest {
    private final TestGroups groups = new TestGroups(2, 3);
    private final World world = groups.world;

    @Test
    void theEntriesOfALeaderWhoseDateHasJumpedCannotPassForThoseOfItsTwin() {
        TestNode leader = groups.found(GROUP, 3);
        long first = groups.write(GROUP, 1);
        groups.write(GROUP, 1);
        leader.process.setWallClockError(Duration.ofMinutes(1));
        groups.write(GROUP, 1);

        List<Long> terms = world.await(leader.group(GROUP).entries().after(first - 1)).stream()
                .map(GroupEntry::getTerm)
                .toList();
        assertThat(terms.get(1)).isEqualTo(terms.get(0)).isLessThan(terms.get(2));
        assertThat(leader.count("elected")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void itWaitsForTheNodeThatHasWhatItForgotAndThenRejoins(int victim) {
        groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        world.runFor(Duration.ofSeconds(1));
        List<TestNode> others = new ArrayList<>(groups.nodes);
        TestNode restored = others.remove(victim);
        Runnable restore = restored.snapshotWithMemory();
        groups.awaitSettled(GROUP);
        world.network().isolate(others.getLast().self.getAddress());
        world.runFor(Duration.ofSeconds(3));
        long index = groups.write(GROUP, 10);
        others.getFirst().crash();
        restore.run();
        var _ = groups.propose(restored, GROUP);
        world.network().heal();
        world.runFor(Duration.ofSeconds(30));
        assertThat(groups.leader(GROUP)).isEmpty();
        assertThat(restored.count("rewound")).isEqualTo(1);

        others.getFirst().start();
        assertThat(groups.write(GROUP, 1)).isGreaterThan(index);
        groups.awaitSettled(GROUP);
    }
}
