package io.minitable.tablet;

import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.puts;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Gate;
import io.minitable.protocol.CommitOutcome;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A part that is aborted in doubt holds up no frontier, and is discarded only once its rows are in a file. */
class DoubtedPartsTest {
    private static final CommitOutcome IN_DOUBT = CommitRequests.ABORTED.toBuilder()
            .setDoubt(CommitOutcome.Doubt.getDefaultInstance())
            .build();

    private final VirtualServers cluster = new VirtualServers(Map.of());
    private final Server leader = cluster.leader(0);

    DoubtedPartsTest() {
        cluster.sampleEverything();
        cluster.setClusterVersion(Gate.LOGGED_DOUBTS.since().number());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 3_000})
    void theFrontierGoesOnWhileTheFileHangsAndTheNextLeaderKeepsTheRows(int rows) {
        CommitRequests commit = cluster.commit(0);
        cluster.stage(commit.stage(puts(0, rows, "a")));
        long heldAt = cluster.step(0, commit.hold()).getHeldAt();
        leader.process.hangWorkers("tablet-aside"::equals);

        cluster.step(0, commit.tell(IN_DOUBT));

        cluster.until(() -> cluster.led(0).settled() > heldAt);
        cluster.world.runFor(Duration.ofSeconds(2));
        assertThat(isLocked(0)).isTrue();

        leader.losePower();
        Server next = cluster.leader(0);
        cluster.until(() -> !next.aside.isEmpty());
        cluster.listAsCommitted(commit.id());
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(isLocked(0)).isFalse();
        assertThat(listedNotes(next)).singleElement().asString().startsWith(rows + " rows of table");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 3_000})
    void everyReplicaKeepsTheRowsSoTheLeadersDiskMayDieBeforeTheyAreListed(int rows) {
        CommitRequests commit = cluster.commit(0);
        cluster.stage(commit.stage(puts(0, rows, "a")));
        cluster.step(0, commit.hold());
        cluster.step(0, commit.tell(IN_DOUBT));
        cluster.world.runFor(Duration.ofSeconds(2));
        assertThat(isLocked(0)).isFalse();

        leader.losePower();
        cluster.listAsCommitted(commit.id());
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(listedNotes(cluster.leader(0))).singleElement().asString().startsWith(rows + " rows of table");
    }

    @Test
    void manyPartsShareAFileAndAreListedOneByOne() {
        List<CommitRequests> commits =
                LongStream.range(0, 100).mapToObj(this::held).toList();
        commits.forEach(commit -> {
            var _ = cluster.send(leader, TabletMethods.COMMIT, cluster.requestFor(0, commit.tell(IN_DOUBT)));
        });
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(leader.aside).hasSizeBetween(2, 20);
        cluster.servers.forEach(Server::losePower);
        cluster.servers.forEach(Server::restart);
        cluster.world.runFor(Duration.ofSeconds(12));

        cluster.listAsCommitted(commits.get(50).id());
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(listedNotes(leader)).singleElement().asString().startsWith("1 rows of table");

        commits.forEach(commit -> cluster.listAsCommitted(commit.id()));
        cluster.world.runFor(Duration.ofSeconds(12));
        assertThat(listedNotes(leader)).hasSize(100);
    }

    @Test
    void anAbortBeyondDoubtEndsTheWaitForTheFile() {
        CommitRequests commit = held(0);
        leader.process.hangWorkers("tablet-aside"::equals);
        cluster.step(0, commit.tell(IN_DOUBT));

        cluster.step(0, commit.tell(CommitRequests.ABORTED));
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(isLocked(0)).isFalse();
    }

    private CommitRequests held(long key) {
        CommitRequests commit = cluster.commit(key);
        cluster.stage(commit.stageAndHold(put(key, "a")));
        return commit;
    }

    private boolean isLocked(long key) {
        return cluster.stage(cluster.commit(key).stage(put(key, "b"))).getLockedKeysCount() > 0;
    }

    private static List<String> listedNotes(Server server) {
        return server.aside.entrySet().stream()
                .filter(file -> file.getKey().endsWith(".rows.txt"))
                .map(file -> file.getValue().toStringUtf8())
                .toList();
    }
}
