package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Settings;
import io.minitable.rpc.Futures;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private final World world = new World(1);
    private final VirtualProcess server = world.start("server", Settings.defaults());
    private final WriteWindow window = new WriteWindow(server, server.meters());
    private boolean isHeld;
    private final Intake intake = new Intake(server, window, held -> isHeld = held);

    private CompletableFuture<Void> takeABacklog() {
        var result = new CompletableFuture<Void>();
        intake.track(10 * window.size(), result);
        return result;
    }

    @Test
    void oneTabletThatRefusesWritesHoldsNoClient() {
        LongStream.of(1, 1, 1, 1).forEach(intake::noteRefusal);

        var _ = takeABacklog();

        assertThat(isHeld).isFalse();
    }

    @Test
    void onceSeveralHaveClientsAreReadAsWritesEndForAsLongAsTabletsWait() {
        LongStream.of(1, 2, 3).forEach(intake::noteRefusal);

        for (int round = 0; round < 30; round++) {
            window.track(window.size(), new CompletableFuture<>());
            assertThat(window.admits(() -> {})).isFalse();
            CompletableFuture<Void> backlog = takeABacklog();
            assertThat(isHeld).isTrue();
            Futures.complete(backlog);
            assertThat(isHeld).isFalse();
            world.runFor(Duration.ofMillis(100));
        }
    }

    @Test
    void writesThatAreStuckElsewhereDoNotHoldClientsForGood() {
        LongStream.of(1, 2, 3).forEach(intake::noteRefusal);
        var _ = takeABacklog();

        world.runFor(Duration.ofSeconds(2));

        assertThat(isHeld).isFalse();
    }
}
