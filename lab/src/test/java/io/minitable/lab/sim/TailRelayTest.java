package io.minitable.lab.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Settings;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.query.fetch.RelayedTailCaller;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.rpc.tails.TailCaller;
import io.minitable.rpc.tails.TailDifferences;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import io.minitable.tablet.tail.TailRelay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gateways ask a thousand stand-ins for tablet servers, on virtual time. */
class TailRelayTest {
    private static final int SERVERS = 1_000;
    private static final long WATERMARK_AGE_MICROS = 80_000;

    private final World world = new World(1);
    private final Map<String, VirtualProcess> servers = new LinkedHashMap<>();
    private final Map<String, Integer> rowCounts = new HashMap<>();
    private final Multiset<String> callsTo = HashMultiset.create();
    private final Multiset<String> callsFrom = HashMultiset.create();
    private final Multiset<String> relays = HashMultiset.create();

    @BeforeEach
    void startServers() {
        for (int i = 0; i < SERVERS; i++) {
            String name = "t" + i;
            VirtualProcess server = world.start(name, Settings.defaults());
            servers.put(name, server);
            rowCounts.put(name, 1);
            server.rpc().serve(QueryMethods.TAILS, request -> {
                callsTo.add(name);
                return completedFuture(TailDifferences.abridged(
                                reply(name, request.getWantedSince()),
                                request.getKnownVersion(),
                                request.getKnownThrough())
                        .build());
            });
            TailRelay.start(server, servers::containsKey);
        }
        world.network().observe(packet -> {
            if (!packet.isAnswer() && packet.from().startsWith("g")) {
                callsFrom.add(packet.from());
                relays.add(packet.to());
            }
        });
        world.runFor(Duration.ofSeconds(10));
    }

    private long nowMicros() {
        return world.nowNanos() / 1_000;
    }

    /** It reaches back to the last whole second before what is wanted. */
    private TailsReply reply(String server, long wantedSince) {
        long since = wantedSince - wantedSince % 1_000_000;
        return TailsReply.newBuilder()
                .setVersion(since + 100 + rowCounts.get(server))
                .setSince(since)
                .setThrough(nowMicros())
                .addRanges(Messages.of(KeyRange.ALL))
                .addAllRows(IntStream.range(0, rowCounts.get(server))
                        .mapToObj(row -> TailRow.newBuilder()
                                .setKey(Key.of(server).toByteString())
                                .setPriority(row)
                                .setCommitTimestamp(row == 0 ? 1 : 10_000_001)
                                .build())
                        .toList())
                .build();
    }

    private final class Gateway {
        private final TailCaller caller;
        private final Map<String, TailsReply> known = new HashMap<>();

        Gateway(int number, boolean relays) {
            VirtualProcess process = world.start("g" + number, Settings.defaults());
            caller = relays ? new RelayedTailCaller(process) : TailCaller.direct(process.rpc());
        }

        TailsReply known(String server) {
            return known.getOrDefault(server, TailsReply.getDefaultInstance());
        }

        CompletableFuture<?> ask(Set<String> asked, long timestamp) {
            Map<String, TailsRequest> requests = Maps.toMap(
                    asked,
                    server -> TailsRequest.newBuilder()
                            .setMaxBytes(4096)
                            .setWantedSince(timestamp)
                            .setKnownVersion(known(server).getVersion())
                            .setKnownThrough(known(server).getThrough())
                            .build());
            List<CompletableFuture<Void>> replies = new ArrayList<>();
            caller.callAll(requests, timestamp)
                    .forEach((server, abridged) -> replies.add(abridged.thenCompose(reply -> TailDifferences.completed(
                                    reply, known(server), caller, server, requests.get(server)))
                            .thenAccept(reply -> known.put(server, reply))));
            return Futures.all(replies);
        }

        /** Gives the servers whose replies do not hold at the timestamp. */
        List<String> round(long timestamp) {
            world.await(ask(servers.keySet(), timestamp));
            return lacking(timestamp);
        }

        List<String> lacking(long timestamp) {
            return servers.keySet().stream()
                    .filter(server -> known(server).getSince() > timestamp
                            || known(server).getThrough() < timestamp)
                    .toList();
        }
    }

    @Test
    void aPanelMakesFewCallsAndAServerGetsNoMoreForMoreGateways() {
        List<Gateway> gateways = IntStream.range(0, 36)
                .mapToObj(number -> new Gateway(number, true))
                .toList();
        // Each has 14 panels in one second.
        for (int panel = 0; panel < 14 * gateways.size(); panel++) {
            Gateway gateway = gateways.get(panel % gateways.size());
            long watermark = nowMicros() - WATERMARK_AGE_MICROS;
            CompletableFuture<?> round = gateway.ask(servers.keySet(), watermark);
            world.runFor(Duration.ofMillis(2));
            if (panel % 50 == 0) {
                world.await(round);
                assertThat(gateway.lacking(watermark)).isEmpty();
            }
        }

        assertThat(callsFrom.entrySet()).allMatch(calls -> calls.getCount() == 14 * 32);
        assertThat(relays.elementSet()).hasSize(32);
        assertThat(callsTo.entrySet()).hasSize(SERVERS).allMatch(calls -> calls.getCount() <= 45);
    }

    @Test
    void eachGatewayGetsTheRowsThatItLacks() {
        Gateway early = new Gateway(1, true);
        Gateway late = new Gateway(2, true);
        assertThat(early.round(nowMicros())).isEmpty();
        rowCounts.put("t7", 3);
        world.runFor(Duration.ofMillis(100));

        for (Gateway gateway : List.of(late, early)) {
            assertThat(gateway.round(nowMicros())).isEmpty();
            assertThat(servers.keySet())
                    .allSatisfy(server -> assertThat(gateway.known(server).getRowsList())
                            .containsExactlyInAnyOrderElementsOf(
                                    reply(server, 0).getRowsList()));
        }
    }

    @Test
    void aQueryOfThePastIsNotGivenWhatWasAskedForThePresent() {
        assertThat(new Gateway(1, true).round(nowMicros())).isEmpty();

        assertThat(new Gateway(2, true).round(nowMicros() - 5_000_000)).isEmpty();
    }

    @Test
    void aPausedRelayAndAPausedServerHoldUpNoOtherReply() {
        Gateway gateway = new Gateway(1, true);
        assertThat(gateway.round(nowMicros())).isEmpty();
        String relay = relays.iterator().next();
        String plain = servers.keySet().stream()
                .filter(server -> !relays.contains(server))
                .findFirst()
                .orElseThrow();
        servers.get(relay).pause();
        servers.get(plain).pause();
        world.runFor(Duration.ofMillis(100));

        long startMicros = nowMicros();
        assertThat(gateway.round(startMicros)).containsExactlyInAnyOrder(relay, plain);
        assertThat(nowMicros() - startMicros).isLessThan(200_000);

        world.runFor(TailCaller.TIMEOUT);
        assertThat(gateway.round(nowMicros())).hasSize(2);
        assertThat(gateway.known(plain).getIsScanning()).isFalse();
        assertThat(gateway.known(plain).getRangesList()).isEmpty();
    }

    @Test
    void aRelayCallsOnlyTheClustersTabletServers() {
        Set<String> asked = Set.copyOf(servers.keySet());
        servers.remove("t7");
        Gateway gateway = new Gateway(1, true);

        world.await(gateway.ask(asked, nowMicros()));

        assertThat(callsTo.elementSet()).isEqualTo(servers.keySet());
    }

    @Test
    void untilAnUpgradeIsFinishedEachServerIsAskedItself() {
        assertThat(new Gateway(1, false).round(nowMicros())).isEmpty();

        assertThat(relays.elementSet()).hasSize(SERVERS);
    }
}
