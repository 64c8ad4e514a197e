package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Settings;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tablets that always have more writes share a server that applies entries in their order, at a fixed cost for each mutation. */
class WriteWindowTest {
    private static final Duration TICK = Duration.ofMillis(50);

    private final World world = new World(1);
    private final VirtualProcess server = world.start("server", Settings.defaults());
    private final WriteWindow window = new WriteWindow(server, server.meters());
    private int mutationsASecond = 20_000;
    private long busyUntilNanos;
    private long slowestNanos;

    private final class BusyTablet implements Runnable {
        private final IntFunction<CompletableFuture<Void>> log;
        private int inFlight;
        private long applied;

        BusyTablet(IntFunction<CompletableFuture<Void>> log) {
            this.log = log;
            tick();
        }

        private void tick() {
            run();
            server.schedule(TICK, this::tick);
        }

        @Override
        public void run() {
            while (inFlight < 4 && window.admits(this)) {
                int weight = window.entryWeight();
                inFlight++;
                CompletableFuture<Void> entry = log.apply(weight);
                window.track(weight, entry);
                entry.thenRun(() -> {
                    inFlight--;
                    applied += weight;
                    server.execute(this);
                });
            }
        }
    }

    private CompletableFuture<Void> applyInTurn(int weight) {
        busyUntilNanos = Math.max(busyUntilNanos, world.nowNanos()) + weight * 1_000_000_000L / mutationsASecond;
        slowestNanos = Math.max(slowestNanos, busyUntilNanos - world.nowNanos());
        return server.after(Duration.ofNanos(busyUntilNanos - world.nowNanos()));
    }

    private List<BusyTablet> startTablets(int count) {
        return Stream.generate(() -> new BusyTablet(this::applyInTurn))
                .limit(count)
                .toList();
    }

    /** Counts the last five seconds of seven. */
    private void measure(List<BusyTablet> tablets) {
        world.runFor(Duration.ofSeconds(2));
        slowestNanos = 0;
        tablets.forEach(tablet -> tablet.applied = 0);
        world.runFor(Duration.ofSeconds(5));
    }

    @Test
    void itFollowsTheCapacityAndSharesItEvenly() {
        List<BusyTablet> tablets = startTablets(10);

        for (int capacity : List.of(20_000, 2_000, 100_000)) {
            mutationsASecond = capacity;
            measure(tablets);

            assertThat(Duration.ofNanos(slowestNanos)).isLessThan(TICK.multipliedBy(2));
            assertThat(tablets).allSatisfy(tablet -> assertThat(tablet.applied).isGreaterThan(capacity * 45L / 100));
        }
    }

    @Test
    void aTabletThatIsStuckLeavesItsRoomToTheOthers() {
        var _ = new BusyTablet(_ -> new CompletableFuture<>());
        List<BusyTablet> others = startTablets(1);

        measure(others);

        assertThat(others.getFirst().applied).isGreaterThan(95_000);
    }
}
