package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Expiry;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.SweepRequest;
import io.minitable.protocol.SweepResponse;
import io.minitable.protocol.SweptPage;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sample.replica.PinnedRead;
import io.minitable.sample.replica.ReadGate;
import io.minitable.simulation.World;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.TabletView;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry and large deletes, on a table in which two rows of three are old. */
class SweepsTest {
    private static final String TABLE = "pages";
    private static final int ROWS = 9_000;
    private static final Rate RATE = Rate.parse("10%");
    private static final Duration TTL = Duration.ofDays(90);
    private static final Expiry RULE = new Expiry(1, 0, TTL, Duration.ofSeconds(2));
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(Column.of("id", ColumnType.BIGINT), Column.of("fetched", ColumnType.TIMESTAMPTZ)), "id");

    private World world;
    private SimulatedCluster cluster;
    private Table table;

    private void start(long seed) {
        world = new World(seed);
        cluster = new SimulatedCluster(
                world, Map.of("tablet.sweep_bytes_per_second", "500kB", "controller.balance", "off"), 4, 2);
        cluster.awaitHealthy();
        world.await(cluster.control().createTable(TABLE, SCHEMA, List.of(), List.of()));
        world.await(cluster.control().createSample(TABLE, RATE));
        table = MinitableClient.on(
                        cluster.operator().process(),
                        SimulatedCluster.CONTROLLERS,
                        ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(8)))
                .table(definition());
        Instant old = now().minus(TTL.plusDays(1));
        Instant young = now().minus(TTL.minusDays(1));
        world.await(Futures.all(LongStream.range(0, ROWS)
                .mapToObj(id -> table.put(Arrays.asList(id, isOld(id) ? old : id % 2 == 0 ? young : null)))
                .toList()));
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("sweeps.seeds", 3));
    }

    private static boolean isOld(long id) {
        return id % 3 != 0;
    }

    private static List<Key> keys(LongPredicate wanted) {
        return LongStream.range(0, ROWS).filter(wanted).mapToObj(Key::of).toList();
    }

    @Test
    void inMidSweepTheSampleIsExactAndHasLostNoMoreThanItsShare() {
        start(1);
        world.await(alter(RULE));
        world.runFor(Duration.ofSeconds(1));
        Set<Integer> sizes = new HashSet<>();
        cluster.await("the sweep", () -> {
            List<Key> left = storedKeys();
            long swept = left.stream()
                    .mapToLong(SweepsTest::idOf)
                    .filter(SweepsTest::isOld)
                    .min()
                    .orElse(ROWS);
            assertThat(left).isEqualTo(keys(id -> !isOld(id) || id >= swept));
            requireExactSample();
            sizes.add(left.size());
            return swept == ROWS;
        });
        assertThat(sizes).hasSizeGreaterThan(4);
        assertThat(cluster.counts()).containsEntry("minitable.tablet.expired.rows", ROWS * 2.0 / 3);
    }

    @Test
    void aRowThatIsRefreshedAfterItsPageWasReadIsSpared() {
        start(1);
        world.await(alter(RULE));
        world.runFor(Duration.ofSeconds(1));
        // The refresh is in the leader's log, but cannot commit until the page's deletes are behind it.
        List<SimulatedNode> servers = cluster.nodes(NodeRole.TABLET);
        world.runFor(Duration.ofMillis(700));
        servers.forEach(server -> server.hangDisk(false));
        CompletableFuture<WriteResult> refresh = table.update(Key.of(1L), Map.of("fetched", now()));
        world.runFor(Duration.ofMillis(900));
        assertThat(refresh).isNotDone();
        cluster.heal();

        assertThat(world.await(refresh).applied()).isTrue();
        awaitRows(keys(id -> id == 1 || !isOld(id)));
    }

    @Test
    void aSweepTakesANewPaceAtOnce() {
        start(1);
        setPace("256kB");
        world.await(alter(RULE));
        world.runFor(Duration.ofSeconds(20));
        assertThat(storedKeys()).hasSizeGreaterThan(ROWS / 2);

        setPace("1GB");
        world.runFor(Duration.ofSeconds(5));
        assertThat(storedKeys()).isEqualTo(keys(id -> !isOld(id)));
    }

    private void setPace(String pace) {
        world.await(cluster.control()
                .alterSettings(AlterSettings.newBuilder()
                        .putSet("tablet.sweep_bytes_per_second", pace)
                        .build()));
    }

    @Test
    void noRowExpiresOnceTheRuleIsReset() {
        start(1);
        world.await(alter(RULE));
        cluster.await("the first page", () -> storedKeys().size() < ROWS);
        world.await(alter(null));
        List<Key> left = storedKeys();

        world.runFor(Duration.ofMinutes(1));

        assertThat(storedKeys()).hasSizeGreaterThan(ROWS / 2).isEqualTo(left);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aRuleThatIsResetDuringASweepWaitsAgainWhenItIsSetAgain(int secondsBetween) {
        start(1);
        setPace("256kB");
        // These make the sweep's first pages slow. Its last finds nothing.
        world.await(Futures.all(LongStream.range(-3_000, 0)
                .mapToObj(id -> table.put(List.of(id, Instant.EPOCH)))
                .toList()));
        var rule = new Expiry(1, 0, TTL.multipliedBy(2), Duration.ofSeconds(40));
        world.await(alter(rule));
        world.runFor(rule.every());
        cluster.await("the first pages", () -> storedKeys().size() == ROWS);
        world.await(alter(null));
        world.runFor(Duration.ofSeconds(secondsBetween));
        world.await(table.put(List.of((long) ROWS, Instant.EPOCH)));

        world.await(alter(rule));

        world.runFor(rule.every().minusSeconds(1));
        assertThat(storedKeys().size()).isEqualTo(ROWS + 1);
        cluster.await("the sweep", () -> storedKeys().size() == ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLET", "CONTROLLER", "TABLET CONTROLLER"})
    void wrongDatesAndALeapOfTheClockExpireNothingEarly(String roles) {
        start(1);
        world.await(alter(RULE));
        world.runFor(Duration.ofSeconds(1));
        List<SimulatedNode> wrong = cluster.nodes().stream()
                .filter(node -> roles.contains(node.role().name()))
                .toList();
        wrong.forEach(SimulatedNode::crash);
        wrong.forEach(node -> node.setDateError(Duration.ofDays(3650)));
        cluster.heal();

        world.runFor(Duration.ofMinutes(1));

        assertThat(storedKeys()).isEqualTo(keys(id -> !isOld(id)));
    }

    @Test
    void aRuleThatIsSetAfterTheClockHasLeaptGoesByTheDate() {
        start(1);
        cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        cluster.nodes(NodeRole.CONTROLLER).forEach(node -> node.setDateError(Duration.ofDays(3650)));
        cluster.heal();
        cluster.awaitHealthy();
        world.await(alter(RULE));

        world.runFor(Duration.ofMinutes(1));

        assertThat(storedKeys()).isEqualTo(keys(id -> !isOld(id)));
    }

    @Test
    void afterAStopOfTheWholeClusterTheLagShowsUntilExpiryHasCaughtUp() {
        start(1);
        world.await(table.put(List.of(0L, now().minus(TTL.minusMinutes(5)))));
        world.await(alter(RULE));
        awaitRows(keys(id -> !isOld(id)));
        cluster.nodes().forEach(SimulatedNode::crash);
        world.runFor(Duration.ofMinutes(6));
        cluster.heal();

        cluster.await("a lag", () -> lagSeconds() > 300);
        cluster.await("no lag", () -> lagSeconds() < 2);

        assertThat(storedKeys()).isEqualTo(keys(id -> id != 0 && !isOld(id)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void underFaultsEveryOldRowExpiresAndNoOther(long seed) {
        start(seed);
        world.await(alter(RULE));
        Map<Long, CompletableFuture<WriteResult>> refreshes = new LinkedHashMap<>();
        strike(() -> world.random()
                .longs(20, 0, ROWS)
                .forEach(id -> refreshes.computeIfAbsent(id, _ -> table.update(Key.of(id), Map.of("fetched", now())))));

        awaitRows(keys(id -> !isOld(id) || (refreshes.containsKey(id) && wasApplied(refreshes.get(id)))));
        requireExactSample();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void underFaultsADeleteCountsEachRowOnce(long seed) {
        start(seed);
        CompletableFuture<Long> deleted = delete(new KeyRange(Key.of(100L), Key.EMPTY), 1);
        strike(() -> {});

        assertThat(world.await(deleted)).isEqualTo(ROWS - 100);
        awaitRows(keys(id -> id < 100));
        requireExactSample();
    }

    @Test
    void aPageWhoseAnswerIsLostWithItsLeaderIsCountedOnce() {
        start(1);
        world.network().hold(packet -> packet.message() instanceof SweepResponse answer && answer.hasPage());
        CompletableFuture<Long> deleted = delete(KeyRange.ALL, 1);
        cluster.await("an answer", () -> world.network().heldCount() > 0);
        world.await(cluster.control().splitTablet(TABLE, Key.of(500L)));
        leaderOf(Key.EMPTY).crash();
        world.network().loseHeld();

        assertThat(world.await(deleted)).isEqualTo(ROWS);
    }

    @Test
    void aRowThatIsInsertedAgainAfterAnUnansweredPageStays() {
        start(1);
        world.network().hold(packet -> packet.message() instanceof SweepResponse answer && answer.hasPage());
        CompletableFuture<Long> deleted = delete(KeyRange.ALL, 1);
        cluster.await("an answer", () -> world.network().heldCount() > 0);
        assertThat(world.await(table.insert(List.of(1L, now()))).applied()).isTrue();
        world.await(cluster.control().splitTablet(TABLE, Key.of(500L)));
        leaderOf(Key.EMPTY).crash();
        world.network().loseHeld();

        assertThat(world.await(deleted)).isEqualTo(ROWS);
        assertThat(storedKeys()).containsExactly(Key.of(1L));
    }

    @Test
    void anUnansweredPageStaysInDoubtWhenItsTableIsTruncated() {
        start(1);
        world.network().hold(packet -> packet.message() instanceof SweepResponse answer && answer.hasPage());
        CompletableFuture<Long> deleted = delete(KeyRange.ALL, 1);
        cluster.await("an answer", () -> world.network().heldCount() > 0);
        world.await(cluster.control().truncateTable(TABLE));
        world.network().loseHeld();

        cluster.await("the delete", deleted::isDone);
        assertThat(MinitableException.from(deleted.exceptionNow()).state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void deletesThatShareTheLowestPaceAllEnd() {
        start(1);
        setPace("256kB");
        table = table.writingBy(_ -> OptionalLong.of(Micros.of(now().plusSeconds(8))));

        List<CompletableFuture<Long>> parts = LongStream.range(0, ROWS / 1_500)
                .mapToObj(part -> delete(new KeyRange(Key.of(part * 1_500), Key.of((part + 1) * 1_500)), part + 1, 1))
                .toList();

        cluster.await("the deletes", () -> parts.stream().allMatch(CompletableFuture::isDone));
        assertThat(parts).map(CompletableFuture::join).containsOnly(1_500L);
    }

    @Test
    void aLateCopyOfAPageThatFoundNothingDeletesNothing() {
        start(1);
        world.network().rememberRequests(8);
        assertThat(world.await(delete(new KeyRange(Key.of((long) ROWS), Key.EMPTY), 1)))
                .isZero();
        world.await(table.put(List.of((long) ROWS, now())));

        for (int i = 0; i < 10; i++) {
            world.network().repeatOldRequests();
        }
        world.runFor(Duration.ofSeconds(2));

        assertThat(storedKeys()).hasSize(ROWS + 1);
    }

    @Test
    void aDeleteThatHasLostItsSnapshotSparesLaterRows() {
        start(1);
        long written = world.await(table.put(List.of((long) ROWS, now()))).commitTimestamp();
        SweepRequest.Builder request =
                SweepRequest.newBuilder().setKeys(Messages.of(new KeyRange(Key.of((long) ROWS), Key.EMPTY)));
        request.getWriteBuilder().setClientId(7).setSequence(1).setFinishedBelow(1);
        request.getPinBuilder().setPinId(1).setTimestamp(written - 1);

        assertThatThrownBy(() -> world.await(table.sweep(request.build())))
                .hasMessageContaining("has lost the snapshot");
        assertThat(storedKeys()).hasSize(ROWS + 1);
    }

    @Test
    @KnownBug(
            value =
                    "without its snapshot a tablet cannot tell an update from an insert, so a swept DELETE stops halfway",
            failsWith = "has lost the snapshot")
    void aDeleteThatHasLostItsSnapshotStillTakesARowThatWasUpdated() {
        start(1);
        long updated = world.await(table.put(List.of(ROWS - 1L, now()))).commitTimestamp();
        SweepRequest.Builder request = SweepRequest.newBuilder().setKeys(Messages.of(KeyRange.ALL));
        request.getPinBuilder().setPinId(1).setTimestamp(updated - 1);

        for (long sequence = 1; request.hasKeys(); sequence++) {
            request.getWriteBuilder().setClientId(7).setSequence(sequence).setFinishedBelow(sequence);
            SweptPage page = world.await(table.sweep(request.build()));
            request = page.hasRest() ? request.setKeys(page.getRest()) : request.clearKeys();
        }

        assertThat(storedKeys()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"P3650D, true", "PT15M, true", "P3650D, false", "PT1H, false"})
    void aLeapOfEveryDateExpiresNoRowThatIsNearlyDue(Duration leap, boolean restarts) {
        startWithARowThatHasMinutesLeft();

        cluster.nodes().stream().filter(_ -> restarts).forEach(SimulatedNode::crash);
        setDates(leap);
        world.runFor(Duration.ofMinutes(1));

        assertTheRowStays();
    }

    @Test
    void norDoManySmallLeaps() {
        startWithARowThatHasMinutesLeft();

        for (int leaps = 1; leaps <= 30; leaps++) {
            setDates(Duration.ofSeconds(50L * leaps));
            world.runFor(Duration.ofSeconds(2));
        }

        assertTheRowStays();
    }

    @Test
    void aRuleThatIsSetWhileEveryDateIsWrongGoesByTheMeasuredOne() {
        start(1);
        setDates(Duration.ofDays(3650));
        world.runFor(Duration.ofSeconds(5));

        world.await(alter(RULE));

        awaitRows(keys(id -> !isOld(id)));
    }

    @Test
    void theStatusWarnsOfALeapUntilItIsAcceptedAndExpiryThenFollowsIt() {
        startWithARowThatHasMinutesLeft();
        assertThat(warnings()).isEmpty();
        setDates(Duration.ofHours(1));
        world.runFor(Duration.ofSeconds(5));
        assertThat(warnings()).singleElement().asString().contains(TABLE, "accept_date");

        world.await(cluster.control().acceptDate());
        cluster.nodes().forEach(SimulatedNode::restart);

        awaitRows(keys(id -> id != 0 && !isOld(id)));
        assertThat(warnings()).isEmpty();
    }

    @Test
    void aWrongDateThatWasAcceptedCanBeTakenBack() {
        startWithARowThatHasMinutesLeft();
        for (Duration error : List.of(Duration.ofDays(3650), Duration.ZERO)) {
            setDates(error);
            world.runFor(Duration.ofSeconds(3));
            world.await(cluster.control().acceptDate());
            world.runFor(Duration.ofSeconds(3));
        }

        setDates(Duration.ofDays(3650));
        world.await(table.put(List.of(-1L, Instant.EPOCH)));
        world.runFor(Duration.ofSeconds(10));
        assertTheRowStays();
        world.runFor(Duration.ofMinutes(1));
        assertTheRowStays();
    }

    @Test
    void serversThatRanThroughAnOutageOfTheControllersHaveMeasuredIt() {
        start(1);
        world.await(table.put(List.of(-1L, now().plusSeconds(80))));
        world.await(alter(new Expiry(1, 0, Duration.ZERO, RULE.every())));
        world.runFor(Duration.ofSeconds(10));
        cluster.nodes(NodeRole.CONTROLLER).forEach(SimulatedNode::crash);
        world.runFor(Duration.ofSeconds(80));
        cluster.heal();

        world.runFor(Duration.ofSeconds(25));

        assertThat(warnings()).isEmpty();
        assertThat(storedKeys()).doesNotContain(Key.of(-1L));
    }

    private void startWithARowThatHasMinutesLeft() {
        start(1);
        world.await(table.put(List.of(0L, now().minus(TTL.minusMinutes(6)))));
        world.await(alter(RULE));
        awaitRows(keys(id -> !isOld(id)));
    }

    private void setDates(Duration error) {
        cluster.nodes().forEach(node -> node.setDateError(error));
        cluster.heal();
    }

    private void assertTheRowStays() {
        assertThat(storedKeys().getFirst()).as("the row with minutes left").isEqualTo(Key.of(0L));
    }

    private List<String> warnings() {
        return world.await(cluster.control().describeNodes()).getWarningsList();
    }

    private CompletableFuture<Long> delete(KeyRange keys, long sequence) {
        return delete(keys, 7, sequence);
    }

    private CompletableFuture<Long> delete(KeyRange keys, long clientId, long sequence) {
        return table.sweep(SweepRequest.newBuilder()
                        .setKeys(Messages.of(keys))
                        .setWrite(WriteRequest.newBuilder()
                                .setClientId(clientId)
                                .setSequence(sequence)
                                .setFinishedBelow(sequence))
                        .build())
                .thenCompose(page -> page.hasRest()
                        ? delete(Messages.range(page.getRest()), clientId, sequence + 1)
                                .thenApply(more -> more + page.getDeletedRows())
                        : CompletableFuture.completedFuture((long) page.getDeletedRows()));
    }

    /** Random faults, splits and merges. It heals the cluster at the end. */
    private void strike(Runnable meanwhile) {
        var faults = new Faults(cluster);
        for (int step = 0; step < 12; step++) {
            meanwhile.run();
            Key key = Key.of(world.random().nextLong(ROWS));
            var _ = step % 3 == 2
                    ? cluster.control().mergeTablet(table.id(), key)
                    : cluster.control().splitTablet(TABLE, key);
            var _ = faults.strike();
            world.runFor(Duration.ofMillis(world.random().nextInt(2_000)));
            if (step % 3 == 2) {
                cluster.heal();
            }
        }
        cluster.await("whole tablets", faults::recover);
    }

    private boolean wasApplied(CompletableFuture<WriteResult> write) {
        try {
            return world.await(write).applied();
        } catch (MinitableException refusal) {
            assertThat(refusal.state()).isEqualTo(SqlState.DISK_FULL);
            return false;
        }
    }

    private Instant now() {
        return Micros.toInstant(cluster.operator().process().wallClockMicros());
    }

    private Catalog.Table definition() {
        return cluster.catalog().requireTable(TABLE);
    }

    private CompletableFuture<String> alter(Expiry rule) {
        return cluster.control().alterTable(definition(), SCHEMA.withExpiry(rule), List.of());
    }

    private static long idOf(Key key) {
        return (Long) key.values(SCHEMA.keyTypes()).getFirst();
    }

    private double lagSeconds() {
        return leaderOf(Key.EMPTY)
                .process()
                .meters()
                .get("minitable.tablet.expiry.lag.seconds")
                .gauge()
                .value();
    }

    private void awaitRows(List<Key> wanted) {
        cluster.await("the sweep", () -> storedKeys().size() <= wanted.size());
        world.runFor(RULE.every().multipliedBy(3));
        assertThat(storedKeys()).isEqualTo(wanted);
    }

    private SimulatedNode leaderOf(Key key) {
        Supplier<Optional<SimulatedNode>> leader = () -> cluster.nodes(NodeRole.TABLET).stream()
                .filter(node -> node.isRunning()
                        && Optional.ofNullable(node.tabletServer().tablets().find(table.id(), key))
                                .filter(LocalTablet::leading)
                                .isPresent())
                .findFirst();
        cluster.await("a leader", () -> leader.get().isPresent());
        return leader.get().orElseThrow();
    }

    private void forEachTablet(BiConsumer<TabletView, KeyRange> reader) {
        for (Optional<KeyRange> rest = Optional.of(KeyRange.ALL); rest.isPresent(); ) {
            Key start = rest.get().start();
            try (TabletView view = leaderOf(start)
                    .tabletServer()
                    .tablets()
                    .find(table.id(), start)
                    .view()) {
                reader.accept(view, rest.get().intersection(view.range()).orElseThrow());
                rest = rest.get().after(view.range());
            }
        }
    }

    private List<Key> storedKeys() {
        List<Key> keys = new ArrayList<>();
        forEachTablet((view, range) -> keys.addAll(keysOf(view.rows(range, HashBand.ALL))));
        return keys;
    }

    private static List<Key> keysOf(RowCursor rows) {
        return Stream.generate(rows::next)
                .takeWhile(Objects::nonNull)
                .map(row -> row.key())
                .toList();
    }

    /** At each tablet's present timestamp, every sample replica must have just the tablet's rows that hash under the rate. */
    private void requireExactSample() {
        List<NodeRef> replicas = definition().descriptor().getShards(0).getReplicasList();
        forEachTablet((view, range) -> {
            List<Key> expected = keysOf(view.rows(range, RATE.hashes()));
            var read = new ReadGate.Read(
                    table.id(),
                    range,
                    Sample.ofRows(RATE),
                    view.at(),
                    SCHEMA.columns().size(),
                    CellSet.NONE);
            for (NodeRef replica : replicas) {
                SimulatedNode node = cluster.node(replica.getName());
                List<Key> sampled = new ArrayList<>();
                try (PinnedRead pin = world.await(node.process()
                        .loop()
                        .submit(() -> node.sampleServer().gate().pin(read, Duration.ofSeconds(5))))) {
                    pin.bandIds()
                            .forEach(band -> pin.store()
                                    .scan(band, range, view.at(), row -> sampled.add(Key.from(row.getKey()))));
                }
                assertThat(sampled.stream().sorted().toList()).isEqualTo(expected);
            }
        });
    }
}
