package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.puts;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.InspectReplicaResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForcedTabletTest {
    private static final long SUCCESSOR = TABLET + 50;
    private static final long VERSION = 1L << 50;

    private final VirtualServers cluster = new VirtualServers(Map.of());

    @Test
    void theSurvivorBecomesANewTabletThatKnowsARetryAndCanBeCopiedAgain() {
        WriteRequest write = cluster.next(puts(0, 10, "a"));
        List<Long> timestamps = cluster.write(write);
        Server survivor = cluster.follower(0);
        cluster.awaitSameRows(0, survivor);
        othersThan(survivor).forEach(Server::losePower);

        succeed(survivor);

        assertThat(inspect(survivor, SUCCESSOR).getTablet().getVotersList()).containsExactly(survivor.node());
        assertThat(inspect(survivor, SUCCESSOR).getTablet().getVersion()).isGreaterThanOrEqualTo(VERSION);
        assertThat(inspect(survivor, TABLET).getHasData()).isFalse();
        assertThat(cluster.write(write.toBuilder().setTabletId(SUCCESSOR).build()))
                .isEqualTo(timestamps);
        cluster.write(puts(10, 20, "a"));
        cluster.place(0, List.of(survivor, cluster.servers.get(3)));
        cluster.awaitSameRows(0, cluster.servers.get(3));
        assertThat(survivor.rowsAround(0)).hasSize(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4, 8, 16, 32, 64, 128})
    void aSurvivorThatLosesPowerMeanwhileKeepsEveryRowOfItsLog(int afterMillis) {
        cluster.write(puts(0, 10, "a"));
        Server survivor = cluster.leader(0);
        cluster.servers.forEach(Server::losePower);
        survivor.restart();

        var _ = cluster.send(survivor, TabletAdminMethods.ABANDON, succession(survivor));
        cluster.world.runFor(Duration.ofMillis(afterMillis));
        survivor.losePower();
        survivor.restart();
        succeed(survivor);

        assertThat(survivor.rowsAround(0)).hasSize(10);
    }

    @Test
    void oldReplicasOutliveWhatTheyHearFromTheSurvivorAndTheirRowsAreSetAside() {
        cluster.write(puts(0, 10, "a"));
        Server survivor = cluster.follower(0);
        cluster.servers.subList(0, 3).forEach(server -> cluster.awaitSameRows(0, server));
        cluster.until(() -> cluster.servers.stream().allMatch(server -> server.role.isHealthy()));
        long fork = cluster.led(0).last();
        survivor.losePower();
        cluster.write(puts(10, 13, "a"));
        List<Server> old = othersThan(survivor);
        old.forEach(Server::losePower);
        survivor.restart();
        succeed(survivor);

        old.forEach(Server::restart);
        for (Server server : old) {
            cluster.world.runFor(Duration.ofSeconds(5));
            cluster.call(
                    server,
                    TabletAdminMethods.ABANDON,
                    AbandonReplicaRequest.newBuilder()
                            .setTabletId(TABLET)
                            .setInheritedUntil(fork)
                            .build());
            cluster.until(() -> server.aside.size() == 2);
            assertThat(server.aside.values().stream().toList().getLast().toStringUtf8())
                    .contains("13 rows", "3 were written after");
        }

        cluster.place(0, cluster.servers.subList(0, 3));
        old.forEach(server -> cluster.awaitSameRows(0, server));
        assertThat(survivor.rowsAround(0)).hasSize(10);
    }

    @Test
    void theSurvivorKeepsItsHeldPartAndAnotherReplicaSetsItsRowsAside() {
        CommitRequests commit = cluster.commit(0);
        cluster.stage(commit.stage(puts(0, 10, "a")));
        long heldAt = cluster.step(0, commit.hold()).getHeldAt();
        Server survivor = cluster.leader(0);
        Server other = cluster.follower(0);
        cluster.awaitSameRows(0, other);
        othersThan(survivor).forEach(Server::losePower);
        assertThat(inspect(survivor, TABLET).getHeldFrom()).isEqualTo(heldAt);

        succeed(survivor);
        cluster.step(0, commit.tell(CommitRequests.committedAt(heldAt)));

        cluster.until(() -> survivor.rowsAround(0).size() == 10);
        assertThat(Lineages.tip(cluster.led(0).lineage()).getHeldFrom()).isEqualTo(heldAt);
        other.restart();
        cluster.world.runFor(Duration.ofSeconds(5));
        cluster.call(
                other,
                TabletAdminMethods.ABANDON,
                AbandonReplicaRequest.newBuilder().setTabletId(TABLET).build());
        cluster.until(() -> other.aside.size() == 2);
        assertThat(other.aside.values().stream().toList().getLast().toStringUtf8())
                .contains("10 rows");
    }

    @Test
    void aHeldPartIsSetAsideIfItIsDroppedAfterItsHomeWasForced() {
        cluster.sampleEverything();
        Server leader = cluster.leader(0);
        List<CommitRequests> commits = List.of(cluster.commit(0), cluster.commit(0));
        for (int i = 0; i < commits.size(); i++) {
            cluster.stage(commits.get(i).stage(puts(10L * i, 10L * i + 3 + i, "a")));
            CommitStep.Builder hold = commits.get(i).hold().toBuilder();
            hold.getHoldBuilder().getHomeBuilder().addRoutesBuilder().setTabletId(SUCCESSOR + i);
            cluster.step(0, hold.build());
        }
        CatalogState.Builder catalog = leader.cluster.catalog().state().toBuilder();
        catalog.setVersion(catalog.getVersion() + 1).getTablesBuilder(0).addAbandonedTabletIds(SUCCESSOR);
        leader.cluster.publish(catalog.build());

        CommitOutcome doubted = CommitRequests.ABORTED.toBuilder()
                .setDoubt(CommitOutcome.Doubt.newBuilder().setHistory(SUCCESSOR + 1))
                .build();
        commits.forEach(commit -> cluster.step(0, commit.tell(doubted)));

        assertThat(leader.aside.entrySet())
                .filteredOn(file -> file.getKey().endsWith(".rows.txt"))
                .extracting(file -> file.getValue().toStringUtf8())
                .singleElement()
                .asString()
                .contains("3 rows", "may have lost");
        assertThat(cluster.write(puts(0, 20, "b"))).hasSize(20);
    }

    @Test
    void aLeaderThatHearsOfTheForceTakesNoMoreWrites() {
        WriteRequest write = cluster.next(puts(0, 1, "a"));
        Server leader = cluster.leader(0);
        cluster.sampleEverything();
        CatalogState.Builder catalog =
                leader.cluster.catalog().state().toBuilder().setVersion(2);
        catalog.getTablesBuilder(0).addAbandonedTabletIds(TABLET);

        leader.cluster.publish(catalog.build());

        assertThat(cluster.call(leader, TabletMethods.WRITE, write).hasRedirect())
                .isTrue();
    }

    private List<Server> othersThan(Server survivor) {
        return cluster.servers.subList(0, 3).stream()
                .filter(server -> !server.equals(survivor))
                .toList();
    }

    private void succeed(Server survivor) {
        cluster.call(survivor, TabletAdminMethods.ABANDON, succession(survivor));
        cluster.until(() -> survivor.holds(0, tablet -> tablet.id() == SUCCESSOR && tablet.leading()));
    }

    private static AbandonReplicaRequest succession(Server survivor) {
        return AbandonReplicaRequest.newBuilder()
                .setTabletId(TABLET)
                .setSuccessor(TabletDescriptor.newBuilder()
                        .setTabletId(SUCCESSOR)
                        .setTableId(TABLE)
                        .addVoters(survivor.node())
                        .setVersion(VERSION))
                .build();
    }

    private InspectReplicaResponse inspect(Server server, long tabletId) {
        return cluster.call(
                server,
                TabletAdminMethods.INSPECT,
                InspectReplicaRequest.newBuilder().setTabletId(tabletId).build());
    }
}
