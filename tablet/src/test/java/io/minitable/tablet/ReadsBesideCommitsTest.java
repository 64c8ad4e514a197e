package io.minitable.tablet;

import static io.minitable.tablet.CommitRequests.ABORTED;
import static io.minitable.tablet.CommitRequests.committedAt;
import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.Requests.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitResponse;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Empty;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.PinRef;
import io.minitable.protocol.PinRequest;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.protocol.SourceRowsRequest;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.TabletVersion;
import io.minitable.protocol.VersionRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.PackedRows;
import io.minitable.rpc.methods.ShardMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import io.minitable.tablet.api.TabletView;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test is the coordinator and the home of each commit, so a part stays held for as long as it likes. */
class ReadsBesideCommitsTest {
    /** Many times what a read takes that does not wait. */
    private static final Duration A_WHILE = Duration.ofMillis(100);

    private final VirtualServers cluster = new VirtualServers(Map.of());
    private long commits;

    private record Part(CommitRequests requests, long firstKey, long heldAt) {}

    @BeforeEach
    void writeOldRows() {
        cluster.until(() -> cluster.servers.subList(0, 3).stream().allMatch(server -> server.role.isHealthy()));
        cluster.write(puts(0, 4, "old"));
    }

    @Test
    void aGetWaitsOnlyForHeldPartsThatHaveItsKeys() {
        stage(puts(0, 1, "staged"));
        Part part = hold(puts(1, 2, "new"));

        assertThat(values(cluster.world.await(get(0, 2)))).containsExactly(value("old"), value("old"));
        var waiting = get(1);
        assertWaits(waiting);
        commit(part, part.heldAt);
        assertThat(values(cluster.world.await(waiting))).containsExactly(value("new"));
    }

    @Test
    void aReadGoesOnWithTheOldRowsOnceTheCommitIsAborted() {
        Part part = hold(puts(1, 3, "new"));
        var waiting = scan();
        assertWaits(waiting);
        tell(part, ABORTED);
        assertThat(values(cluster.world.await(waiting))).hasSize(4).containsOnly(value("old"));
    }

    @Test
    void aScanEndsThoughSomePartIsAlwaysHeldAndMissesNoCommitBelowAWriteThatItShows() {
        Part first = hold(puts(0, 1, "first"));
        var waiting = scan();
        assertWaits(waiting);
        Part second = hold(puts(1, 2, "second"));
        cluster.write(puts(2, 3, "above the second"));
        commit(first, first.heldAt);
        assertWaits(waiting);
        hold(puts(3, 4, "third"));
        commit(second, second.heldAt);

        assertThat(values(cluster.world.await(waiting)))
                .containsExactly(value("first"), value("second"), value("above the second"), value("old"));
    }

    @Test
    void aQueryOfOneTabletSeesAllOfACommitThatIsHalfDrainedWhenItsTurnComes() {
        Part small = hold(puts(-1, 0, "small"));
        var waiting = view();
        assertWaits(waiting);
        Part large = hold(puts(0, 15_000, "large"));
        var told = send(large, large.requests.tell(committedAt(large.heldAt)));
        commit(small, small.heldAt);
        cluster.world.await(told);

        assertThat(Requests.describeRows(cluster.world.await(waiting), HashBand.ALL))
                .hasSize(15_001);
    }

    @Test
    void aPinIsAboveACommitThatWasHeldBeforeItThoughItsAnswerIsAskedForAgain() {
        Part part = hold(puts(1, 2, "new"));
        var held = pin(0, PinStep.newBuilder().setHold(Empty.getDefaultInstance()));
        assertWaits(held);
        long timestamp = cluster.led(0).last() + 20_000;
        commit(part, timestamp);

        assertThat(cluster.world.await(held).getAt()).isGreaterThanOrEqualTo(timestamp);
        assertThat(cluster.world
                        .await(pin(0, PinStep.newBuilder().setHold(Empty.getDefaultInstance())))
                        .getAt())
                .isGreaterThanOrEqualTo(timestamp);
    }

    @Test
    void aTabletCanBeReadAtTheTimestampOfItsLastCommitHoweverLateThatWasDrained() {
        Part part = hold(puts(0, 2, "new"));
        cluster.world.runFor(A_WHILE);
        commit(part, part.heldAt);

        var held = cluster.world.await(pin(0, PinStep.newBuilder().setHold(Empty.getDefaultInstance())));

        assertThat(held.getUnchangedSince()).isEqualTo(part.heldAt);
        assertThat(cluster.world
                        .await(pin(0, PinStep.newBuilder().setFixAt(part.heldAt)))
                        .getAt())
                .isEqualTo(part.heldAt);
    }

    @Test
    void aPinIsFixedOnEveryReplicaWithTheCommitsAtOrBelowItsTimestampAndNoOthers() {
        cluster.world.await(pin(0, PinStep.newBuilder().setHold(Empty.getDefaultInstance())));
        Part below = hold(puts(0, 1, "below"));
        Part above = hold(puts(1, 2, "above"));
        long at = cluster.write(puts(2, 3, "at")).getFirst();
        cluster.write(puts(3, 4, "later"));
        var fixed = pin(0, PinStep.newBuilder().setFixAt(at));
        commit(above, at + 1);
        assertWaits(fixed);
        assertThatThrownBy(() -> cluster.follower(0).role.tablets().pinnedView(ref(0, at)))
                .hasMessageContaining("does not hold");
        commit(below, above.heldAt);

        assertThat(cluster.world.await(fixed).getAt()).isEqualTo(at);
        for (Server server : cluster.servers.subList(0, 3)) {
            cluster.awaitSameRows(0, server);
            assertThat(values(cluster.world.await(
                            scan(server, ScanRequest.newBuilder().setPin(ref(0, at))))))
                    .containsExactly(value("below"), value("old"), value("at"), value("old"));
        }
    }

    @Test
    void bothHalvesOfAPinWaitForTheirOwnKeysOfAPartThatWasSplit() {
        Part part = hold(List.of(put(0, "new"), put(3, "new")));
        var left = pin(0, PinStep.newBuilder().setHoldAndFix(Empty.getDefaultInstance()));
        assertWaits(left);
        cluster.split(2, 2);
        var right = pin(3, PinStep.newBuilder().setHoldAndFix(Empty.getDefaultInstance()));
        commit(part, part.heldAt);
        assertThat(cluster.world.await(left).getAt()).isGreaterThanOrEqualTo(part.heldAt);
        assertWaits(right);
        commit(new Part(part.requests, 3, part.heldAt), part.heldAt);

        PinRef pin = ref(3, cluster.world.await(right).getAt());
        KeySpan keys = Messages.of(cluster.led(3).range());
        assertThat(values(cluster.world.await(scan(
                        cluster.leader(3),
                        ScanRequest.newBuilder().setKeys(keys).setPin(pin)))))
                .containsExactly(value("old"), value("new"));
    }

    @Test
    void aPinLetsALargeCommitEndFirstInsteadOfKeepingItsRows() {
        Part part = hold(puts(0, 30_000, "large"));
        var pinned = pin(0, PinStep.newBuilder().setHoldAndFix(Empty.getDefaultInstance()));
        assertWaits(pinned);
        assertThat(cluster.leader(0)
                        .process
                        .meters()
                        .get("minitable.tablet.pins")
                        .gauge()
                        .value())
                .isZero();
        commit(part, part.heldAt);

        PinRef pin = ref(0, cluster.world.await(pinned).getAt());
        assertThat(Requests.describeRows(cluster.leader(0).role.tablets().pinnedView(pin), HashBand.ALL))
                .hasSize(30_000);
    }

    @Test
    void aVersionWaitsForTheCommitsThatMayLieAtOrBelowItsWatermarkOrForAllWithoutOne() {
        Part part = hold(puts(1, 2, "new"));
        TabletVersion before = cluster.world.await(version(part.heldAt - 1));
        var complete = version(part.heldAt);
        var current = version(0);
        assertWaits(complete);
        assertWaits(current);
        commit(part, part.heldAt);

        assertThat(cluster.world.await(complete))
                .isEqualTo(cluster.world.await(current))
                .isNotEqualTo(before);
    }

    @Test
    void sampledRowsAreWoundBackBelowAPartThatMayStillCommit() {
        cluster.sampleEverything();
        Part part = hold(puts(1, 2, "new"));
        cluster.until(() -> cluster.led(0).last() > part.heldAt);
        long later = cluster.write(puts(2, 3, "later")).getFirst();

        SnapshotChunk chunk = cluster.call(
                cluster.leader(0),
                ShardMethods.SOURCE_ROWS,
                SourceRowsRequest.newBuilder()
                        .setTableId(TABLE)
                        .setHashes(Messages.of(HashBand.ALL))
                        .setTimestamp(later)
                        .build());
        assertThat(chunk.getAt()).isEqualTo(part.heldAt - 1);
        assertThat(values(new PackedRows(chunk))).hasSize(4).containsOnly(value("old"));
    }

    @Test
    void aReadGivesUpOnACommitThatIsNeverDecided() {
        hold(puts(1, 2, "new"));
        var waiting = view();
        VirtualServers.assertFails(() -> cluster.world.await(waiting), SqlState.OVERLOADED);
    }

    private void assertWaits(CompletableFuture<?> read) {
        cluster.world.runFor(A_WHILE);
        assertThat(read).isNotDone();
    }

    private CommitRequests stage(List<Mutation> rows) {
        var requests = new CommitRequests(++commits, 0, cluster.led(0).last() + Micros.PER_SECOND);
        Lists.partition(rows, 2_000).forEach(some -> cluster.write(requests.stage(some)));
        return requests;
    }

    /** With the controllers as its home, which answer nothing here. */
    private Part hold(List<Mutation> rows) {
        CommitRequests requests = stage(rows);
        CommitStep.Builder step = requests.hold().toBuilder();
        step.getHoldBuilder().getHomeBuilder().clear();
        var part = new Part(requests, 0, 0);
        return new Part(
                requests,
                0,
                cluster.world.await(send(part, step.build())).getState().getHeldAt());
    }

    private void commit(Part part, long timestamp) {
        tell(part, committedAt(timestamp));
    }

    private void tell(Part part, CommitOutcome outcome) {
        assertThat(cluster.world.await(send(part, part.requests.tell(outcome))).hasState())
                .isTrue();
    }

    private CompletableFuture<CommitResponse> send(Part part, CommitStep step) {
        return cluster.send(
                cluster.leader(part.firstKey),
                TabletMethods.COMMIT,
                CommitRequest.newBuilder()
                        .setTableId(TABLE)
                        .setTabletId(cluster.led(part.firstKey).id())
                        .setKey(key(part.firstKey).toByteString())
                        .setStep(step)
                        .build());
    }

    private CompletableFuture<List<StoredRow>> get(long... keys) {
        GetRequest.Builder request = GetRequest.newBuilder().setTableId(TABLE).setTabletId(Requests.TABLET);
        Arrays.stream(keys).forEach(key -> request.addKeys(key(key).toByteString()));
        return cluster.send(cluster.leader(0), TabletMethods.GET, request.build())
                .thenApply(GetResponse::getRowsList);
    }

    private CompletableFuture<List<StoredRow>> scan() {
        return scan(
                cluster.leader(0), ScanRequest.newBuilder().setTableId(TABLE).setTabletId(Requests.TABLET));
    }

    private CompletableFuture<List<StoredRow>> scan(Server server, ScanRequest.Builder request) {
        return cluster.send(server, TabletMethods.SCAN, request.build()).thenApply(ScanResponse::getRowsList);
    }

    private CompletableFuture<TabletView> view() {
        Server leader = cluster.leader(0);
        return leader.process.submit(() -> leader.role.tablets().linearizableView(TABLE, KeyRange.ALL));
    }

    private CompletableFuture<TabletVersion> version(long completeTo) {
        return cluster.send(
                cluster.leader(0),
                TabletMethods.VERSION,
                VersionRequest.newBuilder()
                        .setTableId(TABLE)
                        .setTabletId(Requests.TABLET)
                        .setCompleteTo(completeTo)
                        .build());
    }

    private CompletableFuture<PinResponse> pin(long key, PinStep.Builder step) {
        return cluster.send(
                cluster.leader(key),
                TabletMethods.PIN,
                PinRequest.newBuilder()
                        .setTableId(TABLE)
                        .setTabletId(cluster.led(key).id())
                        .setKey(key(key).toByteString())
                        .setStep(step.setPinId(1))
                        .build());
    }

    private PinRef ref(long key, long timestamp) {
        return PinRef.newBuilder()
                .setPinId(1)
                .setTabletId(cluster.led(key).id())
                .setTimestamp(timestamp)
                .build();
    }

    private static List<ByteString> values(List<StoredRow> rows) {
        return rows.stream().map(StoredRow::getValue).toList();
    }
}
