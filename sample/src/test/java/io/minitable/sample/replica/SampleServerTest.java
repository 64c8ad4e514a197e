package io.minitable.sample.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.AheadChunk;
import io.minitable.protocol.BandChanges;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.Branch;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.FrontierReportReply;
import io.minitable.protocol.Gap;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Recollection;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.Segment;
import io.minitable.protocol.SentAhead;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.PackedRows;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.rpc.methods.KeeperMethods;
import io.minitable.sample.memory.MemoryShardStorage;
import io.minitable.sample.memory.MemoryShardStorage.Aside;
import io.minitable.simulation.FixedCluster;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One sample server, with the test as its tablet and its keeper. Times are in seconds. */
class SampleServerTest {
    private static final long TABLE = 1;
    private static final long SHARD = 2;
    private static final long BAND = 3;
    private static final Key KEY = Key.of("x");
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration SOME_FOLDS = Duration.ofSeconds(3);
    private static final NodeRef SELF =
            NodeRef.newBuilder().setId(7).setName("sample").setAddress("sample").build();
    private static final TableSchema SCHEMA =
            TableSchema.of(List.of(Column.of("k", ColumnType.TEXT), Column.of("v", ColumnType.TEXT)), "k");

    private final World world = new World(1);
    private final VirtualProcess others = world.start("others", Settings.defaults());
    private final MemoryShardStorage disk = new MemoryShardStorage();
    private final List<FrontierReport> reports = new ArrayList<>();
    private final List<Recollection> recollections = new ArrayList<>();
    private List<Branch> branches = List.of();
    private long watermark;
    private long catalogVersion;
    private VirtualProcess process;
    private FixedCluster cluster;
    private SampleServer server;

    @BeforeEach
    void startWithOneRowAt100() {
        others.rpc().serve(KeeperMethods.REPORT_FRONTIERS, report -> {
            reports.add(report);
            return CompletableFuture.completedFuture(FrontierReportReply.newBuilder()
                    .putWatermarks(TABLE, seconds(watermark))
                    .build());
        });
        others.rpc().serve(KeeperMethods.REPORT_HISTORY, report -> {
            recollections.addAll(report.getRecollectionsList());
            return CompletableFuture.completedFuture(HistoryReportReply.getDefaultInstance());
        });
        start();
        snapshot(100, row(90, "first"));
    }

    @Test
    void aReadWaitsForTheFrontierAndSeesOnlyWhatIsAtOrBelowItsWatermark() {
        CompletableFuture<PinnedRead> read = pin(105);
        world.runFor(Duration.ofMillis(100));
        assertThat(read).isNotDone();

        deliver(100, 110, change(row(90, "first"), 105, "second"), change(row(105, "second"), 106, "third"));

        assertThat(rows(world.await(read), 105)).containsExactly(row(105, "second"));
    }

    @Test
    void aReadAboveTheFrontierOrBelowTheFloorIsRefused() {
        assertFails(SqlState.UNAVAILABLE, () -> read(101));
        assertFails(SqlState.TOO_STALE, () -> read(99));
    }

    @Test
    void aLatePutDoesNotBringBackARowWhoseDeleteWasFoldedAway() {
        RowChange put = change(row(90, "first"), 101, "second");
        deliver(100, 101, put);
        deliver(101, 200, change(row(101, "second"), 102, null));
        watermark = 200;
        world.runFor(SOME_FOLDS);

        deliver(100, 101, put);
        snapshot(101, row(101, "second"));

        assertFails(SqlState.TOO_STALE, () -> read(102));
        assertThat(read(200)).isEmpty();
    }

    @Test
    void aSegmentBeyondAGapChangesNothingAndLearnsTheFrontier() {
        List<Gap> gaps = deliver(101, 110, change(row(90, "first"), 105, null));

        assertThat(gaps).extracting(Gap::getFrontier).containsExactly(seconds(100));
        assertFails(SqlState.UNAVAILABLE, () -> read(105));
    }

    @Test
    void aSegmentThatNamesChangesSentAheadIsTakenOnlyWithAllOfThem() {
        BandChanges.Builder naming = BandChanges.newBuilder()
                .addSentAhead(SentAhead.newBuilder().setTransferId(9).setChunkCount(2));
        RowChange committed = change(row(90, "first"), 105, "second");
        assertThat(deliver(100, 110, naming)).extracting(Gap::getDeclined).containsExactly(true);
        sendAhead(0);
        assertThat(deliver(100, 110, naming)).extracting(Gap::getDeclined).containsExactly(true);
        assertFails(SqlState.UNAVAILABLE, () -> sendAhead(1, committed));

        sendAhead(0);
        sendAhead(1, committed);
        sendAhead(1, committed);
        assertThat(deliver(100, 104)).isEmpty();
        assertThat(deliver(104, 110, naming)).isEmpty();

        assertThat(read(104)).containsExactly(row(90, "first"));
        assertThat(read(105)).containsExactly(row(105, "second"));
    }

    @Test
    void aFoldKeepsTheRetentionBelowTheWatermarkEvenIfTheFrontierIsFarAhead() {
        deliver(100, 500);
        watermark = 150;
        world.runFor(SOME_FOLDS);

        assertThat(read(140)).hasSize(1);
        assertFails(SqlState.TOO_STALE, () -> read(139));
    }

    @Test
    void aFoldStopsAtARunningRead() {
        deliver(100, 200, change(row(90, "first"), 120, null));
        PinnedRead running = world.await(pin(110));
        watermark = 200;
        world.runFor(SOME_FOLDS);

        assertThat(rows(running, 110)).containsExactly(row(90, "first"));
        world.runFor(SOME_FOLDS);
        assertFails(SqlState.TOO_STALE, () -> read(110));
    }

    @Test
    void ofSnapshotsThatArriveTogetherTheNewestOfEachKeyCounts() {
        List<CompletableFuture<?>> sent = new ArrayList<>();
        for (KeyRange keys : KeyRange.ALL.splitAt(Key.of("m"))) {
            for (long at : List.of(200L, 300L, 250L)) {
                sent.add(keys.contains(KEY) ? send(keys, at, row(at, "as of " + at)) : send(keys, at));
            }
        }

        sent.forEach(world::await);

        assertThat(read(300)).containsExactly(row(300, "as of 300"));
    }

    @Test
    void aSnapshotSpoilsTheReadsThatItOvertakes() {
        PinnedRead running = world.await(pin(100));

        snapshot(300, row(250, "later"));

        assertFails(SqlState.UNAVAILABLE, running::verify);
        assertThat(read(300)).containsExactly(row(250, "later"));
    }

    @Test
    void afterACrashTheReplicaIsAsAtItsLastCheckpointWhateverWasAcknowledged() {
        RowChange folded = change(row(90, "first"), 120, "second");
        RowChange recent = change(row(120, "second"), 195, "third");
        RowChange lost = change(row(195, "third"), 205, "fourth");
        deliver(100, 200, folded, recent);
        watermark = 200;
        world.runFor(SOME_FOLDS);
        deliver(200, 210, lost);

        process.crash();
        start();

        assertFails(SqlState.TOO_STALE, () -> read(189));
        assertThat(read(190)).containsExactly(row(120, "second"));
        assertThat(read(200)).containsExactly(row(195, "third"));
        assertThat(deliver(210, 211)).extracting(Gap::getFrontier).containsExactly(seconds(200));
        assertFails(SqlState.UNAVAILABLE, () -> read(210));
        deliver(100, 210, folded, recent, lost);
        assertThat(read(210)).containsExactly(row(205, "fourth"));
    }

    @Test
    void aCleanStopKeepsAllThatWasApplied() {
        deliver(100, 110, change(row(90, "first"), 105, "second"));
        world.await(server.shutDown());
        process.crash();
        start();

        assertThat(read(110)).containsExactly(row(105, "second"));
    }

    @Test
    void theChangesThatSurviveACrashAreStillCheckedAgainstTheSourcesHistory() {
        deliver(100, 110, change(row(90, "first"), 105, "lost"));
        world.runFor(SOME_FOLDS);
        process.crash();
        start();

        branches = Lineages.branch(branches, 1, seconds(102));
        assertThat(deliver(102, 120)).extracting(Gap::getDeclined).containsExactly(true);
        world.runFor(SECOND);
        assertThat(disk.aside()).extracting(Aside::defect).containsExactly(Defect.LOST_HISTORY);
    }

    @Test
    void aRowWithAnUnknownColumnWaitsForTheCatalog() {
        TableSchema wider = SCHEMA.withColumn(Column.of("w", ColumnType.TEXT));
        RowChange wide = change(row(90, "first"), 101, "second").toBuilder()
                .setAfter(wider.encode(List.of("x", "second", "new")))
                .build();
        assertThat(deliver(100, 101, wide)).extracting(Gap::getDeclined).containsExactly(true);

        publish(table().setSchema(Messages.of(wider)));

        assertThat(deliver(100, 101, wide)).isEmpty();
        assertThat(read(101)).extracting(StoredRow::getValue).containsExactly(wide.getAfter());
    }

    @Test
    void aDamagedStoreIsSetAsideAndAsksForASnapshot() {
        disk.damage(SHARD);
        world.runFor(SOME_FOLDS);

        assertThat(deliver(100, 101)).singleElement().matches(gap -> !gap.hasFrontier() && !gap.getDeclined());
        assertThat(server.isHealthy()).isFalse();
        snapshot(101, row(90, "first"));
        assertThat(read(101)).hasSize(1);
        assertThat(disk.aside()).extracting(Aside::defect).containsExactly(Defect.DAMAGED);
    }

    @Test
    void aSnapshotOfAnotherHistoryStopsTheReadsAtOnce() {
        deliver(100, 110, change(row(90, "first"), 105, "lost"));
        PinnedRead running = world.await(pin(110));
        branches = Lineages.branch(branches, 1, seconds(102));

        assertFails(SqlState.UNAVAILABLE, () -> snapshot(120, row(90, "first")));

        assertThatThrownBy(running::verify).isInstanceOf(MinitableException.class);
        assertFails(SqlState.UNAVAILABLE, () -> read(110));
        assertThat(disk.aside()).extracting(Aside::defect).containsExactly(Defect.LOST_HISTORY);
    }

    @Test
    void aStoreThatLostItsRecordIsDamagedAndNoSignOfLostWrites() {
        process.crash();
        disk.saveHistory(SHARD, ByteString.EMPTY);
        start();
        branches = Lineages.branch(branches, 1, seconds(99));
        world.runFor(SOME_FOLDS);

        assertFails(SqlState.UNAVAILABLE, () -> read(100));
        assertThat(deliver(100, 110)).singleElement().matches(gap -> !gap.hasFrontier() && !gap.getDeclined());
        assertThat(disk.aside()).extracting(Aside::defect).containsExactly(Defect.DAMAGED);
        assertThat(recollections).isEmpty();
    }

    @Test
    void aReplicaThatMissedTooManyLeadersIsFilledAgain() {
        for (int leader = 1; leader <= Lineages.MAX_BRANCHES; leader++) {
            branches = Lineages.branch(branches, leader, seconds(100 + leader));
        }

        assertThat(deliver(100, 200)).extracting(Gap::getDeclined).containsExactly(true);

        world.runFor(SECOND);
        assertThat(deliver(100, 200)).singleElement().matches(gap -> !gap.hasFrontier() && !gap.getDeclined());
        assertThat(disk.aside()).extracting(Aside::defect).containsExactly(Defect.UNVERIFIABLE);
    }

    @Test
    void theBandsThatAForceEndsAreSetAside() {
        TableDescriptor.Builder forced = table().addAbandonedTabletIds(9);
        forced.getBandsBuilder(0).setId(BAND + 10).setReady(false);

        publish(forced);

        assertThat(disk.aside())
                .singleElement()
                .satisfies(aside -> assertThat(aside.store().floors()).containsKey(BAND));
    }

    @Test
    void droppingTheLastSampleFreesTheShardOnceTheControllersHaveHeardItsLineages() {
        publish(table().clearBands());

        assertThat(deliver(100, 101)).extracting(Gap::getDeclined).containsExactly(true);
        assertThat(world.runUntil(() -> disk.shards().isEmpty(), SOME_FOLDS)).isTrue();
        assertThat(recollections).extracting(Recollection::getTableId).containsExactly(TABLE);
        assertThat(disk.aside()).isEmpty();
    }

    @Test
    void aShardThatMovedAwayAnswersForAWhileAndIsThenFreed() {
        publish(table().clearShards());
        assertThat(read(100)).hasSize(1);

        assertThat(world.runUntil(() -> disk.shards().isEmpty(), Duration.ofMinutes(1)))
                .isTrue();
    }

    @Test
    void aMovedFrontierIsReportedWithoutWaitingForATimer() {
        long now = cluster.lowerBoundMicros() / Micros.PER_SECOND;
        deliver(100, now);
        world.runFor(Duration.ofMillis(5));

        assertThat(reports.getLast().getReplicas(0).getBands(0).getFrontier()).isEqualTo(seconds(now));
    }

    private void start() {
        process = world.start(SELF, new Settings(Map.of("sample.retention", "10s", "sample.fold_interval", "1s")));
        cluster = new FixedCluster(process, List.of("others"));
        server = SampleServer.start(process, cluster, disk);
        publish(table());
    }

    private void publish(TableDescriptor.Builder table) {
        cluster.publish(CatalogState.newBuilder()
                .setVersion(++catalogVersion)
                .addTables(table)
                .build());
        world.runFor(SECOND);
    }

    private static TableDescriptor.Builder table() {
        return TableDescriptor.newBuilder()
                .setId(TABLE)
                .setName("t")
                .setSchema(Messages.of(SCHEMA))
                .addBands(BandDescriptor.newBuilder()
                        .setId(BAND)
                        .setHashes(Messages.of(HashBand.ALL))
                        .setReady(true))
                .addShards(ShardDescriptor.newBuilder().setId(SHARD).addReplicas(SELF));
    }

    private void snapshot(long at, StoredRow row) {
        world.await(send(KeyRange.ALL, at, row));
    }

    private CompletableFuture<?> send(KeyRange keys, long at, StoredRow... rows) {
        SnapshotChunk chunk = PackedRows.pack(List.of(rows))
                .setShardId(SHARD)
                .setBandId(BAND)
                .setKeys(Messages.of(keys))
                .setAt(seconds(at))
                .setLineage(Lineages.of(branches, seconds(at)))
                .build();
        return others.rpc().call("sample", ForwardMethods.INSTALL, chunk, SECOND);
    }

    private void sendAhead(int index, RowChange... changes) {
        AheadChunk chunk = AheadChunk.newBuilder()
                .setTransferId(9)
                .setIndex(index)
                .addAllChanges(List.of(changes))
                .build();
        world.await(others.rpc().call("sample", ForwardMethods.SEND_AHEAD, chunk, SECOND));
    }

    private List<Gap> deliver(long from, long to, RowChange... changes) {
        return deliver(from, to, BandChanges.newBuilder().addAllChanges(List.of(changes)));
    }

    private List<Gap> deliver(long from, long to, BandChanges.Builder band) {
        Delivery delivery = Delivery.newBuilder()
                .addSegments(Segment.newBuilder()
                        .setShardId(SHARD)
                        .setFrom(seconds(from))
                        .setTo(seconds(to))
                        .setLineage(Lineages.of(branches, seconds(to)))
                        .addBands(band.setBandId(BAND)))
                .build();
        return world.await(others.rpc().call("sample", ForwardMethods.DELIVER, delivery, SECOND))
                .getGapsList();
    }

    private CompletableFuture<PinnedRead> pin(long at) {
        return server.gate()
                .pin(
                        new ReadGate.Read(TABLE, KeyRange.ALL, Sample.ofRows(Rate.WHOLE), seconds(at), 2, CellSet.NONE),
                        SECOND);
    }

    private List<StoredRow> read(long at) {
        return rows(world.await(pin(at)), at);
    }

    private static List<StoredRow> rows(PinnedRead read, long at) {
        try (read) {
            List<StoredRow> rows = new ArrayList<>();
            read.store().scan(BAND, KeyRange.ALL, seconds(at), rows::add);
            read.verify();
            return rows;
        }
    }

    private static StoredRow row(long committed, String text) {
        return StoredRow.newBuilder()
                .setKey(KEY.toByteString())
                .setCommitTimestamp(seconds(committed))
                .setValue(value(text))
                .build();
    }

    private static RowChange change(StoredRow before, long at, String after) {
        RowChange.Builder change = RowChange.newBuilder()
                .setKey(before.getKey())
                .setTimestamp(seconds(at))
                .setBeforeTimestamp(before.getCommitTimestamp());
        return (after == null ? change : change.setAfter(value(after))).build();
    }

    private static ByteString value(String text) {
        return SCHEMA.encode(List.of("x", text));
    }

    private static long seconds(long count) {
        return count * Micros.PER_SECOND;
    }

    private static void assertFails(SqlState state, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(state));
    }
}
