package io.minitable.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.rpc.Loop;
import io.minitable.tablet.server.WarmUp;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private static final Duration TICK = Duration.ofMillis(50);

    private final VirtualServers cluster = new VirtualServers(Map.of());
    private final Loop loop = cluster.servers.getFirst().process;

    @Test
    void aRestartedServerIsNotHealthyUntilItsTicksAreOnTime() {
        WarmUp warmUp = new WarmUp(loop, TICK, true);

        tick(warmUp, 5, Duration.ofMillis(400));
        tick(warmUp, 40, TICK);
        assertThat(warmUp.hasKeptPace()).isFalse();
        tick(warmUp, 25, TICK);
        assertThat(warmUp.hasKeptPace()).isTrue();
        tick(warmUp, 1, Duration.ofSeconds(1));
        assertThat(warmUp.hasKeptPace()).isTrue();
    }

    @Test
    void oneWhoseTicksAreAlwaysLateIsHealthyInTheEnd() {
        WarmUp warmUp = new WarmUp(loop, TICK, true);

        tick(warmUp, 40, Duration.ofMillis(400));

        assertThat(warmUp.hasKeptPace()).isTrue();
    }

    @Test
    void aServerThatIsHeldUpLaterTakesNoLeadersUntilItHasCalmedDown() {
        WarmUp warmUp = new WarmUp(loop, TICK, true);
        tick(warmUp, 100, TICK);
        assertThat(warmUp.isOver()).isTrue();

        tick(warmUp, 1, Duration.ofMillis(250));
        assertThat(warmUp.isOver()).isFalse();
        tick(warmUp, 41, TICK);
        assertThat(warmUp.isOver()).isTrue();
    }

    private void tick(WarmUp warmUp, int count, Duration interval) {
        for (int i = 0; i < count; i++) {
            cluster.world.runFor(interval);
            warmUp.note(true);
        }
    }
}
