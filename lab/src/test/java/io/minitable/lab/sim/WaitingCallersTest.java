package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** With turns of 100 ms, a write that was held for one cannot be mistaken for one that was not. A tick would release it too. */
class WaitingCallersTest {
    private static final Duration TURN = Duration.ofMillis(100);
    private static final int CALLERS = 8;
    private static final int TURNS = 10;

    private final SampleScene scene = new SampleScene(
            1,
            Map.of(
                    "tablet.tick",
                    "1s",
                    "tablet.shortest_tick",
                    "1s",
                    "tablet.proposal_interval",
                    TURN.toMillis() + "ms"));

    private Duration pause = Duration.ZERO;
    private int answered;
    private int held;

    @Test
    void aServerHoldsWritesOnlyForCallersThatDoNotWriteAgainAtOnce() {
        for (long key = 0; key < CALLERS; key++) {
            // One client would put all their writes into one request.
            var client = MinitableClient.on(
                    scene.cluster.operator().process(), SimulatedCluster.CONTROLLERS, ClientOptions.DEFAULTS);
            keepWriting(client.table(scene.table()), key);
        }
        settleAndCount();
        assertThat(answered).isGreaterThan(2 * CALLERS * TURNS);
        assertThat(held).isZero();

        pause = TURN.multipliedBy(6).dividedBy(5);
        settleAndCount();
        assertThat(held).isGreaterThan(answered / 2);
    }

    private void settleAndCount() {
        scene.world.runFor(TURN.multipliedBy(2 * TURNS));
        answered = 0;
        held = 0;
        scene.world.runFor(TURN.multipliedBy(TURNS));
    }

    private void keepWriting(Table own, long key) {
        long givenNanos = scene.world.nowNanos();
        var _ = own.put(List.of(key, 1L)).thenRun(() -> {
            answered++;
            held += scene.world.nowNanos() - givenNanos > TURN.toNanos() / 2 ? 1 : 0;
            scene.world.schedule(pause.toNanos(), () -> keepWriting(own, key));
        });
    }
}
