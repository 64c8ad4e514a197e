package io.minitable.tablet.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.scheduling.QueryHost;
import io.minitable.scheduling.QuerySession;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StuckPagesTest {
    @Test
    void aPageThatIsStuckFailsAtOnceAndAYoungOneGoesOn() {
        var world = new World(1);
        VirtualProcess process = world.start("tablet", Settings.defaults());
        var host = new QueryHost<QuerySession>(process, "tablet", QueryMethods.TABLET_PAGING, 2, () -> {
            throw new AssertionError("no query gets this far");
        });
        CompletableFuture<QueryPage> stuck = host.start(1, 0, CompletableFuture::new);
        world.runFor(Duration.ofSeconds(10));
        CompletableFuture<QueryPage> young = host.start(2, 0, CompletableFuture::new);
        MinitableException reason = SqlState.UNAVAILABLE.error("a file hangs");

        host.abandonPagesOlderThan(Duration.ofSeconds(5), reason);

        assertThat(stuck.exceptionNow()).isSameAs(reason);
        assertThat(young).isNotDone();
    }
}
