package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ListNodesResponse;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Futures;
import io.minitable.rpc.PackedRoutes;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.KeeperMethods;
import io.minitable.rpc.methods.RoutingMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts what the controllers receive. {@code -Dcontrol.servers=1000} runs it at the size that they are designed for. */
class ControlScaleTest {
    private static final int SERVERS = Integer.getInteger("control.servers", 60);
    private static final int TABLETS_PER_SERVER = 20;

    private final VirtualCluster cluster = new VirtualCluster(4, SERVERS);
    private long calls;
    private long bytes;

    @Test
    void aSettledClusterCostsTheControllersAboutTwoSmallCallsAServerASecondHoweverManyTablets() {
        cluster.createTable("docs", SERVERS * TABLETS_PER_SERVER);
        cluster.runSeconds(40);
        cluster.world.network().observe(packet -> {
            if (VirtualCluster.CONTROLLERS.contains(packet.from())
                    != VirtualCluster.CONTROLLERS.contains(packet.to())) {
                calls += packet.isAnswer() ? 0 : 1;
                bytes += packet.message().getSerializedSize();
            }
        });

        cluster.runSeconds(20);

        assertThat(calls / 20.0 / SERVERS).isBetween(2.0, 2.3);
        assertThat(bytes / 20.0 / SERVERS).isLessThan(200);
    }

    /** A walk in one task would allocate eight times as much for eight times the tablets. */
    @Test
    void noTaskOfTheLeaderGrowsWithATablesTablets() {
        long small = largestTaskBytes(1_500);
        assertThat(largestTaskBytes(12_000)).isLessThan(2 * small);
    }

    private static long largestTaskBytes(int tablets) {
        VirtualCluster cluster = new VirtualCluster(4, 30);
        cluster.createTable("docs", tablets);
        cluster.await(cluster.client.createSample("docs", Rate.parse("1%")));
        cluster.runSeconds(5);
        ControllerChannel leader = new ControllerChannel(cluster.gateway.process, cluster.gateway.agent);
        Duration timeout = Duration.ofSeconds(5);
        LocateRequest locate = LocateRequest.newBuilder()
                .setTableId(cluster.table("docs").getId())
                .setMaxRoutes(Integer.MAX_VALUE)
                .setWantsSize(true)
                .build();
        LongSummaryStatistics bytes = new LongSummaryStatistics();
        for (boolean hasLoadedClasses : List.of(false, true)) {
            if (hasLoadedClasses) {
                cluster.leader().process.observeTasks(cost -> bytes.accept(cost.allocatedBytes()));
            }
            assertThat(cluster.await(leader.call(KeeperMethods.SAMPLE_STATUS, Empty.getDefaultInstance(), timeout))
                            .getTablesList())
                    .hasSize(1);
            assertThat(cluster.await(leader.call(RoutingMethods.LOCATE, locate, timeout))
                            .getRoutesList())
                    .isNotEmpty();
            assertThat(cluster.await(cluster.client.listNodes()).stream()
                            .mapToInt(NodeListing::getLeaders)
                            .sum())
                    .isEqualTo(tablets);
            assertThat(cluster.tablets())
                    .extracting(tablet -> Key.from(tablet.getRoute().getKeys().getStart()))
                    .hasSize(tablets)
                    .isSorted()
                    .doesNotHaveDuplicates();
            cluster.runSeconds(3);
        }
        return bytes.getMax();
    }

    @Test
    void clientsThatAllWantEveryRouteAreServedAtOnePaceAndOneThatWantsAFewAtOnce() {
        cluster.createTable("docs", SERVERS * TABLETS_PER_SERVER);
        ControllerChannel leader = new ControllerChannel(cluster.gateway.process, cluster.gateway.agent);
        LocateRequest few = LocateRequest.newBuilder()
                .setTableId(cluster.table("docs").getId())
                .setMaxRoutes(16)
                .build();
        long[] routes = new long[50];
        for (int client = 0; client < routes.length; client++) {
            askAgainAndAgain(leader, few.toBuilder().setMaxRoutes(2_000).build(), routes, client);
        }

        cluster.runSeconds(2);
        var answer = leader.call(RoutingMethods.LOCATE, few, Duration.ofSeconds(2));
        cluster.world.runFor(Duration.ofMillis(10));

        assertThat(answer).isCompleted();
        assertThat(routes).doesNotContain(0);
        assertThat(LongStream.of(routes).sum()).isBetween(50_000L, 120_000L);
    }

    @Test
    void aHundredNewClientsHaveAllTheRoutesOfALargeTableWithinSeconds() {
        cluster.createTable("docs", 6_000);
        ControllerChannel leader = new ControllerChannel(cluster.gateway.process, cluster.gateway.agent);
        LocateRequest request = LocateRequest.newBuilder()
                .setTableId(cluster.table("docs").getId())
                .setMaxRoutes(2_000)
                .setTakesPage(true)
                .build();
        List<CompletableFuture<Integer>> counts = Stream.generate(() -> countRoutes(leader, request, new HashSet<>()))
                .limit(100)
                .toList();

        cluster.runSeconds(3);

        assertThat(counts).allSatisfy(count -> assertThat(count).isCompletedWithValue(6_000));
    }

    private static CompletableFuture<Integer> countRoutes(
            ControllerChannel leader, LocateRequest request, Set<Long> ids) {
        return leader.call(RoutingMethods.LOCATE, request, Duration.ofSeconds(2))
                .thenCompose(response -> {
                    List<TabletRoute> routes =
                            response.hasPage() ? PackedRoutes.unpack(response.getPage()) : response.getRoutesList();
                    routes.forEach(route -> ids.add(route.getTabletId()));
                    ByteString end = routes.getLast().getKeys().getEnd();
                    return end.isEmpty()
                            ? CompletableFuture.completedFuture(ids.size())
                            : countRoutes(
                                    leader, request.toBuilder().setStartKey(end).build(), ids);
                });
    }

    @Test
    void gatewaysThatListTheNodesTogetherShareOneListing() {
        ControllerChannel leader = new ControllerChannel(cluster.gateway.process, cluster.gateway.agent);
        cluster.createTable("docs", 1);
        Set<ListNodesResponse> listings = Sets.newIdentityHashSet();

        listings.addAll(cluster.await(Futures.all(Stream.generate(
                        () -> leader.call(ControlMethods.LIST_NODES, Empty.getDefaultInstance(), Duration.ofSeconds(5)))
                .limit(36)
                .toList())));

        assertThat(listings).hasSizeLessThan(5);
    }

    @Test
    void clientsThatAllMissTheirLeadersAreSlowedDown() {
        cluster.createTable("docs", 100);
        ControllerChannel leader = new ControllerChannel(cluster.gateway.process, cluster.gateway.agent);
        LocateRequest one = LocateRequest.newBuilder()
                .setTableId(cluster.table("docs").getId())
                .build();
        long[] routes = new long[100];
        for (int client = 0; client < routes.length; client++) {
            askAgainAndAgain(leader, one, routes, client);
        }

        cluster.runSeconds(1);

        assertThat(routes).doesNotContain(0);
        assertThat(LongStream.of(routes).sum()).isLessThan(1_100);
    }

    private static void askAgainAndAgain(ControllerChannel leader, LocateRequest request, long[] routes, int client) {
        var _ = leader.call(RoutingMethods.LOCATE, request, Duration.ofSeconds(2))
                .thenAccept(response -> {
                    routes[client] += response.getRoutesCount();
                    askAgainAndAgain(leader, request, routes, client);
                });
    }

    @Test
    void aBurstOfChangesReachesEveryNodeInFewerCatalogsThanChanges() {
        VirtualCluster large = new VirtualCluster(4, 300);
        large.runSeconds(5);
        large.world
                .network()
                .observe(packet -> calls +=
                        packet.message() instanceof ReadCatalogResponse response && response.hasCatalog() ? 1 : 0);
        large.createTable("docs", 1);
        calls = 0;
        for (int percent = 1; percent <= 20; percent++) {
            large.await(large.client.createSample("docs", Rate.parse(percent + "%")));
            large.await(large.client.dropSample("docs", Rate.parse(percent + "%")));
        }
        large.world.runFor(Duration.ofMillis(300));

        long version = large.gateway.agent.catalog().version();
        assertThat(large.nodes.values()).allMatch(node -> node.agent.catalog().version() == version);
        assertThat(calls / 300).isLessThan(20);
    }

    @Test
    void aGatewayWithoutControllersRenewsItsLeaseWithAFewServers() {
        cluster.runSeconds(5);
        Set<String> asked = new HashSet<>();
        cluster.world.network().observe(packet -> {
            if (packet.method().equals(ControlMethods.WITNESS_CATALOG) && !packet.isAnswer()) {
                asked.add(packet.to());
            }
        });
        cluster.controllers().forEach(VirtualCluster.Node::crash);
        cluster.runSeconds(10);
        assertThat(cluster.gateway.agent.catalogVouchedFor()).isDone();
        assertThat(asked).hasSize(5);

        List<String> spared = cluster.nodes.keySet().stream()
                .filter(name -> name.startsWith("t") && !asked.contains(name))
                .limit(2)
                .toList();
        cluster.nodes.keySet().stream()
                .filter(name -> name.startsWith("t") && !spared.contains(name))
                .forEach(name -> cluster.node(name).crash());
        for (int tenth = 0; tenth < 100; tenth++) {
            cluster.world.runFor(Duration.ofMillis(100));
            assertThat(cluster.gateway.agent.catalogVouchedFor()).isDone();
        }
    }

    @Test
    void aDoubledClusterBalancesByItself() {
        cluster.createTable("docs", SERVERS * TABLETS_PER_SERVER);

        IntStream.rangeClosed(1, SERVERS).forEach(number -> cluster.start("new" + number, NodeRole.TABLET));
        cluster.runSeconds(5);

        cluster.runUntil(() -> cluster.await(cluster.client.listNodes()).stream()
                .filter(node -> node.getNode().getRolesList().contains(NodeRole.TABLET))
                .allMatch(node -> Math.abs(node.getReplicas() - 30) <= 4 && Math.abs(node.getLeaders() - 10) <= 4));
    }
}
