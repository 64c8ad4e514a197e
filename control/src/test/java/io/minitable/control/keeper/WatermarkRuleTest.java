package io.minitable.control.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.Sampling;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.BandReport;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.rpc.Messages;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Shard 1 is on nodes 1 and 2, and shard 2 on node 3. Band 1 is ready and band 2 is new. Times are in milliseconds. */
class WatermarkRuleTest {
    private final World world = new World(1);
    private final Reports reports = new Reports(world.start("keeper", Settings.defaults()));
    private final TableDescriptor.Builder table = TableDescriptor.newBuilder()
            .addBands(BandDescriptor.newBuilder().setId(1).setReady(true))
            .addBands(BandDescriptor.newBuilder().setId(2).setHashes(Messages.of(new HashBand(1, 2))))
            .addShards(ShardDescriptor.newBuilder()
                    .setId(1)
                    .setKeys(KeySpan.newBuilder().setEnd(Key.of("m").toByteString()))
                    .addReplicas(NodeRef.newBuilder().setId(1))
                    .addReplicas(NodeRef.newBuilder().setId(2)))
            .addShards(ShardDescriptor.newBuilder()
                    .setId(2)
                    .setKeys(KeySpan.newBuilder().setStart(Key.of("m").toByteString()))
                    .addReplicas(NodeRef.newBuilder().setId(3)));

    @Property
    void findsTheSamePointAsTryingEveryTimestamp(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<Span>> ranges = Stream.generate(() -> Stream.generate(
                                () -> new Span(random.nextLong(20), random.nextLong(5, 30)))
                        .limit(random.nextInt(1, 4))
                        .toList())
                .limit(random.nextInt(1, 5))
                .toList();

        assertThat(WatermarkRule.highestInAll(ranges))
                .isEqualTo(LongStream.range(0, 30)
                        .filter(time -> ranges.stream()
                                .allMatch(spans -> spans.stream()
                                        .anyMatch(span -> span.floor() <= time && time <= span.frontier())))
                        .max());
    }

    @Property
    void aShardIsSaidToHoldTheWatermarkOnlyIfNothingCanChange(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        table.getBandsBuilder(1).setReady(random.nextBoolean());
        for (int node = 1; node <= 3; node++) {
            report(
                    node,
                    node == 3 ? 2 : 1,
                    band(1, 0, 2000 * random.nextLong(5)),
                    band(2, 0, 2000 * random.nextLong(5)));
        }
        long current = 2000 * random.nextLong(5);

        if (WatermarkRule.shardHeldAt(table.build(), reports, current * 1000, random.nextInt(3))
                .isPresent()) {
            assertThat(next(current)).isEmpty();
        }
    }

    @Example
    void theShardThatHoldsItIsFoundFromAnyPosition() {
        table.getBandsBuilder(1).setReady(true);
        report(1, 1, band(1, 0, 10), band(2, 0, 10));
        report(3, 2, band(1, 0, 40), band(2, 0, 40));

        assertThat(WatermarkRule.shardHeldAt(table.build(), reports, 10_000, 1)).hasValue(0);
        assertThat(WatermarkRule.shardHeldAt(table.build(), reports, 9_000, 1)).isEmpty();
    }

    @Example
    void takesTheSlowestShardsBestReplica() {
        report(1, 1, band(1, 0, 10));
        report(2, 1, band(1, 0, 30));
        report(3, 2, band(1, 0, 40));

        assertThat(next(5)).contains(record(30));
        assertThat(next(30)).isEmpty();
    }

    @Example
    void passesOverAReplicaWhoseFloorIsAboveAnotherShardsFrontier() {
        report(1, 1, band(1, 0, 10));
        report(2, 1, band(1, 50, 60));
        report(3, 2, band(1, 0, 40));

        assertThat(next(5)).contains(record(10));
    }

    @Example
    void waitsForKeysThatOnlyAShardInTheMakingHolds() {
        report(1, 1, band(1, 0, 10));
        report(3, 2, band(1, 0, 10));
        table.getShardsBuilder(1).setBuilding(true);

        assertThat(next(5)).isEmpty();
    }

    @Example
    void doesNotCountAServerThatHasFallenSilent() {
        report(1, 1, band(1, 0, 90));
        world.runFor(Duration.ofSeconds(2));
        report(2, 1, band(1, 0, 30));
        report(3, 2, band(1, 0, 90));

        assertThat(next(5)).contains(record(30));
    }

    @Example
    void aBandThatIsIncompleteOrFarBehindHoldsNobodyBack() {
        report(1, 1, band(1, 0, 9000), band(2, 10, 9000).addMissing(KeySpan.getDefaultInstance()));
        report(3, 2, band(1, 0, 9000), band(2, 10, 9000));
        assertThat(next(8900)).contains(record(9000));

        report(1, 1, band(1, 0, 9000), band(2, 10, 5000));
        assertThat(next(8900)).contains(record(9000));
    }

    @Example
    void theWatermarkWaitsForABandThatIsNearlyCurrentAndThenCoversIt() {
        report(1, 1, band(1, 0, 9000), band(2, 10, 8800));
        report(3, 2, band(1, 0, 9000), band(2, 10, 9000));
        assertThat(next(8900)).isEmpty();

        report(1, 1, band(1, 0, 9000), band(2, 10, 8950));
        assertThat(next(8900))
                .contains(record(8950).toBuilder().addReadyBandIds(2).build());
    }

    @Example
    void aBandIsNotReadyBelowItsFloor() {
        report(1, 1, band(1, 0, 9100), band(2, 9050, 9100));
        report(3, 2, band(1, 0, 9000), band(2, 10, 9000));

        assertThat(next(8900)).contains(record(9000));
    }

    @Example
    void risesOnlyToATimestampThatEveryShardHasFromThisEraOfTheClock() {
        report(1, 1, band(1, 0, 30));
        report(3, 2, band(1, 0, 40).setEra(ClockEra.newBuilder().setId(7)));
        assertThat(next(5)).isEmpty();

        report(3, 2, band(1, 0, 40).setEra(ClockEra.newBuilder().setSince(35_000)));
        assertThat(next(5)).isEmpty();

        report(1, 1, band(1, 0, 36));
        assertThat(next(5)).contains(record(36).toBuilder().setAgedSince(35_000).build());
    }

    @Example
    void aBandOfSitesBecomesReadyWhileALargerBandOfRowsIsStillBeingFilled() {
        table.addBands(bandOfSites());
        report(1, 1, band(1, 0, 9000), band(2, 10, 5000), band(3, 10, 8950));
        report(3, 2, band(1, 0, 9000), band(2, 10, 5000), band(3, 10, 9000));

        assertThat(next(8900))
                .contains(record(8950).toBuilder().addReadyBandIds(3).build());
    }

    @Example
    void allSamplingsShareTheWatermarkUntilNoReplicaHasOneOfThem() {
        table.addBands(bandOfSites().setReady(true));
        report(1, 1, band(1, 0, 9000), band(3, 0, 4000));
        report(3, 2, band(1, 0, 9000), band(3, 0, 9000));
        assertThat(next(3000)).contains(record(4000));

        report(1, 1, band(1, 0, 9000));
        assertThat(next(4000))
                .contains(record(9000).toBuilder().addWithdrawnBandIds(3).build());

        report(1, 1, band(3, 0, 9000));
        assertThat(next(4000))
                .contains(record(9000).toBuilder().addWithdrawnBandIds(1).build());
    }

    private static BandDescriptor.Builder bandOfSites() {
        var links = TableSchema.of(
                List.of(Column.of("src", ColumnType.TEXT), Column.of("dst", ColumnType.TEXT)), "src", "dst");
        return BandDescriptor.newBuilder()
                .setId(3)
                .setHashes(Messages.of(new HashBand(Sampling.of(links, List.of("src")), 0, 1)));
    }

    private Optional<WatermarkRecord> next(long currentMillis) {
        return WatermarkRule.next(table.build(), reports, 0, currentMillis * 1000);
    }

    private static WatermarkRecord record(long millis) {
        return WatermarkRecord.newBuilder().setWatermark(millis * 1000).build();
    }

    private static BandReport.Builder band(long id, long floorMillis, long frontierMillis) {
        return BandReport.newBuilder()
                .setBandId(id)
                .setFloor(floorMillis * 1000)
                .setFrontier(frontierMillis * 1000);
    }

    private void report(long node, long shard, BandReport.Builder... bands) {
        ReplicaReport.Builder replica = ReplicaReport.newBuilder().setShardId(shard);
        List.of(bands).forEach(replica::addBands);
        reports.put(
                FrontierReport.newBuilder().setNodeId(node).addReplicas(replica).build());
    }
}
