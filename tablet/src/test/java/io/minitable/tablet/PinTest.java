package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.describeRows;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.VirtualServers.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.HashBand;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.PinLease;
import io.minitable.protocol.PinRef;
import io.minitable.protocol.PinRequest;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.VersionRequest;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PinTest {
    private final VirtualServers cluster =
            new VirtualServers(Map.of("tablet.max_pins", "2", "tablet.pin_bytes", "20KB"));
    private final List<Server> replicas = cluster.servers.subList(0, 3);

    @BeforeEach
    void awaitAllReplicas() {
        cluster.until(() -> replicas.stream().allMatch(server -> server.role.isHealthy()));
    }

    private PinResponse commit(long pinId, PinStep.Builder step) {
        PinResponse response = cluster.call(
                cluster.leader(0),
                TabletMethods.PIN,
                PinRequest.newBuilder()
                        .setTableId(TABLE)
                        .setTabletId(TABLET)
                        .setKey(key(0).toByteString())
                        .setStep(step.setPinId(pinId))
                        .build());
        assertThat(response.hasRedirect()).isFalse();
        return response;
    }

    private PinResponse hold(long pinId) {
        return commit(pinId, PinStep.newBuilder().setHold(Empty.getDefaultInstance()));
    }

    private PinResponse fix(long pinId, long timestamp) {
        return commit(pinId, PinStep.newBuilder().setFixAt(timestamp));
    }

    private PinRef pinNow(long pinId) {
        return ref(
                pinId,
                commit(pinId, PinStep.newBuilder().setHoldAndFix(Empty.getDefaultInstance()))
                        .getAt());
    }

    private static PinRef ref(long pinId, long timestamp) {
        return PinRef.newBuilder()
                .setPinId(pinId)
                .setTabletId(TABLET)
                .setTimestamp(timestamp)
                .build();
    }

    private static List<String> rows(Server server, PinRef pin) {
        return describeRows(server.role.tablets().pinnedView(pin), HashBand.ALL);
    }

    private void tell(PinLease.Builder news) {
        replicas.forEach(server -> cluster.call(server, TabletMethods.PIN_LEASE, news.build()));
    }

    @Test
    void everyReplicaShowsExactlyTheWritesUpToTheTimestamp() {
        cluster.write(List.of(put(2, "a"), put(4, "a"), put(6, "a")));
        hold(1);
        long timestamp = cluster.write(List.of(put(1, "b"), delete(2), put(4, "b"), put(5, "b"), put(9, "b")))
                .getLast();
        List<String> expected = cluster.leader(0).rowsAround(0);
        cluster.write(List.of(put(2, "c"), delete(4), put(6, "c"), put(7, "c")));
        fix(1, timestamp);
        cluster.write(puts(0, 10, "d"));

        for (Server server : replicas) {
            cluster.awaitSameRows(0, server);
            assertThat(rows(server, ref(1, timestamp))).hasSize(5).isEqualTo(expected);
        }
    }

    @Test
    void noWriteFallsAtOrBelowTheTimestampToWhichAVersionIsComplete() {
        long watermark = cluster.write(puts(0, 1, "a")).getLast() + 50_000;
        VersionRequest request = VersionRequest.newBuilder()
                .setTableId(TABLE)
                .setTabletId(TABLET)
                .setKey(key(0).toByteString())
                .setCompleteTo(watermark)
                .build();
        assertThat(cluster.call(cluster.leader(0), TabletMethods.VERSION, request)
                        .getUnchangedSince())
                .isBetween(1L, watermark);
        assertThat(cluster.write(puts(0, 1, "b")).getLast()).isGreaterThan(watermark);
    }

    @Test
    void aTimestampWithinOneEntryDividesItsWrites() {
        hold(1);
        List<Long> timestamps = cluster.write(cluster.next(puts(0, 5, "a")).toBuilder()
                .setOrder(WriteRequest.Order.RISING)
                .build());
        fix(1, timestamps.get(2));

        GetRequest.Builder get = GetRequest.newBuilder().setPin(ref(1, timestamps.get(2)));
        List.of(0, 1, 2, 3, 4).forEach(each -> get.addKeys(key(each).toByteString()));
        assertThat(cluster.call(cluster.leader(0), TabletMethods.GET, get.build())
                        .getRowsList())
                .map(StoredRow::getCommitTimestamp)
                .isEqualTo(timestamps.subList(0, 3));
    }

    @Test
    void nothingCommitsAtOrBelowAFixedTimestamp() {
        long ahead = hold(1).getAt() + 5_000_000;
        fix(1, ahead);
        assertThat(cluster.write(puts(0, 1, "a")).getFirst()).isGreaterThan(ahead);
    }

    @Test
    void aPinOutlastsItsLeaderASplitAndAMove() {
        cluster.write(puts(0, 20, "a"));
        List<String> expected = cluster.leader(0).rowsAround(0);
        long timestamp = hold(1).getAt();
        Server first = cluster.leader(0);
        first.losePower();
        assertThat(fix(1, timestamp).hasTablet()).isTrue();
        first.restart();

        Server leaving = cluster.leader(0);
        cluster.split(10, 2);
        cluster.place(
                10,
                cluster.servers.stream()
                        .filter(server -> !server.equals(leaving))
                        .toList());
        cluster.until(() -> leaving.holding(10) == null);
        cluster.write(puts(10, 20, "b"));

        assertThat(rows(leaving, ref(1, timestamp))).isEqualTo(expected);
    }

    @Test
    void anOpenPinIsDroppedRatherThanMissAWrite() {
        long beforeWrite = cluster.write(puts(0, 1, "a")).getFirst() - 1;
        hold(1);
        assertThat(fix(1, beforeWrite).hasTablet()).isFalse();

        hold(2);
        long tooMany = cluster.write(puts(0, 200, "a")).getLast();
        assertThat(fix(2, tooMany).hasTablet()).isFalse();

        long beforeMany = hold(4).getAt();
        cluster.write(puts(0, 200, "b"));
        assertThat(fix(4, beforeMany).hasTablet()).isTrue();
    }

    @Test
    void bothHalvesOfASplitGoOnWithAnOpenPin() {
        cluster.write(puts(0, 20, "a"));
        hold(1);
        cluster.write(List.of(put(1, "b"), delete(2), put(11, "b"), delete(12)));
        cluster.split(10, 2);
        long timestamp = Math.max(
                cluster.write(List.of(put(3, "c"))).getLast(),
                cluster.write(List.of(put(13, "c"), delete(14))).getLast());
        List<String> left = cluster.leader(0).rowsAround(0);
        List<String> right = cluster.leader(10).rowsAround(10);

        assertThat(fix(1, timestamp).getTablet().getKeys().getEnd()).isEqualTo(key(10).toByteString());
        cluster.call(
                cluster.leader(10),
                TabletMethods.PIN,
                PinRequest.newBuilder()
                        .setTableId(TABLE)
                        .setTabletId(2)
                        .setKey(key(10).toByteString())
                        .setStep(PinStep.newBuilder().setPinId(1).setFixAt(timestamp))
                        .build());
        cluster.write(puts(0, 10, "d"));
        cluster.write(puts(10, 20, "d"));

        for (Server server : replicas) {
            cluster.awaitSameRows(0, server);
            cluster.awaitSameRows(10, server);
            assertThat(rows(server, ref(1, timestamp))).hasSize(9).isEqualTo(left);
            assertThat(rows(server, ref(1, timestamp).toBuilder().setTabletId(2).build()))
                    .hasSize(8)
                    .isEqualTo(right);
        }
    }

    @Test
    void theBoundOnPinsIsLive() {
        var _ = pinNow(1);
        replicas.forEach(server -> server.process.settings().alter(Map.of("tablet.max_pins", "1")));
        assertFails(() -> hold(2), SqlState.OVERLOADED);
    }

    @Test
    void aLoneReaderPinsMoreTabletsThanTheBound() {
        cluster.split(10, 2);
        replicas.forEach(server -> server.process.settings().alter(Map.of("tablet.max_pins", "1")));
        hold(1);

        PinResponse second = cluster.call(
                cluster.leader(10),
                TabletMethods.PIN,
                PinRequest.newBuilder()
                        .setTableId(TABLE)
                        .setTabletId(2)
                        .setKey(key(10).toByteString())
                        .setStep(PinStep.newBuilder().setPinId(1).setHold(Empty.getDefaultInstance()))
                        .build());

        assertThat(second.hasTablet()).isTrue();
        assertFails(() -> hold(2), SqlState.OVERLOADED);
    }

    @Test
    void pinsAreBoundedInNumberAndLastOnlyWhileRenewed() {
        cluster.write(puts(0, 3, "a"));
        PinRef renewed = pinNow(1);
        PinRef forgotten = pinNow(2);
        assertFails(() -> hold(3), SqlState.OVERLOADED);

        for (int i = 0; i < 3; i++) {
            cluster.world.runFor(TabletMethods.LEASE_TIME.dividedBy(2));
            tell(PinLease.newBuilder().setPinId(1));
        }
        assertThat(rows(cluster.leader(0), renewed)).hasSize(3);
        assertFails(() -> rows(cluster.leader(0), forgotten), SqlState.SERIALIZATION_FAILURE);

        tell(PinLease.newBuilder().setPinId(1).setReleased(true));
        cluster.world.runFor(Duration.ofMillis(10));
        assertFails(() -> rows(cluster.leader(0), renewed), SqlState.SERIALIZATION_FAILURE);
    }

    @Test
    void aReleaseThatOvertakesItsHoldLeavesNoPin() {
        tell(PinLease.newBuilder().setPinId(1).setReleased(true));
        assertThat(hold(1).hasTablet()).isFalse();
    }
}
