package io.minitable.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.placement.Server.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class DiskBalanceTest {
    private static final long MB = 1 << 20;
    private static final long GB = 1 << 30;

    private final ModelCluster cluster = new ModelCluster();

    private ModelCluster withOneSmallDisk() {
        return cluster.addDisks(20 * GB, 100 * GB, 100 * GB, 100 * GB, 100 * GB, 100 * GB)
                .createTablets(200);
    }

    @Test
    void unequalDisksShareTheLoadEquallyWhileAllHaveRoom() {
        assertThat(withOneSmallDisk().resize(_ -> 100 * MB).settle()).isEmpty();
    }

    @Test
    void aGrowingTableLeavesASmallDiskBeforeItIsFullAndNothingMovesBack() {
        withOneSmallDisk();
        List<Move> moves = new ArrayList<>();
        for (long bytes = 10 * MB; bytes <= 650 * MB; bytes += 10 * MB) {
            long grown = bytes;
            long before = cluster.replicasOn(1);
            moves.addAll(cluster.resize(_ -> grown).settle());

            assertThat(cluster.replicasOn(1)).isLessThanOrEqualTo(before);
            assertThat(cluster.fullness().getMax()).isLessThan(0.8);
        }
        assertThat(moves).hasSizeLessThanOrEqualTo((100 - (int) cluster.replicasOn(1)) * 5 / 4);
    }

    @Test
    void sizesThatWanderWithCompactionsMoveNothingBackAndForth() {
        withOneSmallDisk().resize(_ -> 440 * MB).settle();
        Random random = new Random(1);
        List<Move> moves = new ArrayList<>();

        for (int pass = 0; pass < 200; pass++) {
            moves.addAll(
                    cluster.resize(_ -> random.nextLong(400 * MB, 480 * MB)).settle());
        }

        assertThat(moves).hasSizeLessThanOrEqualTo(5);
    }

    @Test
    void largeIdleTabletsLeaveServersWhoseLoadIsEven() {
        cluster.addDisks(10 * GB, 10 * GB, 10 * GB, 10 * GB, 10 * GB, 10 * GB);
        for (int pair = 0; pair < 18; pair++) {
            cluster.put(List.of(1L, 2L, 3L), 0);
            cluster.put(List.of(4L, 5L, 6L), 333);
        }

        cluster.resize(tablet -> tablet.writesPerSecond() == 0 ? 512 * MB : MB).settle();

        assertThat(cluster.fullness().getMax()).isLessThan(0.6);
    }

    @Test
    void aRepairPassesOverALightServerThatHasNoRoom() {
        withOneSmallDisk().resize(_ -> 400 * MB).settle();
        cluster.mark(2, Liveness.GONE, false, false);

        assertThat(new ReplicaRepairer(cluster.layout(), 3, 4).plan())
                .isNotEmpty()
                .allMatch(move -> !move.replicas().contains(1L)
                        || cluster.tablets.get(move.tabletId()).replicas().contains(1L));
    }

    @Test
    void aServerThatIsLightForLackOfRoomMakesNoOtherLookHeavy() {
        cluster.addDisks(GB / 10, 100 * GB, 100 * GB, 100 * GB)
                .createTablets(100)
                .put(List.of(1L, 2L, 3L), 0);
        cluster.resize(tablet -> tablet.id() <= 100 ? 400 * MB : 45 * MB).settle();

        assertThat(cluster.replicasOn(1)).isEqualTo(1);
        assertThat(new Imbalances(() -> Duration.ZERO).lasting(cluster.layout(), 0))
                .isEmpty();
    }

    @Test
    void smallDisksAreEvenedOutWhenTheOneLargeDiskHasEveryTablet() {
        cluster.addDisks(1000 * GB, 10 * GB, 10 * GB, 20 * GB, 20 * GB).createTablets(100);

        cluster.resize(_ -> 200 * MB).settle();

        assertThat(cluster.fullness().getMax()).isLessThan(0.8);
    }

    @Test
    void nothingMovesBetweenServersThatShareOneDisk() {
        cluster.addDisks(_ -> "laptop", 4 * GB, 8 * GB, 8 * GB, 8 * GB).createTablets(12);

        assertThat(cluster.resize(_ -> 400 * MB).settle()).isEmpty();
    }

    @Property(tries = 150)
    void anyDisksSettleWithTheFullestNoFullerThanBefore(
            @ForAll @Size(min = 4, max = 12) List<@IntRange(min = 1, max = 40) Integer> gigabytes,
            @ForAll @Size(min = 1, max = 80) List<@IntRange(max = 600) Integer> megabytes) {
        ModelCluster random = new ModelCluster()
                .addDisks(gigabytes.stream().mapToLong(size -> size * GB).toArray());
        megabytes.forEach(size -> random.put(List.of(1L, 2L, 3L), size % 7 * 1000));
        double before = random.resize(tablet -> megabytes.get((int) tablet.id() - 1) * MB)
                .fullness()
                .getMax();

        random.settle();

        assertThat(random.fullness().getMax()).isLessThanOrEqualTo(Math.max(0.5, before + 0.05));
        assertThat(random.tablets.values()).allMatch(tablet -> random.hostsOf(tablet) == 3);
    }
}
