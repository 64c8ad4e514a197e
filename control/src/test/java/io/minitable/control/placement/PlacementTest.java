package io.minitable.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.placement.Server.Liveness;
import java.time.Duration;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private final ModelCluster cluster = new ModelCluster();

    @Test
    void newTabletsAreSpreadEvenlyAndNeedNoMoves() {
        cluster.addServers(6).createTablets(24);

        assertThat(cluster.settle()).isEmpty();
        assertThat(cluster.replicaCounts().getMin()).isEqualTo(12);
        assertThat(cluster.leaderCounts().getMax()).isLessThanOrEqualTo(5);
    }

    @Test
    void aServersPeersDoNotGrowWithTheCluster() {
        cluster.addServers(300).createTablets(3_000).settle();

        assertThat(cluster.peerCounts().getMax()).isLessThanOrEqualTo(8);
    }

    @Test
    void aLargeTableStartsBalancedWithEachServersTabletsCloseTogetherAndOnSeparateHosts() {
        cluster.addServers(600, id -> "host-" + (id - 1) / 4).createTablets(4_800);
        IntSummaryStatistics leaders = cluster.leaderCounts();

        assertThat(cluster.settle()).isEmpty();
        assertThat(leaders.getMin()).isGreaterThanOrEqualTo(7);
        assertThat(leaders.getMax()).isLessThanOrEqualTo(9);
        assertThat(cluster.tablets.values()).allMatch(tablet -> cluster.hostsOf(tablet) == 3);
        assertThat(cluster.layout().holders())
                .allMatch(holder -> Collections.max(holder.tabletIds) - Collections.min(holder.tabletIds) < 64);
    }

    @Test
    void aDoubledClusterStillKeepsEachServerToAFewShards() {
        int tabletsInAShard = 240;
        cluster.addServers(300)
                .createTablets(20 * tabletsInAShard)
                .addServers(300)
                .settle();

        IntSummaryStatistics shards = cluster.layout().holders().stream()
                .mapToInt(holder -> (int) holder.tabletIds.stream()
                        .map(id -> (id - 1) / tabletsInAShard)
                        .distinct()
                        .count())
                .summaryStatistics();

        assertThat(shards.getAverage()).isLessThan(5);
    }

    @Test
    void laterTablesKeepToTheTeamsOfTheFirst() {
        cluster.addServers(70).createTablets(560).createTablets(280).createTablets(10);

        assertThat(cluster.peerCounts().getMax()).isEqualTo(6);
    }

    @Test
    void smallTablesGoToTheLightestServers() {
        cluster.addServers(60);
        for (int table = 0; table < 30; table++) {
            cluster.createTablets(4);
        }

        assertThat(cluster.replicaCounts().getMin()).isGreaterThanOrEqualTo(5);
        assertThat(cluster.replicaCounts().getMax()).isLessThanOrEqualTo(7);
    }

    @Property(tries = 150)
    void aNewTablesReplicasAreOnAsManyHostsAsThereAre(
            @ForAll @Size(min = 3, max = 60) List<@IntRange(max = 5) Integer> hosts,
            @ForAll @IntRange(min = 1, max = 100) int tablets) {
        ModelCluster random = new ModelCluster().addServers(hosts.size(), id -> "host-" + hosts.get((int) id - 1));

        random.createTablets(tablets);

        long wanted = Math.min(3, hosts.stream().distinct().count());
        assertThat(random.tablets.values())
                .hasSize(tablets)
                .allMatch(tablet -> Set.copyOf(tablet.replicas()).size() == 3 && random.hostsOf(tablet) == wanted);
    }

    @Test
    void aDoubledClusterBalancesWithLittleMoreThanTheFewestMoves() {
        cluster.addServers(10).createTablets(80).addServers(10);

        assertThat(cluster.settle()).hasSizeLessThanOrEqualTo(135);
        assertThat(cluster.replicaCounts().getMin()).isGreaterThanOrEqualTo(11);
        assertThat(cluster.replicaCounts().getMax()).isLessThanOrEqualTo(13);
        assertThat(cluster.leaderCounts().getMin()).isPositive();
    }

    @Test
    void hotTabletsEndUpOnDifferentServers() {
        cluster.addServers(6);
        for (int hot = 0; hot < 2; hot++) {
            cluster.put(List.of(1L, 2L, 3L), 20_000);
            cluster.put(List.of(4L, 5L, 6L), 0);
        }

        cluster.settle();

        assertThat(cluster.tablets.get(1L).replicas())
                .doesNotContainAnyElementsOf(cluster.tablets.get(3L).replicas());
    }

    @Test
    void aDifferenceInLoadMustLastButANewServerIsFilledAtOnce() {
        Imbalances imbalances = new Imbalances(() -> Duration.ofNanos(100));
        cluster.addServers(6).put(List.of(1L, 2L, 3L), 20_000);
        cluster.put(List.of(4L, 5L, 6L), 0);

        assertThat(imbalances.lasting(cluster.layout(), 0)).isEmpty();
        assertThat(imbalances.lasting(cluster.addServers(1).layout(), 50)).containsExactly(7L);
        assertThat(imbalances.lasting(cluster.layout(), 100)).hasSize(7);
    }

    @Test
    void theTimeForWhichAServerWasSlowDoesNotCountTowardsItsImbalance() {
        Imbalances imbalances = new Imbalances(() -> Duration.ofNanos(100));
        cluster.addServers(6).put(List.of(1L, 2L, 3L), 20_000);
        cluster.put(List.of(4L, 5L, 6L), 0);
        cluster.mark(4, Liveness.UP, false, true);
        assertThat(imbalances.lasting(cluster.layout(), 0)).isEmpty();

        cluster.mark(4, Liveness.UP, false, false);
        assertThat(imbalances.lasting(cluster.layout(), 100)).hasSize(5).doesNotContain(4L);
        assertThat(imbalances.lasting(cluster.layout(), 200)).contains(4L);
    }

    @Test
    void aSilentServerKeepsItsReplicasAndAGoneOneLosesThem() {
        cluster.addServers(6).createTablets(24);

        cluster.mark(1, Liveness.SILENT, false, false);
        assertThat(cluster.settle()).isEmpty();

        cluster.mark(1, Liveness.GONE, false, false);
        cluster.settle();
        assertThat(cluster.replicasOn(1)).isZero();
        assertThat(cluster.replicaCounts().getSum()).isEqualTo(72);
    }

    @Test
    void aDrainWaitsWhileAReplicaThatWouldStayIsDown() {
        cluster.addServers(4).put(List.of(1L, 2L, 3L), 0);
        cluster.mark(1, Liveness.UP, true, false);
        cluster.mark(2, Liveness.SILENT, false, false);
        assertThat(cluster.settle()).isEmpty();

        cluster.mark(2, Liveness.UP, false, false);
        assertThat(cluster.settle()).containsExactly(new Move(1, List.of(2L, 3L, 4L), Move.Reason.DRAIN));
    }

    @Test
    void aForcedTabletGrowsBackToThreeReplicas() {
        cluster.addServers(3).put(List.of(2L), 0);

        cluster.settle();

        assertThat(cluster.tablets.get(1L).replicas()).containsExactlyInAnyOrder(1L, 2L, 3L);
    }

    @Test
    void aPassStartsABoundedNumberOfCopiesOnOneServer() {
        cluster.addServers(3).createTablets(30).addServers(1);
        cluster.mark(1, Liveness.GONE, false, false);

        assertThat(new ReplicaRepairer(cluster.layout(), 3, 4).plan()).hasSize(4);
    }

    @Test
    void aRepairCopiesToTheWholeTeamEvenIfOneServerIsEmpty() {
        cluster.addServers(7).createTablets(140).addServers(1);
        cluster.mark(1, Liveness.GONE, false, false);

        List<Move> moves = new ReplicaRepairer(cluster.layout(), 3, 4).plan();

        assertThat(moves.stream().map(move -> move.replicas().getLast()).distinct())
                .hasSizeGreaterThanOrEqualTo(6);
    }

    @Test
    void aServersTabletsAreSpreadOverItsPeersSoThatAllOfThemServeARepair() {
        Layout layout = cluster.addServers(7).createTablets(210).layout();

        for (Layout.Holder holder : layout.holders()) {
            assertThat(layout.holders())
                    .filteredOn(peer -> !peer.equals(holder))
                    .allMatch(peer -> layout.sharedTablets(holder, peer) >= 20);
        }
    }

    @Test
    void repairsKeepToTheTeamOfTheLostServer() {
        cluster.addServers(70).createTablets(1_400).mark(1, Liveness.GONE, false, false);

        cluster.settle();

        assertThat(cluster.peerCounts().getAverage()).isLessThan(7);
    }

    @Test
    void leadersLeaveASlowServerAndItsReplicasStay() {
        cluster.addServers(6).createTablets(24).mark(1, Liveness.UP, false, true);

        assertThat(cluster.settle()).isEmpty();
        assertThat(cluster.leadersOn(1)).isZero();
    }

    @Test
    void aSlowServerGetsItsShareOfANewTableAndNoLeaders() {
        cluster.addZone("a", 4).addZone("b", 4).addZone("c", 4).mark(1, Liveness.UP, false, true);

        cluster.createTablets(240);

        assertThat(cluster.replicasOn(1)).isEqualTo(60);
        assertThat(cluster.leadersOn(1)).isZero();
    }

    @Test
    void aServerThatHasTurnedDownAHandoverIsNotWaitedFor() {
        cluster.addServers(3).put(List.of(1L, 2L, 3L), 0);
        cluster.mark(1, Liveness.UP, true, false);

        for (long unready = 2; unready <= 3; unready++) {
            assertThat(new LeaderBalancer(cluster.layout()).evacuate(Set.of(unready)))
                    .extracting(LeaderBalancer.Handover::toServer)
                    .containsExactly(5 - unready);
        }
    }

    @Test
    void aRepairChoosesASlowServerOnlyIfThereIsNoOther() {
        cluster.addServers(5);
        for (int tablet = 0; tablet < 20; tablet++) {
            cluster.put(List.of(1L, 2L, 3L), 0);
        }
        cluster.mark(3, Liveness.GONE, false, false);
        cluster.mark(4, Liveness.UP, false, true);

        assertThat(new ReplicaRepairer(cluster.layout(), 3, 4).plan())
                .isNotEmpty()
                .allMatch(move -> move.replicas().contains(5L));

        cluster.mark(5, Liveness.GONE, false, false);

        assertThat(new ReplicaRepairer(cluster.layout(), 3, 4).plan())
                .isNotEmpty()
                .allMatch(move -> move.replicas().contains(4L));
    }

    @Test
    void pinnedTabletsAreNotMovedForBalance() {
        cluster.addServers(3).createTablets(9).addServers(3);
        cluster.changeAll(t -> new Tablet(t.id(), t.replicas(), t.leader(), 0, 0, Tablet.Freedom.PINNED));

        assertThat(cluster.settle()).isEmpty();
    }

    @Test
    void replicasLeaveASharedHostOnceThereAreOthers() {
        cluster.addServers(3, id -> "first").createTablets(6).addServers(2).settle();

        assertThat(cluster.tablets.values()).allMatch(tablet -> cluster.hostsOf(tablet) == 3);
    }

    @Property(tries = 150)
    void anyClusterSettlesWithReplicasOnAsManyHostsAsThereAre(
            @ForAll @Size(min = 4, max = 16) List<@IntRange(max = 5) Integer> hosts,
            @ForAll @Size(min = 1, max = 40) List<@IntRange(max = 30_000) Integer> writesPerSecond) {
        ModelCluster random = new ModelCluster();
        random.addServers(hosts.size(), id -> "host-" + hosts.get((int) id - 1));
        writesPerSecond.forEach(rate -> random.put(List.of(1L, 2L, 3L), rate));
        random.mark(1, Liveness.GONE, false, false);

        random.settle();

        long hostsLeft = hosts.stream().skip(1).distinct().count();
        assertThat(random.replicasOn(1)).isZero();
        for (Tablet tablet : random.tablets.values()) {
            assertThat(tablet.replicas()).hasSize(3).doesNotHaveDuplicates();
            assertThat(random.hostsOf(tablet)).isEqualTo(Math.min(3, hostsLeft));
        }
    }
}
